package io.evenjoin.core.report;

import java.util.List;

/**
 * What a join did, from measured counts in the attempts that won.
 *
 * @param workers every worker that did counted work or was up for the whole job
 * @param hotKeys heaviest first
 */
public record JoinReport(
        RowCounts counts,
        List<WorkerLoad> workers,
        List<HotKey> hotKeys,
        List<StageSpan> stages,
        int rounds,
        long spilledBytes,
        long shuffledBytes) {

    /** The busiest worker's load over the average. The average is over the workers that were up for the whole job. */
    public double loadRatio() {
        double average = workers.stream()
                .filter(WorkerLoad::upThroughout)
                .mapToLong(WorkerLoad::load)
                .average()
                .orElse(0);
        long most = workers.stream().mapToLong(WorkerLoad::load).max().orElse(0);
        return average == 0 ? 1 : most / average;
    }

    public long keysOn(KeyPath path) {
        return hotKeys.stream().filter(key -> key.path() == path).count();
    }
}
