package io.evenjoin.cli.sql;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.lit;
import static org.apache.spark.sql.functions.struct;
import static org.apache.spark.sql.functions.to_csv;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.text.StringEscapeUtils;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import scala.Option;
import scala.collection.immutable.ArraySeq;

/** A query's answer as CSV. A null is an empty field, and the empty string is quoted. */
final class CsvLines {
    private CsvLines() {}

    static List<String> of(Dataset<Row> rows) {
        String header =
                Stream.of(rows.columns()).map(StringEscapeUtils::escapeCsv).collect(Collectors.joining(","));
        // This refuses a type that CSV lacks before the query runs.
        asCsv(rows);
        Stream<String> lines = asCsv(collected(rows)).collectAsList().stream()
                .map(row -> row.getString(0))
                .map(line -> line.substring(0, Math.max(0, line.lastIndexOf(','))));
        return Stream.concat(Stream.of(header), lines).toList();
    }

    /** Spark's writer gives no line for a single null, so each row gets a last field, which is then cut off. */
    private static Dataset<Row> asCsv(Dataset<Row> rows) {
        return rows.select(to_csv(struct(col("*"), lit(0)), options(rows)));
    }

    /**
     * Runs the query, and moves its rows to a session without the legacy formatter. That drops a year's era and an
     * offset's seconds, and has another calendar. The query itself may need the legacy parser.
     */
    private static Dataset<Row> collected(Dataset<Row> rows) {
        QueryExecution query = rows.queryExecution();
        InternalRow[] values = SQLExecution.withNewExecutionId(
                query, Option.apply("collect"), () -> query.executedPlan().executeCollect());
        SparkSession printing = query.sparkSession().newSession();
        printing.conf().set("spark.sql.legacy.timeParserPolicy", "CORRECTED");
        return new org.apache.spark.sql.classic.Dataset<>(
                printing,
                new LocalRelation(query.analyzed().output(), ArraySeq.unsafeWrapArray(values), false, Option.empty()),
                rows.encoder());
    }

    /** Spark's own formats end at milliseconds. */
    private static Map<String, String> options(Dataset<Row> rows) {
        boolean hasNanos = Stream.of(rows.schema().fields())
                .anyMatch(field -> field.dataType().simpleString().matches("time\\w*\\([7-9]\\)"));
        String time = hasNanos ? "HH:mm:ss.SSSSSSSSS" : "HH:mm:ss.SSSSSS";
        return Map.ofEntries(
                Map.entry("escape", "\""),
                Map.entry("ignoreLeadingWhiteSpace", "false"),
                Map.entry("ignoreTrailingWhiteSpace", "false"),
                Map.entry("timeFormat", time),
                Map.entry("timestampFormat", "yyyy-MM-dd'T'" + time + "XXXXX"),
                Map.entry("timestampNTZFormat", "yyyy-MM-dd'T'" + time));
    }
}
