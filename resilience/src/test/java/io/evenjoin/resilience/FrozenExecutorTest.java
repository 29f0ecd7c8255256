package io.evenjoin.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.KnownBug;
import io.evenjoin.resilience.shim.SchedulerControl;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.spark.HashPartitioner;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.TaskKilled;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import scala.Tuple2;

/** Plain Spark jobs, whose executors are stopped and continued by signals. */
@Timeout(180)
@Tag("slow")
class FrozenExecutorTest {
    private static final int EXECUTORS = 2;
    private static final List<Integer> NUMBERS = IntStream.range(0, 12).boxed().toList();

    private static JavaSparkContext spark;
    private static Set<String> processes = new HashSet<>();

    @TempDir
    Path folder;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        spark = LocalCluster.start(EXECUTORS, Map.of("spark.executor.heartbeatInterval", "1s"));
        while (processes.size() < EXECUTORS) {
            processes = busyProcesses();
        }
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    /** The very same executors must take tasks again. */
    @AfterEach
    void wake() throws IOException, InterruptedException {
        signal("CONT", processes);
        while (!busyProcesses().equals(processes)) {
            Thread.sleep(100);
        }
    }

    @Test
    void aTaskOfAFrozenExecutorRunsElsewhere() {
        File frozen = folder.resolve("frozen").toFile();

        List<Integer> result = numbers()
                .map(number -> {
                    if (number == 7 && frozen.createNewFile()) {
                        signal("STOP", Set.of(ownProcess()));
                    }
                    return number;
                })
                .collect();

        assertThat(result).isEqualTo(NUMBERS);
    }

    @Test
    void aReaderStopsWaitingForAFrozenExecutorWhoseOutputIsMadeAgain() throws IOException, InterruptedException {
        JavaPairRDD<Integer, String> shuffled = ordinaryShuffle();
        String frozen = processes.iterator().next();
        signal("STOP", Set.of(frozen));

        List<Tuple2<Integer, String>> result = shuffled.collect();

        assertThat(result).extracting(Tuple2::_1).containsExactlyInAnyOrderElementsOf(NUMBERS);
        assertThat(result).extracting(Tuple2::_2).doesNotContain(frozen);
    }

    /** The pause lasts 15 s, and longer if the plugin has yet to exclude that executor. */
    @Test
    void aJobWhoseShuffleSparkCannotRepeatWaitsForAPausedExecutor() throws Exception {
        JavaRDD<Integer> dealt = unrepeatableShuffle();
        List<Integer> before = dealt.collect();
        File frozen = folder.resolve("frozen").toFile();
        File excluded = markOfExclusion();

        // Spark gives up only once a task of the result has finished.
        List<Integer> result = dealt.mapPartitionsWithIndex(
                        (index, rows) -> {
                            if (index == 4 && frozen.createNewFile()) {
                                String pause =
                                        "kill -STOP %1$s; sleep 15; while [ -e %2$s -a ! -e %3$s ]; do sleep 1; done; kill -CONT %1$s"
                                                .formatted(ownProcess(), frozen, excluded);
                                new ProcessBuilder("sh", "-c", pause).start().waitFor();
                            }
                            return rows;
                        },
                        true)
                .collect();

        assertThat(excluded).exists();
        assertThat(result).hasSameSizeAs(NUMBERS).containsExactlyInAnyOrderElementsOf(before);
    }

    @Test
    @KnownBug("K47")
    void meanwhileItsOutputInAnOrdinaryShuffleIsGivenUp() throws Exception {
        JavaRDD<Integer> dealt = unrepeatableShuffle();
        var ordinary = (ShuffleDependency<?, ?, ?>)
                ordinaryShuffle().rdd().dependencies().head();
        var outputs = (MapOutputTrackerMaster) spark.env().mapOutputTracker();
        File excluded = markOfExclusion();
        File frozen = folder.resolve("frozen").toFile();
        File resumed = folder.resolve("resumed").toFile();
        Future<?> waiting = dealt.foreachPartitionAsync(rows -> {
            if (frozen.createNewFile()) {
                signal("STOP", Set.of(ownProcess()));
            }
            while (frozen.exists() && !resumed.exists()) {
                Thread.sleep(100);
            }
        });
        while (!excluded.exists()) {
            Thread.sleep(100);
        }

        // The bug shows however long this is. Without it, the tick that excludes also unregisters.
        Thread.sleep(DriverAgent.TICK.toMillis());
        int available = outputs.getNumAvailableOutputs(ordinary.shuffleId());
        signal("CONT", processes);
        Files.createFile(resumed.toPath());
        waiting.get();

        assertThat(available).isLessThan(NUMBERS.size());
    }

    @Test
    void theLastExecutorIsNeverExcluded() {
        SchedulerControl scheduler = new SchedulerControl(spark.sc());

        assertThat(scheduler.exclude(scheduler.registeredExecutors())).isEmpty();
    }

    /** Each executor has some of its output, as of the next. */
    private static JavaPairRDD<Integer, String> ordinaryShuffle() {
        JavaPairRDD<Integer, String> shuffled;
        do {
            shuffled = numbers()
                    .mapToPair(number -> new Tuple2<>(number, ownProcess()))
                    .partitionBy(new HashPartitioner(4));
        } while (!Set.copyOf(shuffled.values().collect()).equals(processes));
        return shuffled;
    }

    private static JavaRDD<Integer> unrepeatableShuffle() {
        JavaRDD<Integer> dealt;
        do {
            dealt = numbers()
                    .mapToPair(number -> new Tuple2<>(number, number))
                    .reduceByKey(Math::max)
                    .map(pair -> Integer.valueOf(ownProcess()))
                    .repartition(NUMBERS.size());
        } while (Set.copyOf(dealt.collect()).size() < EXECUTORS);
        return dealt;
    }

    /** Returns a path that exists once the plugin has taken a task from an executor. */
    private File markOfExclusion() throws TimeoutException {
        File excluded = folder.resolve("excluded").toFile();
        spark.sc().listenerBus().waitUntilEmpty(60_000);
        spark.sc().addSparkListener(new SparkListener() {
            @Override
            public void onTaskEnd(SparkListenerTaskEnd event) {
                if (event.reason() instanceof TaskKilled killed
                        && killed.reason().contains("by the failure detector")) {
                    excluded.mkdir();
                }
            }
        });
        return excluded;
    }

    private static JavaRDD<Integer> numbers() {
        return spark.parallelize(NUMBERS, NUMBERS.size());
    }

    private static Set<String> busyProcesses() {
        return Set.copyOf(numbers().map(any -> ownProcess()).collect());
    }

    private static String ownProcess() {
        return Long.toString(ProcessHandle.current().pid());
    }

    private static void signal(String name, Set<String> targets) throws IOException, InterruptedException {
        new ProcessBuilder("sh", "-c", "kill -" + name + " " + String.join(" ", targets))
                .start()
                .waitFor();
    }
}
