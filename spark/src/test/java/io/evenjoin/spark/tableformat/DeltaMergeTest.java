package io.evenjoin.spark.tableformat;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;

@Tag("slow")
class DeltaMergeTest extends MergeContract {
    @Override
    Format format() {
        return Format.DELTA;
    }

    @Override
    List<String> ways() {
        return List.of("delta.enableDeletionVectors = false", "delta.enableDeletionVectors = true");
    }

    @Override
    void checkLargeMerge(Lake.Table table) throws IOException {
        assertThat(table.filesOfOurJobs()).isNotEmpty();
        table.assertNothingIsLeftBehind();
        assertThat(rowCountsInHistory(table.name))
                .isEqualTo(rowCountsInHistory(table.twin))
                .containsEntry("numTargetRowsUpdated", "500");
    }

    private Map<String, String> rowCountsInHistory(String table) {
        return lake.stock
                .sql("DESCRIBE HISTORY " + table + " LIMIT 1")
                .selectExpr("map_filter(operationMetrics, (name, value) -> name LIKE '%Rows%')")
                .first()
                .getJavaMap(0);
    }
}
