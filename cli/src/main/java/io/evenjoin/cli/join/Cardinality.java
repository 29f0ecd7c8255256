package io.evenjoin.cli.join;

import static org.apache.spark.sql.functions.col;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.Units;
import io.evenjoin.spark.failure.JobMonitor;
import io.evenjoin.spark.operator.PlanlessRows;
import io.evenjoin.storage.definition.ColumnNames;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;

/** What {@code --validate} declares, such as 1:m: each side marked 1 has unique keys. */
record Cardinality(String text) {
    Cardinality {
        if (!text.matches("[1m]:[1m]")) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION, "--validate '" + text + "' is unknown.", "Choose from: 1:1, 1:m, m:1, m:m.");
        }
    }

    List<Side> uniqueSides() {
        return Arrays.stream(Side.values())
                .filter(side -> side.of(text.startsWith("1"), text.endsWith("1")))
                .toList();
    }

    /**
     * Fails if a key occurs twice. Spark aggregates partially in each task, so a hot key sends only one row per task.
     */
    void requireUnique(Side side, Dataset<Row> keys, JobMonitor monitor) {
        String[] names = IntStream.range(0, keys.columns().length)
                .mapToObj(i -> "key" + i)
                .toArray(String[]::new);
        // A filter may hold a cipher's key.
        Dataset<Row> duplicates = PlanlessRows.of(keys)
                .toDF(names)
                .groupBy(names[0], Arrays.copyOfRange(names, 1, names.length))
                .count()
                .where("count > 1")
                .orderBy(col("count").desc());
        List<Row> repeated = monitor.runReading(() -> duplicates.takeAsList(1));
        if (!repeated.isEmpty()) {
            Row worst = repeated.get(0);
            String key = IntStream.range(0, names.length)
                    .mapToObj(i -> keys.columns()[i] + " = " + worst.get(i))
                    .collect(Collectors.joining(", "));
            throw new EvenJoinException(
                    ErrorCode.DUPLICATE_KEY,
                    "The join is not %s: the %s table has %s rows with %s."
                            .formatted(
                                    text, ColumnNames.qualifier(side), Units.count(worst.getLong(names.length)), key),
                    "Remove the duplicates, add a key column, or name a placeholder with --never-match.");
        }
    }
}
