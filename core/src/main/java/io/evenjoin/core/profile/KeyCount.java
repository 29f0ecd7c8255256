package io.evenjoin.core.profile;

import io.evenjoin.core.batch.Side;
import java.io.Serializable;

/** How many rows a key has on each side. The key is identified by its routing hash. */
public record KeyCount(long hash, long leftRows, long rightRows) implements Serializable {
    public static KeyCount of(long hash, Side side, long rows) {
        return new KeyCount(hash, side.of(rows, 0L), side.of(0L, rows));
    }

    public long rows(Side side) {
        return side == Side.LEFT ? leftRows : rightRows;
    }

    public KeyCount plus(KeyCount other) {
        return new KeyCount(hash, leftRows + other.leftRows, rightRows + other.rightRows);
    }
}
