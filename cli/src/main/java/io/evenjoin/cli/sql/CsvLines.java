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

/** A query's answer as CSV. A null is an empty field, and the empty string is quoted. */
final class CsvLines {
    private CsvLines() {}

    static List<String> of(Dataset<Row> rows) {
        String header =
                Stream.of(rows.columns()).map(StringEscapeUtils::escapeCsv).collect(Collectors.joining(","));
        // Spark's writer gives no line for a single null, so each row gets a last field, which is then cut off.
        Stream<String> lines = rows.select(to_csv(struct(col("*"), lit(0)), options(rows))).collectAsList().stream()
                .map(row -> row.getString(0))
                .map(line -> line.substring(0, Math.max(0, line.lastIndexOf(','))));
        return Stream.concat(Stream.of(header), lines).toList();
    }

    /** Spark's own formats end at milliseconds. */
    private static Map<String, String> options(Dataset<Row> rows) {
        boolean hasNanos = Stream.of(rows.schema().fields())
                .anyMatch(field -> field.dataType().simpleString().matches("time\\w*\\([7-9]\\)"));
        String time = hasNanos ? "HH:mm:ss.SSSSSSSSS" : "HH:mm:ss.SSSSSS";
        // The legacy formatter knows no offset with seconds.
        String policy = rows.sparkSession().conf().get("spark.sql.legacy.timeParserPolicy");
        String offset = policy.equalsIgnoreCase("legacy") ? "XXX" : "XXXXX";
        return Map.ofEntries(
                Map.entry("escape", "\""),
                Map.entry("ignoreLeadingWhiteSpace", "false"),
                Map.entry("ignoreTrailingWhiteSpace", "false"),
                Map.entry("timeFormat", time),
                Map.entry("timestampFormat", "yyyy-MM-dd'T'" + time + offset),
                Map.entry("timestampNTZFormat", "yyyy-MM-dd'T'" + time));
    }
}
