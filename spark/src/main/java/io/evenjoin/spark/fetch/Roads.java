package io.evenjoin.spark.fetch;

import java.util.concurrent.CompletableFuture;

/** The ways to the blocks of an errand. Neither waits, and each ends within Spark's network time-outs. */
interface Roads {
    CompletableFuture<byte[][]> direct(Errand errand);

    CompletableFuture<byte[][]> through(Relays.Address relay, Errand errand);
}
