package io.evenjoin.resilience.fetch;

import java.util.concurrent.CompletableFuture;

/**
 * A request for some shuffle blocks of one executor. Several attempts may run at once, and each block is delivered by
 * the first that brings it. No call blocks, and each attempt ends within Spark's network time-outs.
 */
public interface FetchRequest {
    /** The id of the executor that has the blocks. */
    String holder();

    /** Whether the blocks are small enough to pass through a proxy's heap. */
    boolean fitsProxy();

    CompletableFuture<?> attemptDirectly();

    CompletableFuture<?> attemptThrough(Proxy proxy);

    /** Whether the holder's kernel accepts a connection, which it does however busy the holder is. */
    CompletableFuture<Boolean> probe();
}
