package io.evenjoin.spark.projection;

import io.evenjoin.core.result.Projection;
import org.apache.spark.sql.execution.metric.SQLMetric;

/** Counts the rows that pass, for the node in Spark's SQL tab whose work the steps before it have done. */
record CountRows(SQLMetric metric) implements ProjectionPlan.Step {
    @Override
    public Projection open(ProjectionPlan.Task task) {
        return (rows, next) -> {
            metric.add(rows.rows());
            next.accept(rows);
        };
    }
}
