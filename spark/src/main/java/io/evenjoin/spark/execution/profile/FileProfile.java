package io.evenjoin.spark.execution.profile;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.profile.KeySampler;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.execution.side.Measurement;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageRunner;
import io.evenjoin.spark.stage.TaskResults;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;

/**
 * The sum of the scan tasks' own profiles. The driver adds them up if it has room for all their keys, or for
 * those of {@link SampleGroups}. Otherwise they are divided by hash and added up on the executors, in a further stage, and the driver
 * gets the heaviest keys.
 */
record FileProfile(Profile profile, List<Long> rowsByTask) implements Serializable {
    private static final String STAGE = "profile";

    /** A key takes about 35 bytes in a task's result, and several times that on the driver's heap. */
    private static final int RESULT_BYTES_PER_KEY = 512;

    /** Bounds what one task merges: half a million keys, on average. */
    private static final int TASKS_PER_MERGE = 512;

    private record Sample<T>(RDD<T> tasks, List<TaskCost> costs) {}

    private record Part(int task, Profile profile) implements Serializable {}

    /** The most keys that the tasks of a profile may return to the driver in all: two million by default. */
    static int mostKeys(SparkContext spark) {
        return (int) (TaskResults.limitBytes(spark) / RESULT_BYTES_PER_KEY);
    }

    /**
     * @param beside other tasks, which share the profile's stage if that returns its results to the driver
     * @param cores for which the tasks may be put into {@link SampleGroups}, if they may
     */
    static FileProfile of(
            StageRunner runner, InputScan scan, RDD<Profile> tasks, List<Measurement<?>> beside, OptionalInt cores) {
        int mostKeys = mostKeys(tasks.context());
        int mostTasks = mostKeys / KeySampler.MAX_KEYS;
        if (tasks.getNumPartitions() <= mostTasks) {
            Sample<Profile> sample = new Sample<>(tasks, scan.costs());
            return onTheDriver(
                    scan, beside.isEmpty() ? collectMost(runner, scan, sample) : collectAll(runner, sample, beside));
        }
        SampleGroups groups = cores.isPresent() ? SampleGroups.of(scan.costs(), cores.getAsInt()) : null;
        if (groups != null && groups.count() <= mostTasks) {
            Sample<SampleGroups.Sum> sample =
                    new Sample<>(groups.sums(tasks, knownRows(scan), mostKeys / groups.count()), groups.costs());
            return groups.total(collectAll(runner, sample, beside));
        }
        Measurement.run(runner, Measurement.STAGE, beside);
        return onTheExecutors(runner, scan, tasks);
    }

    /** For each task, the rows that its sample stands for, or -1 if the sample has them all. */
    private static long[] knownRows(InputScan scan) {
        return IntStream.range(0, scan.partitions().getNumPartitions())
                .mapToLong(task -> scan.sampledRows(task).orElse(-1L))
                .toArray();
    }

    private static <T> Map<Integer, T> collectAll(StageRunner runner, Sample<T> sample, List<Measurement<?>> beside) {
        Map<Integer, T> sampled = new HashMap<>();
        // The others go first. They are less even, and the longest would otherwise end the stage alone.
        List<Measurement<?>> all = new ArrayList<>(beside);
        all.add(new Measurement<>(
                sample.tasks, sample.costs, parts -> parts.forEach(part -> sampled.put(sampled.size(), part))));
        Measurement.run(runner, STAGE, all);
        return sampled;
    }

    private static <T> Map<Integer, T> collectMost(StageRunner runner, InputScan scan, Sample<T> sample) {
        int count = sample.costs.size();
        // If the footers give every task's rows, do not wait long for the slowest tenth of the tasks.
        boolean known = LongStream.of(knownRows(scan)).allMatch(rows -> rows >= 0);
        int dispensable = known && !sample.tasks.context().isLocal() ? count / 10 : 0;
        return runner.collectAtLeast(count - dispensable, STAGE, sample.tasks, sample.costs);
    }

    private static FileProfile onTheDriver(InputScan scan, Map<Integer, Profile> sampled) {
        List<Profile> parts = new ArrayList<>();
        for (int task = 0; task < scan.partitions().getNumPartitions(); task++) {
            Profile part =
                    sampled.getOrDefault(task, Profile.ofUnseen(task < scan.leftTasks() ? Side.LEFT : Side.RIGHT));
            parts.add(scan.sampledRows(task).map(part::scaledTo).orElse(part));
        }
        return sum(parts);
    }

    private static FileProfile onTheExecutors(StageRunner runner, InputScan scan, RDD<Profile> tasks) {
        int merges = tasks.getNumPartitions() / TASKS_PER_MERGE + 2;
        int keysPerMerge = mostKeys(tasks.context()) / merges;
        long[] knownRows = knownRows(scan);
        RDD<List<Part>> parts = new MappedRdd<>(tasks, (profiles, context) -> {
            int task = context.partitionId();
            return Iterators.map(
                    profiles,
                    own -> (knownRows[task] < 0 ? own : own.scaledTo(knownRows[task]))
                            .split(merges).stream()
                                    .map(part -> new Part(task, part))
                                    .toList());
        });
        List<FileProfile> merged =
                MergeShuffle.run(runner, STAGE, parts, scan.costs(), merges, all -> merge(all, keysPerMerge));
        return new FileProfile(
                Profile.merge(merged.stream().map(FileProfile::profile).toList()),
                merged.get(0).rowsByTask());
    }

    /** Only the first merge has any rows to list. */
    private static FileProfile merge(Iterator<Part> parts, int mostKeys) {
        List<Part> sorted = new ArrayList<>();
        parts.forEachRemaining(sorted::add);
        sorted.sort(Comparator.comparingInt(Part::task));
        FileProfile sum = sum(sorted.stream().map(Part::profile).toList());
        return new FileProfile(
                sum.profile.withHeaviest(mostKeys), TaskContext.getPartitionId() == 0 ? sum.rowsByTask : List.of());
    }

    static FileProfile sum(List<Profile> byTask) {
        return new FileProfile(
                Profile.merge(byTask),
                byTask.stream()
                        .map(part -> part.rows().left() + part.rows().right())
                        .toList());
    }
}
