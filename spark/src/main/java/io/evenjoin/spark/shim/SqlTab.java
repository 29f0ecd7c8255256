package io.evenjoin.spark.shim;

import org.apache.spark.SparkContext;
import org.apache.spark.sql.execution.ExplainMode;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.SparkPlanInfo$;
import org.apache.spark.sql.execution.ui.SparkListenerSQLAdaptiveExecutionUpdate;

/**
 * Spark's SQL tab. No public API adds metrics to a query that is running, so this posts the event that adaptive
 * execution would.
 */
public final class SqlTab {
    private SqlTab() {}

    /**
     * Spark takes a plan's metrics when its query starts. This has it take them again, as adaptive execution does.
     *
     * @param executionId null outside a query
     */
    public static void redraw(SparkContext spark, String executionId) {
        QueryExecution query = executionId == null ? null : SQLExecution.getQueryExecution(Long.parseLong(executionId));
        if (query != null) {
            spark.listenerBus()
                    .post(new SparkListenerSQLAdaptiveExecutionUpdate(
                            Long.parseLong(executionId),
                            query.explainString(ExplainMode.fromString(
                                    query.sparkSession().sessionState().conf().uiExplainMode())),
                            SparkPlanInfo$.MODULE$.fromSparkPlan(query.executedPlan())));
        }
    }
}
