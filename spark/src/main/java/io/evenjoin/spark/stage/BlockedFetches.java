package io.evenjoin.spark.stage;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.core.placement.Silences;
import io.evenjoin.core.placement.Worker;
import io.evenjoin.spark.shim.BroadcastCopies;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shim.MapOutputs;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.TaskInfo;
import org.slf4j.LoggerFactory;

/**
 * Ends a query's fetches from executors that do not answer. Each would wait for eight minutes, even after Spark has removed
 * its executor.
 *
 * <pre>
 *   an executor is silent   its copies of broadcasts are forgotten, and its blocks of the shuffles that are safe to repeat
 *   Spark removes it        Spark forgets the rest
 * </pre>
 *
 * After either step, the older attempts that move no row are started again, since they may be waiting for those blocks.
 * Attempts that may have effects are left alone until the second. Spark then recovers as from any lost executor.
 */
final class BlockedFetches {
    private final SparkContext spark;
    private final Duration silence;
    private final Function<TaskInfo, Duration> motionless;
    private final Silences silences;
    private final Set<String> everSilent = new HashSet<>();
    private final Set<Long> restarted = new HashSet<>();
    private Set<String> lastSilent = Set.of();
    private long firstAttemptAfterLoss;
    private long firstAttemptAfterRemoval;

    /** It waits for twice the silence, so that {@link SilentWorkers} goes first where it can. That repeats less. */
    BlockedFetches(SparkContext spark, Duration silence, Function<TaskInfo, Duration> motionless) {
        this.spark = spark;
        this.silence = silence.multipliedBy(2);
        this.motionless = motionless;
        silences = new Silences(this.silence, executor -> ExecutorState.ping(spark, executor.id()), System::nanoTime);
    }

    /** To be called at least once a second. */
    void end(List<WatchedStage> stages) {
        if (silence.toSeconds() <= 0 || spark.isLocal()) {
            return;
        }
        Set<String> registered = ExecutorState.registeredIds(spark);
        Set<Worker> up = ExecutorState.started(spark).stream()
                .filter(executor -> registered.contains(executor.id()))
                .collect(toSet());
        Set<String> silent = silences.among(up).stream().map(Worker::id).collect(toSet());
        everSilent.addAll(silent);
        if (everSilent.retainAll(registered)) {
            firstAttemptAfterRemoval = MapOutputs.nextAttempt(spark);
            firstAttemptAfterLoss = firstAttemptAfterRemoval;
        }
        if (!silent.isEmpty()) {
            forgetBlocks(silent, stages);
        }
        lastSilent = silent;
        if (firstAttemptAfterLoss > 0) {
            stages.stream().filter(WatchedStage::toleratesCopies).forEach(stage -> restart(stage, silent));
        }
    }

    private void forgetBlocks(Set<String> silent, List<WatchedStage> stages) {
        int outputs = stages.stream()
                .filter(stage -> stage.toleratesCopies()
                        && blocked(stage, silent).findAny().isPresent())
                .flatMapToInt(WatchedStage::repeatableShuffles)
                .map(shuffle -> MapOutputs.discardOn(silent, shuffle))
                .sum();
        int pieces = lastSilent.containsAll(silent) ? 0 : BroadcastCopies.forgetOn(spark, silent);
        if (outputs + pieces > 0) {
            firstAttemptAfterLoss = MapOutputs.nextAttempt(spark);
            silences.noteRepeatedWork();
            LoggerFactory.getLogger(BlockedFetches.class)
                    .warn("Executors {} do not answer, so the query goes on without {} map outputs", silent, outputs);
        }
    }

    private void restart(WatchedStage stage, Set<String> silent) {
        long firstSound = stage.isPure() ? firstAttemptAfterLoss : firstAttemptAfterRemoval;
        blocked(stage, silent)
                .filter(attempt -> attempt.taskId() < firstSound && restarted.add(attempt.taskId()))
                .forEach(attempt -> stage.stage().restart(attempt, "it may be waiting for a silent executor"));
    }

    private Stream<TaskInfo> blocked(WatchedStage stage, Set<String> silent) {
        return stage.stage().attempts().stream()
                .filter(attempt -> !silent.contains(attempt.executorId()))
                .filter(attempt -> motionless.apply(attempt).compareTo(silence) >= 0);
    }
}
