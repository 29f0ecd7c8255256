package io.evenjoin.spark.report;

import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.JoinReport;
import java.util.Arrays;

/**
 * Estimates the loads of a plain hash join on the same workers. Each worker reads an equal share of the input. A hot
 * key's rows and its result all go to the worker that it hashes to. Everything else, null keys included, is assumed to
 * spread evenly.
 */
public final class PlainHashJoin {
    private PlainHashJoin() {}

    /** Each worker's load over the average. */
    public static double[] loadRatios(JoinReport report) {
        double[] loads = new double[report.workers().size()];
        double total = 2.0 * (report.counts().left() + report.counts().right())
                + report.counts().result().doubleValue();
        if (total == 0) {
            return loads;
        }
        // Under a condition, or in a semi join, only some pairs become rows.
        double pairs = report.hotKeys().stream()
                .mapToDouble(key -> key.pairs().doubleValue())
                .sum();
        double rowsPerPair = Math.min(
                1,
                (report.counts().hotInBoth()
                                + report.counts().hotInOne()
                                + report.counts().packed().pairs().doubleValue())
                        / Math.max(1, pairs));
        for (HotKey key : report.hotKeys()) {
            loads[Math.floorMod(key.hash(), loads.length)] += (double) (key.leftRows() + key.rightRows())
                    + rowsPerPair * key.pairs().doubleValue();
        }
        double evenShare = (total - Arrays.stream(loads).sum()) / loads.length;
        return Arrays.stream(loads)
                .map(load -> (load + evenShare) * loads.length / total)
                .toArray();
    }
}
