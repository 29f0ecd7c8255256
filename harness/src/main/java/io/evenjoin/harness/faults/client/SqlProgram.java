package io.evenjoin.harness.faults.client;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.evenjoin.harness.faults.history.Reply;
import io.evenjoin.harness.faults.history.Request;
import io.evenjoin.harness.faults.history.SubmitMode;
import io.evenjoin.harness.faults.schedule.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * An analyst's program: it asks Spark SQL, with the extension, for a report or a write, and replies as the command line
 * would.
 */
public final class SqlProgram {
    static final String BEGINNING = "Asking Spark SQL";

    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String JOIN = """
            SELECT /*+ EVENJOIN */ l.*, impression_id, r.device_id AS device_id_right, shown_at, bid, slot
            FROM parquet.`%s` l %s JOIN parquet.`%s` r ON l.device_id = r.device_id""";

    private SqlProgram() {}

    /** Takes a log in which the command line has listed its Spark settings, the secret's file, and the request. */
    public static void main(String[] arguments) throws IOException {
        SparkSession spark = start(Path.of(arguments[0]), Path.of(arguments[1]));
        Request request = JSON.readValue(arguments[2], Request.class);
        String how = request.options().get(request.options().indexOf("--how") + 1);
        Dataset<Row> joined = request.options().contains("--packed")
                ? spark.read().format("evenjoin").load(Store.PACKED)
                : spark.sql(JOIN.formatted(Store.CLICKS, how, Store.IMPRESSIONS));
        System.err.println(BEGINNING);
        try {
            exit(Reply.COMMITTED, request.mode() == SubmitMode.REPORT ? report(joined, how) : write(joined, request));
        } catch (Exception failure) { // Scala throws checked exceptions unannounced.
            System.err.println(
                    "error: " + failure.toString().lines().findFirst().orElseThrow());
            exit(Reply.UNKNOWN, Map.of("error", failure.toString()));
        }
    }

    private static Object report(Dataset<Row> joined, String how) {
        joined.createOrReplaceTempView("joined");
        Dataset<Row> report = joined.sparkSession().sql(Sql.report(how));
        report.explain();
        return Map.of(
                "report",
                report.collectAsList().stream().map(row -> row.getString(0)).toList());
    }

    private static Object write(Dataset<Row> joined, Request request) {
        DataFrameWriter<Row> writer = joined.write().mode("ignore");
        (request.mode() == SubmitMode.SQL_PARTITIONED_WRITE ? writer.partitionBy("slot") : writer)
                .parquet(Store.RESULTS + "/" + request.out());
        return Map.of("status", "written");
    }

    /** Copies the command line's settings, which turn on quick recovery from faults. */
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

    /** Spark's own stop waits half a minute for a silent worker, which is no part of the query's time. */
    static void exit(int exitCode, Object reply) throws IOException {
        System.out.println(JSON.writeValueAsString(reply));
        Runtime.getRuntime().halt(exitCode);
    }
}
