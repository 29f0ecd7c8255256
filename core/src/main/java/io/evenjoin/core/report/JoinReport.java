package io.evenjoin.core.report;

import java.util.List;

/**
 * What a join did, from measured counts in the attempts that won.
 *
 * @param workers every worker that the job had at some time
 * @param hotKeys heaviest first
 * @param sentRatio the bytes sent, over those that a plain hash shuffle would send
 */
public record JoinReport(
        RowCounts counts,
        List<WorkerLoad> workers,
        List<HotKey> hotKeys,
        List<StageSpan> stages,
        int rounds,
        long spilledBytes,
        long shuffledBytes,
        double sentRatio) {

    /**
     * The busiest worker's load over the average of the workers that were up for the whole job. If those are no majority,
     * the average is of all: a lone survivor would else be its own average.
     */
    public double loadRatio() {
        List<WorkerLoad> steady =
                workers.stream().filter(WorkerLoad::upThroughout).toList();
        double average = (2 * steady.size() > workers.size() ? steady : workers)
                .stream().mapToLong(WorkerLoad::load).average().orElse(0);
        long most = workers.stream().mapToLong(WorkerLoad::load).max().orElse(0);
        return average == 0 ? 1 : most / average;
    }

    public long keysOn(KeyPath path) {
        return hotKeys.stream().filter(key -> key.path() == path).count();
    }
}
