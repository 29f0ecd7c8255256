package io.evenjoin.core.report;

import java.io.Serializable;
import java.math.BigInteger;

/** Rows that are stored in chunks, and the pairs that they stand for. */
public record PackedRows(long stored, BigInteger pairs) implements Serializable {
    public static final PackedRows NONE = new PackedRows(0, BigInteger.ZERO);

    public PackedRows plus(PackedRows other) {
        return new PackedRows(Math.addExact(stored, other.stored), pairs.add(other.pairs));
    }
}
