package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Both;
import java.io.Serializable;
import java.util.List;

/** Some parcels of one round's shuffle, and what they must add up to on each side. */
public record Fetch(int round, List<Span> spans, int parcels, Both<Tally> expected) implements Serializable {
    /** The parcels that mappers {@code [fromMapper, toMapper)} put in a slot. */
    public record Span(int slot, int fromMapper, int toMapper) implements Serializable {}

    public long rows() {
        return expected.left().rows() + expected.right().rows();
    }

    public long bytes() {
        return expected.left().bytes() + expected.right().bytes();
    }
}
