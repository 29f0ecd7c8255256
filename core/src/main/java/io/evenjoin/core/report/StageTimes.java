package io.evenjoin.core.report;

import java.time.Instant;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Where one stage's time went, by the machines that worked in it. Its size does not depend on their number.
 *
 * <pre>
 *   machine 1    ==========
 *   machine 2    =============
 *   ...          ================
 *   the last     ======================
 *                |            |  |     |
 *             startedAt    half  ninety
 *                |&lt;- coreMillis -&gt;| tail
 * </pre>
 *
 * @param halfMillis when half of the machines had finished, since the stage began
 * @param ninetyMillis the same for 90% of them
 * @param coreMillis up to that 90%, summed over all the job's cores
 * @param processors summed over the attempts, so only its shares have a meaning
 * @param whyLast empty with one machine, or if the last ones were hardly late
 */
public record StageTimes(
        Instant startedAt,
        int machines,
        long halfMillis,
        long ninetyMillis,
        Map<Activity, Long> coreMillis,
        ProcessorTime processors,
        Traffic traffic,
        Optional<LastMachines> whyLast) {

    /** Is empty if no machine did any work. */
    public static Optional<StageTimes> of(Instant startedAt, List<MachineWork> work, int cores, int failures) {
        if (work.isEmpty()) {
            return Optional.empty();
        }
        List<MachineWork> inOrder = work.stream()
                .sorted(Comparator.comparingLong(MachineWork::doneMillis))
                .toList();
        long ninety = inOrder.get((9 * work.size() - 1) / 10).doneMillis();
        TaskTimes all = new TaskTimes();
        Map<Activity, Long> millis = new EnumMap<>(Activity.class);
        for (MachineWork machine : inOrder) {
            all.add(machine.times());
            // At most a tenth of the machines go on after that, and they are taken to have done the same throughout.
            double early = machine.doneMillis() > ninety ? (double) ninety / (double) machine.doneMillis() : 1;
            machine.times()
                    .millis()
                    .forEach((activity, time) -> millis.merge(activity, Math.round(early * time), Long::sum));
        }
        long inTasks = millis.values().stream().mapToLong(Long::longValue).sum();
        millis.merge(Activity.NO_TASK, Math.max(0, cores * ninety - inTasks), Long::sum);
        millis.values().removeIf(time -> time == 0);
        return Optional.of(new StageTimes(
                startedAt,
                work.size(),
                inOrder.get((work.size() - 1) / 2).doneMillis(),
                ninety,
                millis,
                all.processors(),
                all.traffic(),
                LastMachines.of(inOrder, (double) cores / work.size(), failures)));
    }

    /** Its part of the cores' time up to the 90%, from 0 to 1. */
    public double share(Activity activity) {
        long total = coreMillis.values().stream().mapToLong(Long::longValue).sum();
        return (double) coreMillis.getOrDefault(activity, 0L) / (double) Math.max(1, total);
    }

    public double share(Activity.Group group) {
        return coreMillis.keySet().stream()
                .filter(activity -> activity.group() == group)
                .mapToDouble(this::share)
                .sum();
    }

    /** The activities but computing that took at least a hundredth of the time, the longest first. */
    public List<Activity> waits() {
        return coreMillis.keySet().stream()
                .filter(activity -> activity != Activity.COMPUTING && share(activity) >= 0.01)
                .sorted(Comparator.<Activity>comparingDouble(this::share).reversed())
                .toList();
    }
}
