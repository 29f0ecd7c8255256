package io.evenjoin.storage.commit;

/** What a destination answers to a job: its result is there already, or it may begin. */
public sealed interface Admission permits Committed, Commit {}
