package io.evenjoin.storage.commit;

/** The result of {@link Output#begin}: either the job has already committed, or it may write. */
public sealed interface BeginResult permits Committed, PendingCommit {}
