package io.evenjoin.spark.sharing;

import io.evenjoin.spark.sharing.SharedWrite.Job;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Chooses the jobs that share a join. */
public final class Groups {
    /**
     * Each task has a file open for each job, and on HDFS each file takes threads and reserves a block on three
     * machines.
     */
    private static final int MAX_JOBS = 40;

    /** The least memory with which a writer's row groups are still of a useful size. */
    private static final long WRITER_BYTES = 12 << 20;

    private static final int MAX_WRITERS = 30;

    private Groups() {}

    /** Returns the groups in the order of their first jobs. A group of one shares nothing. */
    public static List<List<Job>> of(List<Job> jobs) {
        List<List<Job>> groups = new ArrayList<>();
        for (List<Job> alike : by(jobs, job -> job.shape().tablesAndKey())) {
            groups.addAll(alike.size() == 1 ? List.of(alike) : withinLimits(alike));
        }
        groups.sort(Comparator.comparingInt(group -> jobs.indexOf(group.get(0))));
        return groups;
    }

    /** Divides a group that has failed as a whole: first into jobs with the same pairs, and then into single ones. */
    public static List<List<Job>> divided(List<Job> group) {
        List<List<Job>> parts = byRows(group);
        return parts.size() > 1 ? parts : group.stream().map(List::of).toList();
    }

    /** How many times the group's rows are encoded. */
    public static int writers(List<Job> group) {
        return by(group, job -> job.isCopied() ? job.shape().restriction() : job)
                .size();
    }

    /** Jobs that need the same pairs, or are the same semi or anti join. */
    static List<List<Job>> byRows(List<Job> jobs) {
        return by(
                jobs,
                job -> List.of(
                        job.shape().restriction(),
                        job.shape().joinType().emitsPairs()
                                ? "pairs"
                                : job.shape().joinType()));
    }

    /**
     * Splits jobs into groups within the limits on jobs and writers. Those with the same rows stay together, since they
     * gain most from sharing.
     */
    private static List<List<Job>> withinLimits(List<Job> jobs) {
        long maxWriters = Math.min(MAX_WRITERS, jobs.get(0).join().tuning().sinkMemoryBytes() / WRITER_BYTES);
        List<List<Job>> groups = new ArrayList<>(List.of(new ArrayList<>()));
        for (Job job : byRows(jobs).stream().flatMap(List::stream).toList()) {
            List<Job> last = groups.get(groups.size() - 1);
            last.add(job);
            if (last.size() > MAX_JOBS || writers(last) > Math.max(1, maxWriters)) {
                groups.add(new ArrayList<>(List.of(last.remove(last.size() - 1))));
            }
        }
        groups.forEach(group -> group.sort(Comparator.comparingInt(jobs::indexOf)));
        return groups;
    }

    private static List<List<Job>> by(List<Job> jobs, Function<Job, Object> key) {
        return List.copyOf(jobs.stream()
                .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()))
                .values());
    }
}
