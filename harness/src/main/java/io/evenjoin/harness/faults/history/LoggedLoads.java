package io.evenjoin.harness.faults.history;

import java.util.Map;

/**
 * Each host's load according to Spark's event log.
 *
 * @param rows of every host that had an executor, even if it did nothing
 * @param bytes as they were read from files, fetched and written, and so after compression
 * @param broadcast whether a task both scanned input and wrote results, as only those of a broadcast join do
 * @param standstillMillis the longest time in which tasks of the join were declined and none ran
 */
public record LoggedLoads(Map<String, Long> rows, Map<String, Long> bytes, boolean broadcast, long standstillMillis) {
    public static final LoggedLoads NONE = new LoggedLoads(Map.of(), Map.of(), false, 0);
}
