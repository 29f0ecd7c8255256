package io.evenjoin.spark;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.TaskMemory;
import java.io.File;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.memory.MemoryConsumer;
import org.apache.spark.memory.MemoryManager;
import org.apache.spark.memory.MemoryMode;
import org.apache.spark.memory.TaskMemoryManager;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.jdk.javaapi.CollectionConverters;

/** What running tasks do with an executor's disk, memory and cores, as seen by a function inside the join. */
@Timeout(value = 180, threadMode = ThreadMode.SEPARATE_THREAD)
class ExecutorResourcesTest {
    private static final String SECRET = "a readable value";
    private static final String SPIED_PAIRS = "SELECT * FROM l JOIN r ON l.k = r.k AND spy(l.a + r.b) > 0";
    private static final AtomicLong CALLS = new AtomicLong();
    private static final Set<Object> SEEN = ConcurrentHashMap.newKeySet();

    @TempDir
    private static Path folder;

    private static SparkSession parent;

    private final SparkSession spark = parent.newSession();

    @BeforeAll
    static void start() {
        parent = SparkSession.builder()
                .master("local[2]")
                .config("spark.log.level", "OFF")
                .config("spark.ui.enabled", "false")
                .config("spark.io.encryption.enabled", "true")
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .config(Setting.MODE.key(), "always")
                .getOrCreate();
        write("l", "id AS a", "id % 20 AS k", "id % 3 AS day", "concat('" + SECRET + "', id) AS text");
        write("r", "id + 1 AS b", "id % 20 AS k");
    }

    @BeforeEach
    void readTables() {
        CALLS.set(0);
        SEEN.clear();
        spark.read().parquet(folder.resolve("l").toString()).createOrReplaceTempView("l");
        spark.read().parquet(folder.resolve("r").toString()).createOrReplaceTempView("r");
    }

    @AfterAll
    static void stop() {
        parent.stop();
    }

    @Test
    void spilledFramesAreEncrypted() {
        spark.conf().set(Setting.TASK_MEMORY_BYTES.key(), 6000);
        spy(ExecutorResourcesTest::lookAtTheDisk);
        assertThat(spark.sql(SPIED_PAIRS)
                        .where("startswith(text, '" + SECRET + "')")
                        .queryExecution()
                        .toRdd()
                        .count())
                .isEqualTo(450_000);
        assertThat(SEEN).containsExactly("a spill");
    }

    @Test
    void rowsThatWaitForTheirFolderAreEncrypted(@TempDir Path out) {
        spark.conf().set(Setting.TASK_MEMORY_BYTES.key(), 4 << 20);
        spy(ExecutorResourcesTest::lookAtTheDisk);
        String result = out.resolve("result").toString();
        spark.sql(SPIED_PAIRS.replace("*", "a, b, day, text"))
                .write()
                .partitionBy("day")
                .parquet(result);
        assertThat(SEEN).containsExactly("a spill");
        assertThat(spark.read()
                        .parquet(result)
                        .where("text = concat('" + SECRET + "', a)")
                        .count())
                .isEqualTo(450_000);
    }

    @Test
    void theScanAndEvenTheSmallestJoinBufferAreCharged() {
        spy(() -> SEEN.add(TaskContext.get().taskMemoryManager().getMemoryConsumptionForThisTask()));
        run("SELECT * FROM l JOIN r ON spy(l.a) = r.b");
        assertThat(seenBytes().getMin()).as("in the profile, which only scans").isGreaterThan(3000L * Long.BYTES / 2);

        SEEN.clear();
        run(SPIED_PAIRS);
        assertThat(seenBytes().getMin()).isGreaterThanOrEqualTo(4 << 20);
    }

