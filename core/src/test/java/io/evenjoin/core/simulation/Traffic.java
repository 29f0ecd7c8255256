package io.evenjoin.core.simulation;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the shuffle blocks that cross the network. Each costs its sender and its receiver about a millisecond. */
final class Traffic {
    private final Map<String, Integer> fetched = new HashMap<>();
    private final Map<String, Integer> served = new HashMap<>();
    private int tasks;
    private int mostInTask;
    private int mostSpans;

    /** @param locations the location of each of the task's blocks */
    void add(String worker, int spans, List<String> locations) {
        List<String> others =
                locations.stream().filter(each -> !each.equals(worker)).toList();
        others.forEach(location -> served.merge(location, 1, Integer::sum));
        fetched.merge(worker, others.size(), Integer::sum);
        tasks++;
        mostInTask = Math.max(mostInTask, others.size());
        mostSpans = Math.max(mostSpans, others.isEmpty() ? 0 : spans);
    }

    /** Returns the most blocks that any one worker fetched or served. */
    int busiest() {
        return Math.max(Collections.max(fetched.values()), Collections.max(served.values()));
    }

    @Override
    public String toString() {
        return "%d tasks; blocks a worker %.0f, most fetched %d, most served %d, most in a task %d in up to %d spans"
                .formatted(
                        tasks,
                        fetched.values().stream()
                                .mapToInt(each -> each)
                                .average()
                                .orElse(0),
                        Collections.max(fetched.values()),
                        Collections.max(served.values()),
                        mostInTask,
                        mostSpans);
    }
}
