package io.evenjoin.core.join;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.GroupByHash;
import io.evenjoin.core.spec.JoinSpec;

/**
 * The large arrays that a task's buckets use one after another. A new array would be zeroed through memory first, and a
 * few hundred of them make the garbage collector run. They are part of each bucket's working memory.
 */
public final class ReusedArrays {
    private static final byte[] NONE = {};

    private final byte[][] parts = {NONE, NONE};
    private int[][] hashes = new int[2][0];
    private char[][] partOfRow = new char[2][0];
    private GroupByHash keyTable;

    /** Returns an array of at least this size for a side's parts, which holds anything. */
    byte[] parts(Side side, int bytes) {
        if (parts[side.ordinal()].length < bytes) {
            parts[side.ordinal()] = NONE;
            parts[side.ordinal()] = new byte[roomFor(bytes)];
        }
        return parts[side.ordinal()];
    }

    int[] hashes(Side side, int rows) {
        if (hashes[side.ordinal()].length < rows) {
            hashes[side.ordinal()] = new int[roomFor(rows)];
        }
        return hashes[side.ordinal()];
    }

    char[] partOfRow(Side side, int rows) {
        if (partOfRow[side.ordinal()].length < rows) {
            partOfRow[side.ordinal()] = new char[roomFor(rows)];
        }
        return partOfRow[side.ordinal()];
    }

    GroupByHash keyTable(JoinSpec spec) {
        keyTable = keyTable == null ? spec.newKeyTable() : keyTable;
        return keyTable;
    }

    /** Lets go of the arrays, unless they fit in this much memory. */
    void keepWithin(long bytes) {
        long tableBytes = keyTable == null ? 0 : keyTable.heldBytes();
        long rowBytes = (Integer.BYTES + Character.BYTES) * ((long) hashes[0].length + hashes[1].length);
        if ((long) parts[0].length + parts[1].length + rowBytes + tableBytes > bytes) {
            parts[0] = NONE;
            parts[1] = NONE;
            hashes = new int[2][0];
            partOfRow = new char[2][0];
            keyTable = null;
        }
    }

    /** Buckets are about equally large, so a little room saves the next one a new array. */
    private static int roomFor(int size) {
        return (int) Math.min(Integer.MAX_VALUE - Long.BYTES, size + size / 16L);
    }
}
