package io.evenjoin.spark.execution.wave;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.key.KeyRanges;
import io.evenjoin.core.placement.Worker;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.progress.Waves;
import io.evenjoin.core.report.DiskForecast;
import io.evenjoin.core.round.TwoPassRouting;
import io.evenjoin.core.shuffle.Wave;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.execution.profile.ProfiledInputs;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shim.LocalDisks;
import io.evenjoin.spark.shim.MapStage;
import io.evenjoin.spark.stage.ListRdd;
import io.evenjoin.spark.stage.LiveWorkers;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageRunner;
import java.io.Serializable;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.internal.SQLConf;

/**
 * Decides on the {@link Waves} of a write. Each step is taken only if the one before leaves a doubt.
 *
 * <pre>
 *   a rough size, from the profile --> "disks": the workers' free space --> "sizes": a RoutedSample --> Waves
 * </pre>
 */
public record WavePlanner(
        SparkContext spark,
        SQLConf conf,
        StageRunner runner,
        LiveWorkers workers,
        int plannedWorkers,
        ProfiledInputs inputs) {
    /** Spark's own files take more than a shuffle of this size, so nobody is asked about it. */
    private static final double SMALL_BYTES = 64 << 20;

    /** The rough size knows nothing of long values in a filtered table, and may be this many times too low. */
    private static final int ROUGH_ERROR = 4;

    private record Disk(String worker, double freeBytes) implements Serializable {}

    /** Empty for auto. */
    static Optional<Integer> given(SQLConf conf) {
        if (Setting.WAVES.text(conf).equalsIgnoreCase("auto")) {
            return Optional.empty();
        }
        long count = Setting.WAVES.number(conf);
        if (count < 1 || count > Waves.MAX_WAVES) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    Setting.WAVES.key() + " is " + count + ".",
                    "Give it auto, or a value from 1 to " + Waves.MAX_WAVES + ".");
        }
        return Optional.of((int) count);
    }

    /**
     * Also has the join's shuffles compressed, if that spares a wave.
     *
     * @param routed the profile of the rows that are to be routed
     */
    public List<Wave> plan(Planner planner, Profile routed, boolean keysFirst, KeyRanges keys) {
        Optional<Integer> count = fixedCount(planner.spec());
        if (count.isPresent()) {
            return Waves.exactly(count.get(), keys);
        }
        double roughBytes = routed.rows().left() * planner.rowBytes().left()
                + routed.rows().right() * planner.rowBytes().right();
        if (roughBytes < SMALL_BYTES && Setting.LOCAL_DISK_BYTES.number(conf) <= 0) {
            return List.of(Wave.of(keys));
        }
        List<Double> free = freeBytes();
        if (ROUGH_ERROR * roughBytes < Collections.min(free) * workerCount()) {
            return List.of(Wave.of(keys));
        }
        Measured measured = measured(planner, routed, keysFirst, keys, free);
        Waves.Plan plan = measured.plan();
        runner.saveDisk(measured.savesDisk());
        if (plan.forecast().refusal().isPresent()) {
            throw new EvenJoinException(
                    ErrorCode.SHUFFLE_TOO_LARGE,
                    plan.forecast().refusal().get(),
                    "Add workers, give spark.local.dir more space, or select fewer columns. To try it anyway, set "
                            + Setting.WAVES.key() + " to a number.");
        }
        return plan.waves();
    }

    public DiskForecast forecast(Planner planner, Profile routed, boolean keysFirst) {
        DiskForecast auto = measured(planner, routed, keysFirst, KeyRanges.ALL, freeBytes())
                .plan()
                .forecast();
        double free = MapStage.keepsShuffleOnWorkers(spark) ? auto.freeBytes() : Double.POSITIVE_INFINITY;
        return fixedCount(planner.spec())
                .map(count -> new DiskForecast(auto.shuffleBytes(), free, count, Optional.empty()))
                .orElse(auto);
    }

    /**
     * The order of a join's rows must not depend on the free space if it is fixed. Packed products and the matches of
     * narrower joins are known by numbers that each wave would use again.
     */
    private Optional<Integer> fixedCount(JoinSpec spec) {
        Optional<Integer> count = given(conf);
        if (spec.isLazy() || spec.packing().exists() || spec.narrowerJoins() > 0) {
            return Optional.of(1);
        }
        return MapStage.keepsShuffleOnWorkers(spark) ? count : count.or(() -> Optional.of(1));
    }

    private record Measured(Waves.Plan plan, boolean savesDisk) {}

    /** Compressing costs less than scanning the tables once more. */
    private Measured measured(Planner planner, Profile routed, boolean keysFirst, KeyRanges keys, List<Double> free) {
        Both<RoutedSample> samples = RoutedSample.take(runner, conf, inputs.withDictionaries(), inputs.scanWithIds());
        int copies = TwoPassRouting.passes(planner, routed);
        // Under keys first, neither null keys nor a frequent key that one side lacks may be routed at all.
        List<KeyCount> certain = routed.keys().stream()
                .filter(key -> !keysFirst || (key.leftRows() > 0 && key.rightRows() > 0))
                .toList();
        Function<Boolean, Waves.Plan> planned = savesDisk -> new Waves(
                        planner.spec(),
                        new Profile(routed.rows(), routed.unseenRows(), certain),
                        samples.map(sample -> sample.average(savesDisk))
                                .map(rows -> new Waves.Rows(copies * rows.bytes(), keysFirst ? 0 : rows.nullShare())),
                        keys)
                .fitting(free, workerCount());
        Waves.Plan usual = planned.apply(false);
        Waves.Plan compressed = planned.apply(true);
        boolean savesDisk = compressed.waves().size() < usual.waves().size()
                || usual.forecast().refusal().isPresent();
        return new Measured(savesDisk ? compressed : usual, savesDisk);
    }

    private int workerCount() {
        return Math.max(1, Math.max(plannedWorkers, workers.now().size()));
    }

    /** Returns the room of each worker that has answered. The executors of one host are taken to share its disks. */
    private List<Double> freeBytes() {
        long allowed = Setting.LOCAL_DISK_BYTES.number(conf);
        double most = allowed > 0 ? (double) allowed : Double.POSITIVE_INFINITY;
        if (spark.isLocal()) {
            return List.of(Math.min(most, LocalDisks.freeBytes()));
        }
        int tasks = Math.max(1, ExecutorState.cores(spark));
        MappedRdd<Integer, Disk> disks = new MappedRdd<>(
                new ListRdd<>(spark, List.of(), Collections.nCopies(tasks, List.<Integer>of())),
                (nothing, context) -> List.of(new Disk(ExecutorState.self().name(), LocalDisks.freeBytes()))
                        .iterator());
        Map<String, Double> byWorker = runner
                .collectAtLeast(
                        (tasks + 1) / 2, "disks", disks, Collections.nCopies(tasks, new TaskCost(1, 0, List.of())))
                .values()
                .stream()
                .collect(toMap(Disk::worker, Disk::freeBytes, Math::min));
        Map<String, Long> executors = workers.now().stream().collect(groupingBy(Worker::host, counting()));
        return byWorker.entrySet().stream()
                .map(disk -> Math.min(most, disk.getValue() / executors.getOrDefault(Worker.hostOf(disk.getKey()), 1L)))
                .toList();
    }
}
