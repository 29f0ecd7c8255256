package io.evenjoin.spark.shim;

import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Statistics;
import scala.Option;

/** Spark has no hook for the statistics of a table of files. It keeps them in a protected field of the plan's node. */
public final class PlanStatistics {
    private PlanStatistics() {}

    /** They last until the node is copied or its statistics are invalidated. Those of the nodes above it stay. */
    public static void set(LogicalPlan node, Option<Statistics> statistics) {
        node.statsCache_$eq(statistics);
    }
}
