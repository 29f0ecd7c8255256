package io.evenjoin.spark.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.report.StageSpan;
import java.net.SocketException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.spark.SparkContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.Function;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SchedulerTest {
    private static final Map<String, CountDownLatch> SIGNALS = new ConcurrentHashMap<>();
    private static SparkSession spark;

    private final StageRunner runner = Runners.of(spark);

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", "false")
                .config("spark.log.level", "OFF")
                .getOrCreate();
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void twoStagesRunAtOnceAndMayBeAwaitedInAnyOrder() {
        try (Stage<List<String>> first = start("first", any -> meet("first", "second"));
                Stage<List<String>> second = start("second", any -> meet("second", "first"))) {
            assertThat(second.await()).containsExactly("second");
            assertThat(first.await()).containsExactly("first");
        }
        assertThat(runner.timeline().spans()).map(StageSpan::name).containsExactlyInAnyOrder("first", "second");
    }

    @Test
    void aStageIsSubmittedAgainWhileItsThreadWaitsForAnother() throws TimeoutException {
        RDD<String> failingOnce = tasks(2, task -> {
            if (task == 1 && signal("failed").getCount() > 0) {
                // Spark's failure is tolerated only if the stage has advanced.
                signal("advanced").await();
                signal("failed").countDown();
                throw new SocketException("Connection reset");
            }
            signal("task " + task).countDown();
            return "task " + task;
        });
        SparkListener listener = new SparkListener() {
            @Override
            public void onTaskEnd(SparkListenerTaskEnd end) {
                signal("advanced").countDown();
            }
        };
        spark.sparkContext().listenerBus().waitUntilEmpty();
        spark.sparkContext().addSparkListener(listener);
        try (Stage<List<String>> repeated = runner.start("repeated", failingOnce, StageRunner.equalCosts(2));
                Stage<List<String>> waiting = start("waiting", any -> meet("waiting", "task 1"))) {
            assertThat(waiting.await()).containsExactly("waiting");
            assertThat(repeated.await()).containsExactly("task 0", "task 1");
        } finally {
            spark.sparkContext().removeSparkListener(listener);
        }
    }

    @Test
    void aFailureIsThrownOnlyByItsOwnStage() {
        try (Stage<List<String>> failing = start("failing", any -> {
                    signal("failing").countDown();
                    throw new ArithmeticException("planted");
                });
                Stage<List<String>> sound = start("sound", any -> meet("sound", "failing"))) {
            assertThat(sound.await()).containsExactly("sound");
            assertThatThrownBy(failing::await).hasRootCauseMessage("planted");
        }
    }

    @Test
    void aClosedStageGivesUpItsCore() throws InterruptedException {
        Stage<List<String>> stage = start("closed", any -> {
            try {
                return meet("closed", "never");
            } finally {
                signal("left").countDown();
            }
        });
        signal("closed").await();
        stage.close();

        signal("left").await();
        assertThatThrownBy(stage::await).isInstanceOf(CancellationException.class);
    }

    @Test
    void jobsAndStagesAreNamedAfterTheirPhaseAndTheUsersDescriptionStays() throws TimeoutException {
        List<String> names = new CopyOnWriteArrayList<>();
        SparkContext context = spark.sparkContext();
        SparkListener listener = new SparkListener() {
            @Override
            public void onStageSubmitted(SparkListenerStageSubmitted event) {
                names.add(event.stageInfo().name() + " | " + event.properties().getProperty("spark.job.description"));
            }
        };
        context.listenerBus().waitUntilEmpty();
        context.addSparkListener(listener);
        Runners.shuffle(
                spark, new MappedRdd<>(tasks(1, String::valueOf), (any, task) -> Collections.emptyIterator()), 1);
        context.setJobDescription("the night's load");
        start("join 1", String::valueOf).await();
        context.listenerBus().waitUntilEmpty();
        context.removeSparkListener(listener);

        assertThat(context.getLocalProperty("spark.job.description")).isEqualTo("the night's load");
        context.setJobDescription(null);
        assertThat(names)
                .containsExactly(
                        "evenjoin route 1 | evenjoin route 1", "evenjoin join 1 | evenjoin join 1: the night's load");
    }

    private Stage<List<String>> start(String name, Function<Integer, String> task) {
        return runner.start(name, tasks(1, task), StageRunner.equalCosts(1));
    }

    private static RDD<String> tasks(int count, Function<Integer, String> task) {
        return JavaSparkContext.fromSparkContext(spark.sparkContext())
                .parallelize(IntStream.range(0, count).boxed().toList(), count)
                .map(task)
                .rdd();
    }

    private static String meet(String own, String other) throws InterruptedException {
        signal(own).countDown();
        signal(other).await();
        return own;
    }

    private static CountDownLatch signal(String name) {
        return SIGNALS.computeIfAbsent(name, any -> new CountDownLatch(1));
    }
}
