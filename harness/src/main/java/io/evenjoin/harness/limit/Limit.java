package io.evenjoin.harness.limit;

import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/**
 * The larger of two times: that of the bare bytes on the median machine, and that of their CPU plus the least computing,
 * on its cores.
 *
 * @param leastCoreSeconds the least computing of the whole job
 */
record Limit(Work work, List<BareBytes.Time> machines, double leastCoreSeconds) {
    double seconds() {
        return Math.max(median(BareBytes.Time::seconds), byCpu());
    }

    String text() {
        return String.format(
                Locale.ROOT,
                "**The limit is %.1f s.** Each of %d machines shuffled %.2f GB, and wrote %.2f GB to %d disks, by bare TCP and files."
                        + " That took %.1f s on the median machine, and %.1f s on the last. Its %.1f CPU seconds and the least"
                        + " computing, %.1f, take %.1f s of a machine's cores.%n",
                seconds(),
                machines.size(),
                (double) work.shuffleBytes() / 1e9,
                (double) work.resultBytes() / 1e9,
                Math.min(machines.size(), work.copies()),
                median(BareBytes.Time::seconds),
                machines.stream().mapToDouble(BareBytes.Time::seconds).max().orElseThrow(),
                median(BareBytes.Time::cpuSeconds),
                leastCoreSeconds / machines.size(),
                byCpu());
    }

    private double byCpu() {
        return (median(BareBytes.Time::cpuSeconds) + leastCoreSeconds / machines.size())
                / median(BareBytes.Time::cores);
    }

    private double median(ToDoubleFunction<BareBytes.Time> value) {
        return machines.stream().mapToDouble(value).sorted().toArray()[machines.size() / 2];
    }
}
