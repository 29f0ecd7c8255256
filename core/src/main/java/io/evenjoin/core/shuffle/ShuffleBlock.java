package io.evenjoin.core.shuffle;

import java.io.Serializable;

/** All the rows that one mapper put in one slot: the least that a task can fetch. A chunk is made of parcels. */
public record ShuffleBlock(Id id, RowStats stats, BandStats bandStats) {
    public record Id(int partition, int mapper) implements Serializable {}

    public long rows() {
        return stats.rows();
    }
}