    @Test
    void theBuffersOfComputedColumnsAreCharged(@TempDir Path out) {
        spy(() -> SEEN.add(TaskContext.get().taskMemoryManager().getMemoryConsumptionForThisTask()));
        spark.sql("SELECT a, b FROM l JOIN r ON l.k = r.k AND spy(a + b) > 0")
                .write()
                .parquet(out + "/bare");
        long bare = seenBytes().getMax();

        SEEN.clear();
        spark.sql("SELECT upper(text) AS t, string(b) AS s FROM l JOIN r ON l.k = r.k AND spy(a + b) > 0")
                .write()
                .parquet(out + "/computed");
        assertThat(seenBytes().getMax()).isGreaterThan(bare + (4 << 20));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void sparksOwnBuffersGetMemoryThoughWeHoldMoreThanATasksShare(int eighthsOfSorter) {
        List<Long> granted = JavaSparkContext.fromSparkContext(spark.sparkContext())
                .parallelize(List.of(1000L), 1)
                .map(wanted -> {
                    MemoryManager executor = SparkEnv.get().memoryManager();
                    long eighth = executor.maxOnHeapStorageMemory() / 8;
                    Sorter sorter = new Sorter(TaskContext.get().taskMemoryManager());
                    Sorter ofLaterTask = new Sorter(new TaskMemoryManager(executor, -1));
                    sorter.acquireMemory(1 + eighthsOfSorter * eighth);
                    TaskMemory.reserve(TaskContext.get(), 5 * eighth);
                    ofLaterTask.acquireMemory(1);
                    long bytes = sorter.acquireMemory(wanted);
                    sorter.spill();
                    ofLaterTask.spill();
                    return bytes;
                })
                .collect();

        assertThat(granted).containsExactly(1000L);
    }

    private static final class Sorter extends MemoryConsumer {
        Sorter(TaskMemoryManager task) {
            super(task, MemoryMode.ON_HEAP);
        }

        @Override
        public long spill(long bytes, MemoryConsumer trigger) {
            long held = getUsed();
            freeMemory(held);
            return held;
        }
    }

    @Test
    void aKilledTaskTriesNoFurtherPair() {
        spy(() -> {
            SEEN.add(TaskContext.get());
            SparkSession.getDefaultSession().get().sparkContext().cancelAllJobs();
            await(TaskContext.get()::isInterrupted);
            CALLS.incrementAndGet();
        });
        assertThatThrownBy(() -> run(SPIED_PAIRS));
        await(() -> SEEN.stream().allMatch(task -> ((TaskContext) task).isCompleted()));
        assertThat(SEEN).isNotEmpty();
        assertThat(CALLS.get()).isLessThanOrEqualTo(SEEN.size());
    }

    private interface Spy extends Serializable {
        void look() throws IOException;
    }

    private void spy(Spy spy) {
        UDF1<Long, Long> identity = value -> {
            spy.look();
            return value;
        };
        spark.udf().register("spy", identity, DataTypes.LongType);
    }

    private void run(String query) {
        spark.sql(query).queryExecution().toRdd().count();
    }

    private static void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            LockSupport.parkNanos(1_000_000);
        }
    }

    private static LongSummaryStatistics seenBytes() {
        return SEEN.stream().mapToLong(Long.class::cast).summaryStatistics();
    }

    private static void lookAtTheDisk() throws IOException {
        if (CALLS.incrementAndGet() % 10_000 != 0) {
            return;
        }
        for (File file : CollectionConverters.asJava(
                SparkEnv.get().blockManager().diskBlockManager().getAllFiles())) {
            try {
                String content = Files.readString(file.toPath(), ISO_8859_1);
                if (content.contains(SECRET)) {
                    SEEN.add("readable rows");
                }
                if (file.getName().startsWith("temp_local") && !content.isEmpty()) {
                    SEEN.add("a spill");
                }
            } catch (NoSuchFileException deleted) {
                // Its tile has ended.
            }
        }
    }

    private static void write(String table, String... columns) {
        parent.range(0, 3000, 1, 1)
                .selectExpr(columns)
                .write()
                .parquet(folder.resolve(table).toString());
    }
}
