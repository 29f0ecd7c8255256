package io.evenjoin.spark.execution.output;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.PackedRowCounts;
import io.evenjoin.core.report.RowCounts;
import java.util.List;

/**
 * What a {@link BatchProducer} returns.
 *
 * @param taskResults what the sinks of the winning attempts returned, and no others
 */
public record JoinOutcome<R>(List<R> taskResults, JoinReport report) {
    /** The report of rows that Spark has computed. It has their number, and no rounds, workers or keys. */
    public static JoinReport reportWithoutJoin(long rows) {
        RowCounts counts =
                RowCounts.ofJoin(0, 0, 0, 0, 0, 0, PackedRowCounts.NONE).withProjected(rows);
        return new JoinReport(counts, List.of(), List.of(), List.of(), 0, 0, 0, 0, 0);
    }
}
