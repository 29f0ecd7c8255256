package io.evenjoin.core.shuffle;

import io.evenjoin.core.shuffle.Fetch.Span;
import java.io.Serializable;
import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;

/** One span for each of {@code mappers[from .. to)}. The fetches of all partitions share that array. */
final class SingleBlockSpans extends AbstractList<Span> implements RandomAccess, Serializable {
    private static final long serialVersionUID = 1;

    private final int partition;
    private final int[] mappers;
    private final int from;
    private final int to;

    SingleBlockSpans(int partition, int[] mappers, int from, int to) {
        this.partition = partition;
        this.mappers = mappers;
        this.from = from;
        this.to = to;
    }

    @Override
    public Span get(int index) {
        int mapper = mappers[from + Objects.checkIndex(index, size())];
        return new Span(partition, mapper, mapper + 1);
    }

    @Override
    public int size() {
        return to - from;
    }
}
