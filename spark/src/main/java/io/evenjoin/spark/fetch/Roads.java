package io.evenjoin.spark.fetch;

import java.util.concurrent.CompletableFuture;

/** The ways to the blocks of an errand. No call waits, and each ends within Spark's network time-outs. */
interface Roads {
    CompletableFuture<byte[][]> direct(Errand errand);

    /** Whether the holder's kernel takes a connection, which it does however busy the holder is. */
    CompletableFuture<Boolean> isOpen(Errand errand);

    /** Connects before there is need. */
    void prepare(Relays.Address relay);

    CompletableFuture<byte[][]> through(Relays.Address relay, Errand errand);
}
