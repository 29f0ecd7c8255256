package io.evenjoin.core.report;

import java.io.Serializable;
import java.math.BigInteger;

/** Rows that are stored in chunks, and the pairs that they stand for. */
public record PackedRowCounts(long stored, BigInteger pairs) implements Serializable {
    public static final PackedRowCounts NONE = new PackedRowCounts(0, BigInteger.ZERO);

    public PackedRowCounts plus(PackedRowCounts other) {
        return new PackedRowCounts(Math.addExact(stored, other.stored), pairs.add(other.pairs));
    }
}
