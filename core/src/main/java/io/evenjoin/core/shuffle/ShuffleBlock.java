package io.evenjoin.core.shuffle;

import java.io.Serializable;

/**
 * The counts of one shuffle block: the rows that one mapper wrote for one partition. It is the least that a task can
 * fetch, so chunks are made of whole blocks.
 */
public record ShuffleBlock(Id id, RowStats stats, BandStats bandStats) {
    public record Id(int partition, int mapper) implements Serializable {}

    public long rows() {
        return stats.rows();
    }
}
