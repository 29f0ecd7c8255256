package io.evenjoin.spark.size;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.size.SizeForecast;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.parquet.ParquetLayouts;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.parquet.ResultLayout;
import io.evenjoin.storage.parquet.ResultWriter;
import java.io.OutputStream;
import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Predictions beside the real results. {@code -Devenjoin.scale=10} makes the tables ten times as large. */
@Tag("slow")
class PredictionTest {
    private static final int SCALE = Integer.getInteger("evenjoin.scale", 1);
    private static final String SIDE = "(SELECT %s k, %s t, %s v FROM range(0, %d, 1, 4))";

    private static SparkSession spark;

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[4]")
                .config("spark.ui.enabled", "false")
                .config("spark.log.level", "OFF")
                .getOrCreate();
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    /** The right table is half as large as the left. Their times are in order, or scattered over the same range. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INNER | 6000 | 0 | id | md5(string(id)) | true
            INNER | 6000 | 0 | id | md5(string(id)) | r.t <= l.t
            INNER | 6000 | 0 | scattered | md5(string(id)) | r.t <= l.t
            INNER | 6000 | 0 | id | 0 | r.t <= l.t
            INNER | 100000 | 0 | id | md5(string(id)) | l.t BETWEEN r.t AND r.t + 10
            FULL | 100000 | 0 | scattered | md5(string(id)) | l.t BETWEEN r.t AND r.t + 100
            INNER | 6000 | 0 | scattered | md5(string(id)) | (l.t + r.t) % 7 = 0
            LEFT | 10000 | 0 | id | md5(string(id)) | abs(l.t - r.t) <= 5
            INNER | 2000 | 0 | scattered | wide | r.t <= l.t
            SEMI | 100000 | 0 | scattered | md5(string(id)) | r.t <= l.t - 50000
            ANTI | 100000 | 0 | scattered | md5(string(id)) | l.t BETWEEN r.t AND r.t + 1
            FULL | 200000 | nullif(id % 90000, id % 7) | id | md5(string(id)) | true
            LEFT | 200000 | id % 500 | scattered | md5(string(id)) | r.t <= l.t
            INNER | 200000 | id % 3000 | scattered | md5(string(id)) | true
            LEFT | 100000 | int(1 / (id % 9973 + 1) * 1e5) | scattered | md5(string(id)) | abs(l.t - r.t) < 5000
            LEFT | 6000 | 0 | id | md5(string(id)) | l.t % 10 = 0
            """)
    void isCloseAndNeverPromisesTooMuch(
            String type, int rows, String key, String time, String value, String condition) {
        int count = rows * SCALE;
        // Spark would fold a constant key away.
        String k = key.equals("0") ? "id div 1000000000" : key;
        String t = time.replace("scattered", "pmod(xxhash64(id, %1$d), " + count + ")");
        String v = value.replace("wide", "array_join(transform(sequence(0, 30), i -> md5(string(31 * id + i))), '')");
        String left = SIDE.formatted(k, t.formatted(1), v, count);
        String right = SIDE.formatted(k, t.formatted(2), v, count / 2);
        String columns = type.matches("SEMI|ANTI") ? "l.*" : "l.*, r.t u, r.v w";
        PlannedJoin join = PlannedJoin.of(spark.sql("SELECT %s FROM %s l %s JOIN %s r ON l.k = r.k AND %s"
                .formatted(columns, left, type, right, condition)));

        SizeForecast prediction = join.predict(JoinProgress.NONE);
        List<DataFile> files = write(join);
        double realRows = (double) files.stream().mapToLong(DataFile::rows).sum();
        double realBytes = (double) files.stream().mapToLong(DataFile::bytes).sum();

        System.out.printf(
                "| %s | %s | %s | %s | %s | %.3g | %.3g | %.2f | %.2f | %.2f | %.2f |%n",
                type,
                key,
                time,
                value,
                condition,
                realRows,
                realBytes,
                prediction.estimatedRows().doubleValue() / realRows,
                prediction.estimatedBytes() / realBytes,
                prediction.leastRows().doubleValue() / realRows,
                prediction.leastBytes() / realBytes);
        assertThat(prediction.leastRows().doubleValue()).isLessThanOrEqualTo(realRows);
        assertThat(prediction.leastBytes()).isLessThanOrEqualTo(realBytes);
        assertThat(prediction.estimatedRows().doubleValue() / realRows).isBetween(0.75, 1.33);
        assertThat(prediction.estimatedBytes() / realBytes).isBetween(0.33, 3.0);
    }

    private static List<DataFile> write(PlannedJoin join) {
        ResultLayout layout = ParquetLayouts.of(join.schema(), join.columns());
        return join
                .run(
                        (attempt, memoryBytes) ->
                                new ResultWriter(layout, () -> new NewFile(attempt, OutputStream.nullOutputStream())),
                        JoinProgress.NONE)
                .taskResults()
                .stream()
                .<DataFile>flatMap(List::stream)
                .toList();
    }
}
