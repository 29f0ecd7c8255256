package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.spark.executor.TaskMetrics;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerEvent;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.ui.SQLAppStatusStore;
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionEnd;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What listeners and the SQL tab see of a join and its write, beside what they see of Spark's own for the same files. */
class MetricsTest {
    private static final int LEFT_ROWS = 60_000;
    private static final int RIGHT_ROWS = 40_000;

    @TempDir
    private static Path folder;

    private static TestSessions sessions;
    private static Observed stock;
    private static Observed ours;

    @BeforeAll
    static void start() throws Exception {
        sessions = new TestSessions(folder);
        SparkSession session = sessions.newSession();
        session.range(0, LEFT_ROWS, 1, 3)
                .selectExpr("id k", "sha2(string(id), 512) a", "id % 40 day")
                .write()
                .parquet(folder.resolve("big_l").toString());
        session.range(0, RIGHT_ROWS, 1, 2)
                .selectExpr("2 * id k", "sha2(string(-id), 512) b")
                .write()
                .parquet(folder.resolve("big_r").toString());
        stock = write("stock", Map.of(Setting.MODE.key(), "never"));
        ours = write("ours", Map.of());
    }

    @AfterAll
    static void stop() {
        sessions.close();
    }

    /** The profile reads some of the keys beforehand, in tasks that shuffle nothing. */
    @Test
    void scansReportTheirRowsAndBytes() {
        assertThat(ours.ofMappers(task -> task.inputMetrics().recordsRead()))
                .isEqualTo(stock.ofMappers(task -> task.inputMetrics().recordsRead()))
                .isEqualTo(LEFT_ROWS + RIGHT_ROWS);
        long stockBytes = stock.ofMappers(task -> task.inputMetrics().bytesRead());
        // Tasks that share a row group each read ahead into the other's pages.
        assertThat(ours.ofMappers(task -> task.inputMetrics().bytesRead()))
                .isBetween(stored("big_l") + stored("big_r") - 10_000, 3 * Math.max(stockBytes, stored("big_l")));
    }

    @Test
    void shufflesReportRowsAsRecords() {
        assertThat(ours.sum(task -> task.shuffleWriteMetrics().recordsWritten()))
                .isEqualTo(stock.sum(task -> task.shuffleWriteMetrics().recordsWritten()));
        assertThat(ours.sum(task -> task.shuffleReadMetrics().recordsRead()))
                .isEqualTo(stock.sum(task -> task.shuffleReadMetrics().recordsRead()));
    }

    @Test
    void writesReportTheirRowsAndBytes() {
        assertThat(ours.sum(task -> task.outputMetrics().recordsWritten()))
                .isEqualTo(stock.sum(task -> task.outputMetrics().recordsWritten()));
        assertThat(stock.sum(task -> task.outputMetrics().bytesWritten()))
                .isCloseTo(stored("stock"), withinPercentage(1));
        assertThat(ours.sum(task -> task.outputMetrics().bytesWritten())).isEqualTo(stored("ours"));
    }

    @Test
    void theSqlTabShowsTheScansAsSparkDoes() {
        for (String metric : List.of("number of output rows", "number of files read", "size of files read")) {
            assertThat(ours.shown("Scan parquet", metric))
                    .hasSize(2)
                    .containsExactlyInAnyOrderElementsOf(stock.shown("Scan parquet", metric));
        }
    }

    @Test
    void theSqlTabShowsTheWriteAsSparkDoes() throws Exception {
        Observed stockByDay = write("stock_by_day", Map.of(Setting.MODE.key(), "never"), "day");
        Observed oursByDay = write("ours_by_day", Map.of(), "day");
        for (String metric : List.of("number of output rows", "number of dynamic part")) {
            assertThat(oursByDay.shown("EvenJoinWrite", metric))
                    .hasSize(1)
                    .isEqualTo(stockByDay.shown("Execute InsertInto", metric));
        }
        assertThat(oursByDay.shown("EvenJoinWrite", "number of written files"))
                .containsExactly(String.valueOf(files("ours_by_day").size()));
        assertThat(oursByDay.shown("EvenJoinWrite", "written output").get(0)).endsWith(" MiB");
        // There are more folders than writers, so some rows wait on disk for their turn.
        assertThat(oursByDay.sum(TaskMetrics::diskBytesSpilled)).isPositive();
    }

