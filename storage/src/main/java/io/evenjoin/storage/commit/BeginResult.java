package io.evenjoin.storage.commit;

/** What an output answers to a job: its result is there already, or it may begin. */
public sealed interface BeginResult permits Committed, PendingCommit {}
