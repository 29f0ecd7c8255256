package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.settings.Setting;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream that compares sums has Spark's own state. */
class StreamedSumsTest {
    private static final String TOTALS = """
            SELECT * FROM (SELECT %s cost, %s revenue FROM events JOIN range(3) ON ad = id GROUP BY window(at, '1 minute'))
            WHERE cost > revenue""";
    private static final String SUMS = TOTALS.formatted("sum(cost)", "sum(revenue)");

    /** Its state has the schema and the layout of two exact sums: a field of bytes for each. */
    private static final String BYTES = TOTALS.formatted("percentile(cost, 1)", "percentile(revenue, 1)");

    @AutoClose
    private static TestSessions sessions;

    private final SparkSession spark = sessions.newSession();
    private final List<String> emitted = new CopyOnWriteArrayList<>();

    @TempDir
    Path folder;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @BeforeEach
    void declareEvents() throws Exception {
        spark.conf().set("spark.sql.shuffle.partitions", 1);
        spark.readStream()
                .text(Files.createDirectory(folder.resolve("in")).toString())
                .selectExpr("from_json(value, 'ad int, cost double, revenue double, at timestamp') e")
                .select("e.*")
                .withWatermark("at", "5 minutes")
                .createOrReplaceTempView("events");
    }

    @Test
    void theBatchWithoutDataReadsTheSumsOfTheOthers() throws Exception {
        run(SUMS, "10:00:01", "10:00:02", "10:00:03", "10:30:00");

        assertThat(emitted).containsExactly("[30.0,12.0]");
    }

    @Test
    void aStreamGoesOnWithTheRulesAndWithout() throws Exception {
        spark.conf().set(Setting.MODE.key(), "never");
        run(SUMS, "10:00:01");
        spark.conf().set(Setting.MODE.key(), "auto");
        run(SUMS, "10:00:02");
        spark.conf().set(Setting.MODE.key(), "never");
        run(SUMS, "10:30:00");

        assertThat(emitted).containsExactly("[20.0,8.0]");
    }

    @Test
    void aCheckpointOfExactSumsIsRefusedWithARemedy() throws Exception {
        run(BYTES, "10:00:01");

        assertThatThrownBy(() -> run(SUMS, "10:00:02")).hasStackTraceContaining("with a new checkpoint");
    }

    /** The first event adds to the stored group, and the second closes its window. */
    @ParameterizedTest
    @ValueSource(strings = {"10:00:02", "10:30:00"})
    void alsoIfOnlyItsRowsShowThem(String time) throws Exception {
        run(BYTES, "10:00:01");
        Files.move(folder.resolve("checkpoint/state/0/0/_metadata"), folder.resolve("schema"));

        assertThatThrownBy(() -> run(SUMS, time)).hasStackTraceContaining("with a new checkpoint");
        assertThat(emitted).isEmpty();
    }

    /** Adds an event at each time, and runs the stream from its checkpoint. */
    private void run(String query, String... times) throws Exception {
        String event = "{\"ad\": 1, \"cost\": 10, \"revenue\": 4, \"at\": \"2026-01-01T%s\"}";
        Files.write(
                Files.createTempFile(folder.resolve("in"), "events", ".json"),
                Stream.of(times).map(event::formatted).toList());
        VoidFunction2<Dataset<Row>, Long> sink = (batch, id) -> emitted.addAll(TestSessions.sorted(batch));
        StreamingQuery stream = spark.sql(query)
                .writeStream()
                .option("checkpointLocation", folder.resolve("checkpoint").toString())
                .foreachBatch(sink)
                .start();
        try {
            stream.processAllAvailable();
        } finally {
            stream.stop();
        }
    }
}
