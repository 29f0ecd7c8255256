package io.evenjoin.spark.shim;

import org.apache.spark.rdd.RDD;

/** Spark completes lazy checkpoints only at the end of a job that was started by a blocking call, as none of ours is. */
public final class LazyCheckpoints {
    private LazyCheckpoints() {}

    /** Runs a job for each that is nearest to the RDD in its lineage, and none if there is none. */
    public static void complete(RDD<?> rdd) {
        rdd.doCheckpoint();
    }
}
