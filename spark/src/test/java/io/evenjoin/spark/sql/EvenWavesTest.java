package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.tableFor;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.rows.Expressions;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EvenWavesTest {
    private static final int CORES = 4;
    private static final String FROM = " FROM l FULL JOIN r USING (k)";

    private static TestSessions sessions;

    @BeforeAll
    static void start(@TempDir Path folder) {
        sessions = new TestSessions(folder);
    }

    @AfterAll
    static void stop() {
        sessions.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a, b, count(*) OVER (PARTITION BY a, b) n" + FROM,
                "SELECT /*+ REPARTITION(a, b) */ a, b, text" + FROM
            })
    void theLastStageHasOneTaskForEachCore(String query) {
        List<List<Row>> files = written(query);

        assertThat(files).hasSize(CORES);
        assertThat(files.stream()
                        .flatMap(List::stream)
                        .map(Row::toString)
                        .sorted()
                        .toList())
                .isEqualTo(sessions.sparksRows(query));
    }

    @Test
    void theFilesOfASortStayInOrder() {
        String query = "SELECT a, b" + FROM + " ORDER BY hash(a, b) DESC, a, b";

        List<List<Row>> files = written(query);

        assertThat(files).hasSize(CORES);
        assertThat(files.stream().flatMap(List::stream).toList())
                .isEqualTo(sessions.newSession().sql(query).collectAsList());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT *, monotonically_increasing_id() id FROM (%s)",
                "SELECT * FROM (%s) TABLESAMPLE (50 PERCENT) REPEATABLE (3)"
            })
    void valuesThatFollowTheTasksAreThoseOfTheQuery(String form) {
        String query = form.formatted("SELECT a, b, count(*) OVER (PARTITION BY a, b) n" + FROM);

        List<List<Row>> files = written(query);

        assertThat(files).hasSizeGreaterThan(CORES);
        assertThat(files.stream()
                        .flatMap(List::stream)
                        .map(Row::toString)
                        .sorted()
                        .toList())
                .isEqualTo(TestSessions.sorted(session().sql(query)));
    }

    @Test
    void rebalanceKeepsSparksSizes() {
        assertThat(written("SELECT /*+ REBALANCE(a, b) */ a, b, text" + FROM)).hasSizeGreaterThan(CORES);
    }

    @Test
    void theTasksReadEachPartitionOnceAndInOrder() {
        Random random = new Random(1);
        for (int trial = 0; trial < 2000; trial++) {
            long[] bytes = random.ints(random.nextInt(1, 50), -10, 40)
                    .mapToLong(bits -> bits < 0 ? 0 : 1L << bits)
                    .toArray();
            bytes[random.nextInt(bytes.length)]++;
            int shares = 1 + random.nextInt(bytes.length);

            int[] read = Expressions.list(EvenWaves.cut(bytes, shares)).stream()
                    .flatMapToInt(task -> IntStream.range(task.startReducerIndex(), task.endReducerIndex()))
                    .toArray();

            assertThat(read).isEqualTo(IntStream.range(0, bytes.length).toArray());
        }
    }

    private static SparkSession session() {
        SparkSession spark = sessions.newSession();
        // Spark makes tasks of 4, 4, 4, 4 and 3 partitions.
        spark.conf().set("spark.sql.shuffle.partitions", 5 * CORES - 1);
        spark.conf().set("spark.sql.adaptive.coalescePartitions.minPartitionSize", 1);
        return spark;
    }

    /** The rows of each file, in the order of their names. */
    private static List<List<Row>> written(String query) {
        SparkSession spark = session();
        String table = tableFor(spark, query);
        spark.sql("INSERT INTO " + table + " " + query);
        return Stream.of(spark.table(table).inputFiles())
                .sorted()
                .map(file -> spark.read().parquet(file).collectAsList())
                .toList();
    }
}
