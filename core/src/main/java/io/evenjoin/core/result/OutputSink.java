package io.evenjoin.core.result;

/**
 * Takes the result rows of one attempt of one task.
 *
 * @param <R> the receipt for those rows, such as the files written; only the winning attempt's is used
 */
public interface OutputSink<R> extends AutoCloseable {
    void accept(OutputBatch output);

    /** Called once, after the last piece, unless the attempt has failed. */
    R finish();

    /** Always called. Without an earlier {@link #finish}, it abandons what was accepted. */
    @Override
    void close();
}
