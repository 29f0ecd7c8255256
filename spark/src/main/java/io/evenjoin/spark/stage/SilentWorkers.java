package io.evenjoin.spark.stage;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.core.placement.Silences;
import io.evenjoin.core.placement.Worker;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shim.MapOutputs;
import io.evenjoin.spark.shim.MapStage;
import io.evenjoin.spark.shim.RunningAttempts;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.internal.SQLConf;
import org.slf4j.LoggerFactory;

/**
 * Lets a join go on without executors that do not answer, where Spark's fetches would wait for eight minutes. It changes
 * only the join's own shuffles, so the application's other jobs wait as they would have.
 *
 * <pre>
 *   a silent executor has blocks of the join   they are forgotten, and the running stage is submitted again. That ends
 *                                              its fetches, and Spark first runs those mappers elsewhere.
 *   it has the last running tasks of a stage   the stage is submitted again. Their cores stay taken, so that ends.
 * </pre>
 *
 * It leaves out a join with a side that Spark computes. That may come out differently, so each pause could make it start over.
 */
final class SilentWorkers {
    private final SparkContext spark;
    private final JoinPlacement placement;
    private final Silences silences;
    private final boolean isOn;
    private final BooleanSupplier computesSide;
    private final Set<Integer> shuffles = ConcurrentHashMap.newKeySet();

    SilentWorkers(SparkContext spark, SQLConf conf, JoinPlacement placement, BooleanSupplier computesSide) {
        this.computesSide = computesSide;
        this.spark = spark;
        this.placement = placement;
        Duration wait = Setting.SILENCE_SECONDS.seconds(conf);
        silences = new Silences(wait, executor -> ExecutorState.ping(spark, executor.id()), System::nanoTime);
        // The plugin knows more, and acts for all jobs.
        isOn = wait.toSeconds() > 0
                && !spark.isLocal()
                && !spark.getConf().get("spark.plugins", "").contains("ResiliencePlugin");
    }

    void addWritten(int shuffleId) {
        shuffles.add(shuffleId);
    }

    void remove(Collection<Integer> shuffleIds) {
        shuffles.removeAll(shuffleIds);
    }

    /** To be called after each update of the placement. */
    Set<Worker> find() {
        return isOn && !computesSide.getAsBoolean() ? silences.among(placement.executorsUp()) : Set.of();
    }

    /** Returns whether the running stage must be submitted again. */
    boolean passOver(Set<Worker> executors) {
        Set<String> silent = executors.stream().map(Worker::id).collect(toSet());
        if (silent.isEmpty()) {
            return false;
        }
        int forgotten = MapStage.isShuffleRemote()
                ? 0
                : shuffles.stream()
                        .mapToInt(shuffle -> MapOutputs.discardOn(silent, shuffle))
                        .sum();
        if (forgotten > 0) {
            silences.noteRepeatedWork();
            LoggerFactory.getLogger(SilentWorkers.class)
                    .warn(
                            "Executors {} do not answer, so the join runs {} of their map tasks again",
                            silent,
                            forgotten);
            return true;
        }
        // A stage of claims runs the units of such attempts again by itself.
        return placement.isRemakingOutput()
                && RunningAttempts.areAllOn(spark, placement.jobProperty(), silent, placement.hasDeclinedTasks());
    }
}
