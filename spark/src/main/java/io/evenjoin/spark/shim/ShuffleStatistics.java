package io.evenjoin.spark.shim;

import org.apache.spark.sql.execution.adaptive.ShuffleQueryStageExec;

/** What adaptive execution knows of a finished shuffle. Its class for that is private. */
public final class ShuffleStatistics {
    private ShuffleStatistics() {}

    /** Empty if the shuffle had no map tasks. */
    public static long[] bytesByPartition(ShuffleQueryStageExec stage) {
        return stage.mapStats().isEmpty() ? new long[0] : stage.mapStats().get().bytesByPartitionId();
    }
}
