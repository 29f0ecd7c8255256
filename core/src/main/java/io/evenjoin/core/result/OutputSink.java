package io.evenjoin.core.result;

/**
 * Consumes the result rows of one attempt of one task.
 *
 * @param <R> the task's result, such as the files written; only the winning attempt's is used
 */
public interface OutputSink<R> extends AutoCloseable {
    void accept(OutputBatch output);

    /** Called once, after the last output batch, unless the attempt has failed. */
    R finish();

    /** Always called. Without an earlier {@link #finish}, it abandons what was accepted. */
    @Override
    void close();
}
