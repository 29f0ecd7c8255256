package io.evenjoin.spark.failure;

import io.evenjoin.spark.shim.ExecutorState;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.spark.SparkContext;

/** Counts the executors of an application that were seen at work, and have since left with notice. */
final class Departures {
    private static final Map<SparkContext, Departures> BY_APPLICATION = new WeakHashMap<>();

    private final Set<String> seen = new HashSet<>();
    private int withNotice;

    private Departures() {}

    static synchronized int withNotice(SparkContext spark) {
        return BY_APPLICATION.computeIfAbsent(spark, any -> new Departures()).count(spark);
    }

    private int count(SparkContext spark) {
        Set<String> active = ExecutorState.activeIds(spark);
        seen.addAll(active);
        List<String> left = seen.stream()
                .filter(id -> !active.contains(id) && ExecutorState.hasGivenNotice(spark, id))
                .toList();
        left.forEach(seen::remove);
        withNotice += left.size();
        return withNotice;
    }
}