    @Test
    void tasksReportTheirMemoryAndSpills() throws Exception {
        assertThat(ours.tasks)
                .filteredOn(task -> task.shuffleReadMetrics().recordsRead() > 0)
                .isNotEmpty()
                .allMatch(task -> task.peakExecutionMemory() > 0 && task.diskBytesSpilled() == 0);
        Observed cramped =
                write("cramped", Map.of(Setting.TASK_MEMORY_BYTES.key(), "1000000", Setting.MAX_BUCKETS.key(), "1"));
        assertThat(cramped.sum(TaskMetrics::diskBytesSpilled)).isPositive();
        assertThat(cramped.sum(TaskMetrics::memoryBytesSpilled)).isPositive();
    }

    private static Observed write(String name, Map<String, String> settings, String... partitions) throws Exception {
        SparkSession session = sessions.newSession();
        settings.forEach(session.conf()::set);
        session.conf().set(Setting.MIN_TASK_ROWS.key(), "4096");
        var joined = session.sql("SELECT l.*, b FROM parquet.`%s` l FULL JOIN parquet.`%s` r ON l.k = r.k"
                .formatted(folder.resolve("big_l"), folder.resolve("big_r")));
        Observed observed = new Observed(session.sharedState().statusStore());
        session.sparkContext().listenerBus().waitUntilEmpty(60_000);
        session.sparkContext().addSparkListener(observed);
        joined.write().partitionBy(partitions).parquet(folder.resolve(name).toString());
        session.sparkContext().listenerBus().waitUntilEmpty(60_000);
        session.sparkContext().removeSparkListener(observed);
        return observed;
    }

    private static long stored(String table) {
        return files(table).stream().mapToLong(file -> file.toFile().length()).sum();
    }

    private static List<Path> files(String table) {
        try (Stream<Path> all = Files.walk(folder.resolve(table))) {
            return all.filter(file -> file.toString().endsWith(".parquet")).toList();
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private static final class Observed extends SparkListener {
        private final SQLAppStatusStore sqlTab;
        private final List<TaskMetrics> tasks = new ArrayList<>();
        private long execution;

        Observed(SQLAppStatusStore sqlTab) {
            this.sqlTab = sqlTab;
        }

        @Override
        public void onTaskEnd(SparkListenerTaskEnd event) {
            tasks.add(event.taskMetrics());
        }

        @Override
        public void onOtherEvent(SparkListenerEvent event) {
            if (event instanceof SparkListenerSQLExecutionEnd end) {
                execution = end.executionId();
            }
        }

        long sum(ToLongFunction<TaskMetrics> metric) {
            return tasks.stream().mapToLong(metric).sum();
        }

        long ofMappers(ToLongFunction<TaskMetrics> metric) {
            return sum(task -> task.shuffleWriteMetrics().bytesWritten() > 0 ? metric.applyAsLong(task) : 0);
        }

        /** The value of a metric on each node whose name starts so. */
        List<String> shown(String node, String metric) {
            Map<Object, String> values =
                    new HashMap<>(scala.jdk.javaapi.CollectionConverters.asJava(sqlTab.executionMetrics(execution)));
            return Expressions.list(sqlTab.planGraph(execution).allNodes()).stream()
                    .filter(each -> each.name().startsWith(node))
                    .flatMap(each -> Expressions.list(each.metrics()).stream())
                    .filter(each -> each.name().equals(metric))
                    .map(each -> values.get(each.accumulatorId()))
                    .toList();
        }
    }
}
