package io.evenjoin.spark.shim;

import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;

/** The query whose result is cached. Spark keeps it in a private class. */
public final class CachedPlans {
    private CachedPlans() {}

    public static LogicalPlan of(InMemoryRelation cached) {
        return cached.cacheBuilder().logicalPlan();
    }
}
