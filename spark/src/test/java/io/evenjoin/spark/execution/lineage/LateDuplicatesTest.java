package io.evenjoin.spark.execution.lineage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.rerun.StaleBroadcasts;
import io.evenjoin.spark.rows.Expressions;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.apache.spark.HashPartitioner;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.ShuffleStatus;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.SparkPlan;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import scala.Tuple2;

/** Puts Spark's record of map outputs through the states that a late second attempt gives it. */
class LateDuplicatesTest {
    private static final List<Integer> ROWS = IntStream.range(0, 1000).boxed().toList();
    private static SparkSession spark;

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[1]")
                .config("spark.log.level", "OFF")
                .config("spark.sql.adaptive.enabled", false)
                .getOrCreate();
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void aShuffleThatHasReadAnOutputWhichWasThenReplacedIsComputedAgain() {
        JavaPairRDD<Integer, Integer> first = new JavaSparkContext(spark.sparkContext())
                .parallelize(ROWS, 2)
                .mapToPair(row -> new Tuple2<>(ThreadLocalRandom.current().nextInt(), row))
                .partitionBy(new HashPartitioner(2));
        JavaPairRDD<Integer, Integer> second = shuffled(first);
        JavaPairRDD<Integer, Integer> third = shuffled(second);
        ShuffleStatus outputs = runAndGetStatus(second);
        MapStatus early = outputs.mapStatuses()[1];
        lose(status(shuffleOf(first)), 0);
        lose(outputs, 0);
        lose(outputs, 1);
        MapStatus late = runAndGetStatus(second).mapStatuses()[1];
        outputs.addMapOutput(1, early);
        assertThat(third.values().collect().stream().sorted().toList())
                .as("the mixture")
                .isNotEqualTo(ROWS);
        outputs.addMapOutput(1, late);

        assertThat(StaleShuffles.discard(shuffleOf(third))).isTrue();
        assertThat(outputs.numAvailableMapOutputs())
                .as("executors may still be told of the early output")
                .isZero();

        assertThat(third.values().collect().stream().sorted()).isEqualTo(ROWS);
        assertThat(StaleShuffles.discard(shuffleOf(third)))
                .as("the same loss again")
                .isFalse();
    }

    @Test
    void aBroadcastIsInDoubtAfterALossUnderAShuffleThatMayDiffer() {
        int lowest = spark.sparkContext().newShuffleId() + 1;
        SparkPlan plan = spark.sql("""
                        SELECT /*+ BROADCAST(s) */ * FROM range(10) JOIN (
                          SELECT /*+ REPARTITION(2, salt) */ id, rand() salt
                          FROM (SELECT /*+ REPARTITION(2, id) */ id FROM range(0, 10, 1, 2))) s USING (id)""").queryExecution().executedPlan();
        StaleBroadcasts.check(plan);

        lose(tracker().shuffleStatuses().apply(lowest), 0);

        assertThatThrownBy(() -> StaleBroadcasts.check(plan)).hasMessageContaining("NOT_REPEATABLE");
    }

    private static JavaPairRDD<Integer, Integer> shuffled(JavaPairRDD<Integer, Integer> rows) {
        return rows.mapToPair(row -> new Tuple2<>(row._2(), row._2())).partitionBy(new HashPartitioner(2));
    }

    private static ShuffleStatus runAndGetStatus(JavaPairRDD<Integer, Integer> rows) {
        rows.count();
        return status(shuffleOf(rows));
    }

    private static ShuffleDependency<?, ?, ?> shuffleOf(JavaPairRDD<Integer, Integer> rows) {
        return (ShuffleDependency<?, ?, ?>)
                Expressions.list(rows.rdd().dependencies()).get(0);
    }

    private static ShuffleStatus status(ShuffleDependency<?, ?, ?> shuffle) {
        return tracker().shuffleStatuses().apply(shuffle.shuffleId());
    }

    private static void lose(ShuffleStatus shuffle, int mapper) {
        shuffle.removeMapOutput(mapper, shuffle.mapStatuses()[mapper].location());
        tracker().incrementEpoch();
    }

    private static MapOutputTrackerMaster tracker() {
        return (MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker();
    }
}
