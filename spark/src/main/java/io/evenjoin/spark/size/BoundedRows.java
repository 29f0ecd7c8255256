package io.evenjoin.spark.size;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.size.ResultLimit;
import io.evenjoin.spark.execution.output.BatchProducer;
import io.evenjoin.spark.execution.output.JoinOutcome;
import io.evenjoin.spark.execution.output.ResultShape;
import io.evenjoin.spark.execution.output.SinkFactory;
import java.io.Serializable;
import java.util.Optional;
import org.apache.spark.SparkContext;

/**
 * Refuses rows that no join of ours makes, once they have passed the limit or filled the disk. Unlike {@link BoundedJoin},
 * it has no profile, so it predicts nothing and names no keys.
 */
public record BoundedRows(SparkContext spark, BatchProducer rows, ResultLimit limit, FreeSpaceCheck freeSpace)
        implements BatchProducer {
    @Override
    public ResultShape shape() {
        return rows.shape();
    }

    @Override
    public <R extends Serializable> JoinOutcome<R> run(SinkFactory<R> sinks, JoinProgress progress) {
        freeSpace.measure();
        try (RowLimitCheck rowLimit = new RowLimitCheck(spark, limit.maxRows())) {
            try {
                JoinOutcome<R> outcome = rows.run(limit.limitsRows() ? rowLimit.counting(sinks) : sinks, progress);
                rowLimit.requireWithin(outcome.report().counts().stored());
                return outcome;
            } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
                Optional<String> breach = rowLimit.explain(failure).or(() -> freeSpace.explain(failure));
                if (breach.isPresent()) {
                    throw new EvenJoinException(
                            ErrorCode.RESULT_TOO_LARGE,
                            breach.get(),
                            "Nothing was committed. Narrow the query, or make room for its result.");
                }
                throw failure;
            }
        }
    }
}
