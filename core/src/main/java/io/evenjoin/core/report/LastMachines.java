package io.evenjoin.core.report;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Why the last tenth of the machines finished a stage later than those in the middle.
 *
 * @param hosts a few of them, the last one first
 * @param activity what they spent most of their further time on
 * @param bytesRatio the bytes that one of them moved, over those of one in the middle
 * @param timeRatio the same for their time in that activity
 * @param afterFailures whether attempts failed in this stage
 */
public record LastMachines(
        List<String> hosts,
        int count,
        long lateMillis,
        Activity activity,
        double bytesRatio,
        double timeRatio,
        boolean afterFailures) {
    private static final int MAX_HOSTS = 3;

    /** Machines are not late by less than this part of the stage, or by less than this time. */
    private static final double MIN_DELAY = 0.03;

    private static final double MIN_DELAY_MILLIS = 250;

    /** @param inOrder by the time at which they finished */
    static Optional<LastMachines> of(List<MachineWork> inOrder, double coresEach, int failures) {
        int size = inOrder.size();
        int count = Math.max(1, size / 10);
        int middle = (size - count) / 2;
        if (size < 2) {
            return Optional.empty();
        }
        Average last = Average.of(inOrder.subList(size - count, size), coresEach);
        Average usual = Average.of(inOrder.subList(middle, middle + count), coresEach);
        if (last.doneMillis - usual.doneMillis <= Math.max(MIN_DELAY_MILLIS, MIN_DELAY * last.doneMillis)) {
            return Optional.empty();
        }
        Activity cause = Activity.COMPUTING;
        for (Activity activity : Activity.values()) {
            cause = last.over(usual, activity) > last.over(usual, cause) ? activity : cause;
        }
        List<String> hosts = new ArrayList<>();
        for (int i = 1; i <= Math.min(count, MAX_HOSTS); i++) {
            hosts.add(inOrder.get(size - i).host());
        }
        return Optional.of(new LastMachines(
                List.copyOf(hosts),
                count,
                Math.round(last.doneMillis - usual.doneMillis),
                cause,
                Math.max(1, last.bytes) / Math.max(1, usual.bytes),
                Math.max(1, last.millis.get(cause)) / Math.max(1, usual.millis.get(cause)),
                failures > 0));
    }

    public String sentence() {
        String others = count > hosts.size() ? " and " + (count - hosts.size()) + " more" : "";
        return "%s%s finished %s after the median: %s."
                .formatted(String.join(", ", hosts), others, Units.seconds(Duration.ofMillis(lateMillis)), reason());
    }

    private String reason() {
        String bytes = Units.ratio(bytesRatio) + " times the bytes";
        if (activity == Activity.NO_TASK) {
            return afterFailures
                    ? "a fault, since attempts failed and their work was done again"
                    : "a late or a long last task, beside which the other cores had no work";
        }
        // The bytes explain the time if they account for at least half of its growth.
        if (bytesRatio - 1 >= (timeRatio - 1) / 2) {
            return "more work, with " + bytes;
        }
        String kind = switch (activity) {
            case COMPUTING -> "a slower machine or costlier rows";
            case COLLECTOR, PROCESSOR, LOCAL_DISK -> "a slower or busier machine";
            case SHUFFLE, INPUT, RESULT, NAME_NODE, DRIVER, OTHER, NO_TASK -> "waiting for others";
        };
        String time = timeRatio >= 100 ? "over 100" : Units.ratio(timeRatio);
        return "%s, with %s times as long %s, for %s".formatted(kind, time, activity.phrase(), bytes);
    }

    /** One machine of some, on average. Its cores had no task whenever they ran none before it finished. */
    private record Average(double doneMillis, double bytes, Map<Activity, Double> millis) {
        static Average of(List<MachineWork> machines, double cores) {
            TaskTimes sum = new TaskTimes();
            machines.forEach(machine -> sum.add(machine.times()));
            double done = machines.stream()
                    .mapToDouble(MachineWork::doneMillis)
                    .average()
                    .orElseThrow();
            Map<Activity, Double> millis = new EnumMap<>(sum.millis());
            millis.replaceAll((activity, time) -> time / machines.size());
            millis.put(Activity.NO_TASK, 0.0);
            double working =
                    millis.values().stream().mapToDouble(Double::doubleValue).sum();
            millis.put(Activity.NO_TASK, Math.max(0, cores * done - working));
            return new Average(done, (double) sum.traffic().total() / machines.size(), millis);
        }

        double over(Average other, Activity activity) {
            return millis.get(activity) - other.millis.get(activity);
        }
    }
}
