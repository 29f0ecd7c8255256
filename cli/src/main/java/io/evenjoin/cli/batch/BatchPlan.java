package io.evenjoin.cli.batch;

import io.evenjoin.cli.console.JsonSummary;
import io.evenjoin.spark.sharing.Groups;
import io.evenjoin.spark.sharing.SharedWrite;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Which jobs of a batch run as one join, in the order of their first lines. */
final class BatchPlan {
    // Rough fractions of the time that a single join takes. A group reads once, but WIDER times as many bytes.
    private static final double READING = 0.5;
    private static final double ENCODING = 0.35;
    private static final double STORING = 0.15;
    private static final double WIDER = 1.5;

    private BatchPlan() {}

    /** Some jobs that run as one join, or a single job. */
    record Group(List<BatchJob> jobs) {
        boolean shares() {
            return jobs.size() > 1;
        }

        List<SharedWrite.Job> writes() {
            return jobs.stream().map(job -> job.sharing().orElseThrow()).toList();
        }

        /** The expected time, as a multiple of one job's by itself. */
        double cost() {
            return shares() ? WIDER * READING + Groups.writers(writes()) * ENCODING + jobs.size() * STORING : 1;
        }

        /**
         * Regroups those of its jobs that must run again. Each new group is smaller than this one, so the retries end.
         */
        List<Group> forLeftOver(List<BatchJob> rest) {
            return regroup(rest, rest.size() < jobs.size() ? Groups::of : Groups::divided);
        }

        String describe() {
            BatchJob first = jobs.get(0);
            if (!shares()) {
                return "Line %d runs by itself: %s.".formatted(first.line(), first.whyAlone());
            }
            return "Lines %s share one join of %s. They encode their rows %d times, and should take as long as %.1f of the %d would apart."
                    .formatted(
                            jobs.stream().map(job -> String.valueOf(job.line())).collect(Collectors.joining(", ")),
                            writes().get(0).shape(),
                            Groups.writers(writes()),
                            cost(),
                            jobs.size());
        }

        JsonSummary json() {
            return new JsonSummary()
                    .with("lines", jobs.stream().map(BatchJob::line).toList())
                    .with("encodings", shares() ? Groups.writers(writes()) : 1)
                    .withRounded("expected_speedup", jobs.size() / cost());
        }
    }

    static List<Group> of(List<BatchJob> jobs) {
        List<Group> groups = new ArrayList<>(
                regroup(jobs.stream().filter(job -> job.sharing().isPresent()).toList(), Groups::of));
        jobs.stream().filter(job -> job.sharing().isEmpty()).forEach(job -> groups.add(new Group(List.of(job))));
        groups.sort(Comparator.comparingInt(group -> group.jobs().get(0).line()));
        return groups;
    }

    /**
     * The time of all jobs without sharing, divided by their time in these groups. A job's time is assumed to be
     * proportional to its input.
     */
    static double expectedSpeedup(List<Group> groups) {
        double apart = 0;
        double together = 0;
        for (Group group : groups) {
            BatchJob first = group.jobs().get(0);
            double bytes = first.wasCommitted() ? 0 : (double) first.inputBytes();
            apart += bytes * group.jobs().size();
            together += bytes * group.cost();
        }
        return together == 0 ? 1 : apart / together;
    }

    private static List<Group> regroup(
            List<BatchJob> jobs, Function<List<SharedWrite.Job>, List<List<SharedWrite.Job>>> grouping) {
        Map<SharedWrite.Job, BatchJob> byWrite = new LinkedHashMap<>();
        jobs.forEach(job -> byWrite.put(job.sharing().orElseThrow(), job));
        return grouping.apply(List.copyOf(byWrite.keySet())).stream()
                .map(writes -> new Group(writes.stream().map(byWrite::get).toList()))
                .toList();
    }
}
