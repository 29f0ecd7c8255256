package io.evenjoin.harness.faults.client;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.evenjoin.harness.faults.history.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;

/** An analyst's program: it asks Spark SQL, with the extension, for a report, and replies as the command line would. */
public final class SqlReport {
    static final String BEGINNING = "Asking Spark SQL";

    /** Groups and aggregates that read both sides, in words that Spark and DuckDB share. */
    static final String QUERY = """
            SELECT concat_ws(' ', band, minute, pairs, costs, bids, newest) FROM (
              SELECT minute(clicked_at) % 3 AS minute, impression_id % 2 AS band, count(*) AS pairs, sum(cost) AS costs,
                count(bid) AS bids, max(click_id) AS newest
              FROM joined GROUP BY ALL)""";

    private static final String JOIN =
            "SELECT /*+ EVENJOIN */ * FROM parquet.`%s` FULL JOIN parquet.`%s` USING (device_id)"
                    .formatted(Store.CLICKS, Store.IMPRESSIONS);

    private SqlReport() {}

    /** Takes a log in which the command line has listed its Spark settings, the secret's file, and the join's options. */
    public static void main(String[] arguments) throws IOException {
        SparkSession spark = start(Path.of(arguments[0]), Path.of(arguments[1]));
        spark.sql(
                List.of(arguments).contains("--packed")
                        ? "CREATE TEMP VIEW joined USING evenjoin OPTIONS (path '" + Store.PACKED + "')"
                        : "CREATE TEMP VIEW joined AS " + JOIN);
        try {
            spark.sql(QUERY).explain();
            System.err.println(BEGINNING);
            List<String> rows = spark.sql(QUERY).collectAsList().stream()
                    .map(row -> row.getString(0))
                    .toList();
            exit(spark, Reply.COMMITTED, Map.of("report", rows));
        } catch (Exception failure) { // Scala throws checked exceptions unannounced.
            System.err.println(
                    "error: " + failure.toString().lines().findFirst().orElseThrow());
            exit(spark, Reply.FAILED, Map.of("error", failure.toString()));
        }
    }

    /** The docs ask for the command line's settings, for even load and for faults in good time. */
    private static SparkSession start(Path log, Path secretFile) throws IOException {
        Files.readAllLines(log).stream()
                .filter(line -> line.matches("spark\\.[\\w.-]+=.*") && !line.matches("spark.app.s.*|.*redacted.*"))
                .map(line -> line.split("=", 2))
                .forEach(setting -> System.setProperty(setting[0], setting[1]));
        return SparkSession.builder()
                .config(
                        "spark.authenticate.secret",
                        Files.readString(secretFile).strip())
                .config("spark.sql.extensions", "io.evenjoin.spark.EvenJoinExtensions")
                .config("spark.log.level", "OFF")
                .config("spark.logConf", false)
                .getOrCreate();
    }

    private static void exit(SparkSession spark, int exitCode, Object reply) throws IOException {
        System.out.println(new ObjectMapper().writeValueAsString(reply));
        spark.stop();
        System.exit(exitCode);
    }
}
