package io.evenjoin.storage.parquet;

/** Where encoded row groups go: to the files of one result, or of several. */
interface RowGroupSink {
    /** May return before the row group is written. The caller bounds the memory with {@link #awaitUnwrittenAtMost}. */
    void append(EncodedRowGroup group);

    /** Runs an action in the background, once the row groups that were appended so far are no longer read. */
    void afterWrites(Runnable action);

    /** Waits until the row groups that are still to be written take no more than that much memory, and returns what they take. */
    long awaitUnwrittenAtMost(long bytes);
}
