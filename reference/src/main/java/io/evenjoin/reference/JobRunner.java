package io.evenjoin.reference;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.api.java.JavaRDD;

/** Runs the reference's Spark jobs. The caller supplies it, and so decides on retries and time-outs. */
public interface JobRunner {
    /** Starts a job whose partitions have one value each, and gives the values in the order of the partitions. */
    <T> CompletableFuture<List<T>> start(JavaRDD<T> tasks);
}
