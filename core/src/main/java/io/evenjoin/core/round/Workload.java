package io.evenjoin.core.round;

import io.evenjoin.core.plan.Limits;
import io.evenjoin.core.spec.JoinSpec;
import java.util.HashMap;
import java.util.Map;

/** The job's size as far as it is known. It grows as heavy keys are found, and the limits of a task grow with it. */
final class Workload {
    private final JoinSpec spec;
    private final int buckets;
    private final long inputRows;
    private final Map<Long, Double> pairsByKey = new HashMap<>();

    Workload(JoinSpec spec, int buckets, long inputRows) {
        this.spec = spec;
        this.buckets = buckets;
        this.inputRows = inputRows;
    }

    /** A later count of the same key replaces the earlier one, which may have been an estimate. */
    void learn(long hash, double pairs) {
        pairsByKey.put(hash, pairs);
    }

    Limits limits() {
        double pairs =
                pairsByKey.values().stream().mapToDouble(Double::doubleValue).sum();
        return Limits.of(spec.tuning(), buckets, inputRows, pairs);
    }
}
