package io.evenjoin.spark.execution.profile;

import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.stage.MappedRdd;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.spark.rdd.RDD;

/**
 * Puts the splits of a sample into about one task for each core. The task samples each split as a task of its own would,
 * and adds their profiles up. So the sample is the same, but the driver schedules and merges only so many results.
 *
 * <pre>
 *   splits, by host    a a a a a a | b b b b b b
 *   tasks              0 1 0 1 0 1 | 2 3 2 3 2 3
 * </pre>
 */
record SampleGroups(List<TaskCost> splits, List<List<Integer>> groups) {
    /** A task holds each split's buffers until it ends. */
    private static final int MAX_SPLITS = 16;

    /** @param rows those of each of the group's splits */
    record Sum(Profile profile, List<Long> rows) implements Serializable {}

    static SampleGroups of(List<TaskCost> splits, int cores) {
        Map<List<String>, List<Integer>> byHost = new LinkedHashMap<>();
        for (int split = 0; split < splits.size(); split++) {
            List<String> host = splits.get(split).locations().stream().limit(1).toList();
            byHost.computeIfAbsent(host, any -> new ArrayList<>()).add(split);
        }
        List<List<Integer>> groups = new ArrayList<>();
        for (List<Integer> own : byHost.values()) {
            long even = Math.round((double) own.size() * cores / splits.size());
            int count = (int) Math.min(own.size(), Math.max(even, 1 + (own.size() - 1) / MAX_SPLITS));
            for (int group = 0; group < count; group++) {
                groups.add(IntStream.iterate(group, place -> place < own.size(), place -> place + count)
                        .mapToObj(own::get)
                        .toList());
            }
        }
        return new SampleGroups(splits, groups);
    }

    int count() {
        return groups.size();
    }

    List<TaskCost> costs() {
        return groups.stream()
                .map(group -> new TaskCost(
                        group.stream()
                                .mapToLong(split -> splits.get(split).rows())
                                .sum(),
                        0,
                        splits.get(group.get(0)).locations()))
                .toList();
    }

    /**
     * @param knownRows for each split, the rows that its sample stands for, or a negative number if it has them all
     * @param mostKeys of one sum
     */
    RDD<Sum> sums(RDD<Profile> bySplit, long[] knownRows, int mostKeys) {
        long[][] byGroup = groups.stream()
                .map(group ->
                        group.stream().mapToLong(split -> knownRows[split]).toArray())
                .toArray(long[][]::new);
        return new MappedRdd<>(
                new GroupedRdd<>(bySplit, groups),
                (profiles, task) -> List.of(sum(profiles, byGroup[task.partitionId()], mostKeys))
                        .iterator());
    }

    /** @param sums of every group. One that was left out could hide all the rows of a hot key. */
    FileProfile total(Map<Integer, Sum> sums) {
        List<Profile> parts = new ArrayList<>();
        long[] rows = new long[splits.size()];
        for (int group = 0; group < groups.size(); group++) {
            List<Integer> own = groups.get(group);
            Sum sum = sums.get(group);
            parts.add(sum.profile());
            IntStream.range(0, own.size())
                    .forEach(place -> rows[own.get(place)] = sum.rows().get(place));
        }
        return new FileProfile(Profile.merge(parts), LongStream.of(rows).boxed().toList());
    }

    private static Sum sum(Iterator<Profile> samples, long[] knownRows, int mostKeys) {
        List<Profile> parts = LongStream.of(knownRows)
                .mapToObj(rows -> rows < 0 ? samples.next() : samples.next().scaledTo(rows))
                .toList();
        FileProfile sum = FileProfile.sum(parts);
        return new Sum(sum.profile().withHeaviest(mostKeys), sum.rowsByTask());
    }
}
