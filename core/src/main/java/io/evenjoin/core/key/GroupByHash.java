package io.evenjoin.core.key;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Words;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A hash table that assigns a group id, from zero, to each distinct row of a series of batches. Null is a value like
 * any other. It takes a few hundred rows at a time, in three passes:
 *
 * <pre>
 *   1. look up their hashes, and begin a group for each new one      a cell has a group id, and a tag from its hash
 *   2. copy the keys of the new groups
 *   3. compare each row with its group's key, a column at a time
 * </pre>
 *
 * Each loop is short and hardly branches, so its cache misses overlap. A key that finds another key with its tag fails
 * the third pass, and gets its group from a search tree. So a look-up takes logarithmic time even if all keys collide.
 */
public final class GroupByHash {
    private static final int STEP_ROWS = 512;
    private static final int CELLS_PER_GROUP = 2;
    private static final int FREE = -1;

    private final Key key;
    private final KeyHash hash;
    private final BatchBuilder keys;
    private final Map<ByteBuffer, Integer> collisions = new TreeMap<>();

    /** The first row of each group that the current step has begun. */
    private final int[] firstRows = new int[STEP_ROWS + 1];

    /**
     * Each is {@link #FREE}, or has the {@link #tagOf tag} of a hash in its high half and a group id in its low half.
     */
    private long[] cells = new long[0];

    private long[] groupHashes = new long[0];
    private int size;

    public GroupByHash(List<ColumnType> columnTypes, KeyHash hash) {
        this.hash = hash;
        key = new Key(IntStream.range(0, columnTypes.size())
                .mapToObj(column -> new Key.Part(column, true))
                .toList());
        keys = new BatchBuilder(columnTypes, 0);
    }

    public int size() {
        return size;
    }

    public long keyBytes() {
        return keys.sizeBytes();
    }

    /** The memory of the table itself. */
    public long heldBytes() {
        return (long) Long.BYTES * cells.length + (long) Long.BYTES * groupHashes.length;
    }

    /** Returns the distinct rows, by group id. */
    public Batch keys() {
        return new Batch(size, keys.build().columns());
    }

    /** Forgets all groups. It keeps its arrays, which are probably still in the cache. */
    public void clear() {
        Arrays.fill(cells, FREE);
        keys.clear();
        collisions.clear();
        size = 0;
    }

    /** The batch must have no {@link io.evenjoin.core.batch.DictionaryColumn}. */
    public int[] groupIds(Batch batch) {
        long[] hashes = new long[batch.rows()];
        hash.hash(key, batch, hashes);
        return groupIds(batch, hashes);
    }

    /**
     * Like {@link #groupIds(Batch)}, with the caller's hashes, which it must then give for every batch. Their low bits
     * choose a cell.
     */
    int[] groupIds(Batch batch, long[] rowHashes) {
        int[] groupIds = new int[batch.rows()];
        for (int from = 0; from < batch.rows(); from += STEP_ROWS) {
            int to = Math.min(batch.rows(), from + STEP_ROWS);
            reserve(size + to - from);
            int known = size;
            size += lookUpHashes(cells, known, rowHashes, from, to, groupIds, firstRows);
            for (int group = known; group < size; group++) {
                groupHashes[group] = rowHashes[firstRows[group - known]];
            }
            keys.gather(batch, firstRows, 0, size - known);
            if (!keysAgree(batch, from, to, groupIds)) {
                separateCollisions(batch, rowHashes, from, to, groupIds);
            }
        }
        return groupIds;
    }

    /**
     * The first pass. It computes a new group's cell for every row, and keeps that only if the cell was free, so the
     * only branch is for a cell with another tag. Returns the number of new groups.
     */
    private static int lookUpHashes(
            long[] cells, int known, long[] rowHashes, int from, int to, int[] groupIds, int[] firstRows) {
        int mask = cells.length - 1;
        int added = 0;
        for (int row = from; row < to; row++) {
            long tag = tagOf(rowHashes[row]);
            int cell = (int) rowHashes[row] & mask;
            long found = cells[cell];
            long isFree = found >> (Long.SIZE - 1);
            while (((found ^ tag) & ~isFree) >>> Integer.SIZE != 0) {
                cell = (cell + 1) & mask;
                found = cells[cell];
                isFree = found >> (Long.SIZE - 1);
            }
            found &= tag | (known + added) | ~isFree;
            cells[cell] = found;
            groupIds[row] = (int) found;
            firstRows[added] = row;
            added -= (int) isFree;
        }
        return added;
    }

    /** Returns 31 bits that depend on both halves of a hash, in the high half of a cell. */
    private static long tagOf(long hash) {
        return (hash >>> Integer.SIZE ^ hash) << (Integer.SIZE + 1) >>> 1;
    }

    private void reserve(int groups) {
        if (groups <= groupHashes.length) {
            return;
        }
        groupHashes = Arrays.copyOf(groupHashes, 2 * Integer.highestOneBit(groups));
        cells = new long[Math.multiplyExact(CELLS_PER_GROUP, groupHashes.length)];
        Arrays.fill(cells, FREE);
        for (int group = 0; group < size; group++) {
            int cell = (int) groupHashes[group] & (cells.length - 1);
            long tag = tagOf(groupHashes[group]);
            while (cells[cell] != FREE && (cells[cell] ^ tag) >>> Integer.SIZE != 0) {
                cell = (cell + 1) & (cells.length - 1);
            }
            if (cells[cell] == FREE) {
                cells[cell] = tag | group;
            } else { // Two keys with one tag first meet in the larger table. This one moves to the search tree.
                collisions.put(encode(keys.build(), group), group);
            }
        }
    }

    private boolean keysAgree(Batch batch, int from, int to, int[] groupIds) {
        Batch groups = keys.build();
        for (int part = 0; part < batch.columns().size(); part++) {
            Column rows = batch.column(part);
            Column ofGroups = groups.column(part);
            boolean agree = rows instanceof BytesColumn values
                    ? bytesAgree(values, (BytesColumn) ofGroups, from, to, groupIds)
                    : longsAgree(((LongColumn) rows).values(), ((LongColumn) ofGroups).values(), from, to, groupIds);
            if (!agree || !nullsAgree(rows, ofGroups, from, to, groupIds)) {
                return false;
            }
        }
        return true;
    }

    private static boolean longsAgree(long[] rows, long[] groups, int from, int to, int[] groupIds) {
        long differences = 0;
        for (int row = from; row < to; row++) {
            differences |= rows[row] ^ groups[groupIds[row]];
        }
        return differences == 0;
    }

    private static boolean bytesAgree(BytesColumn rows, BytesColumn groups, int from, int to, int[] groupIds) {
        if (rows.fixedLength() != BytesColumn.VARIABLE && rows.fixedLength() == groups.fixedLength()) {
            return fixedAgree(
                    rows.bytes(), rows.offsets()[from], groups.bytes(), rows.fixedLength(), from, to, groupIds);
        }
        for (int row = from; row < to; row++) {
            int group = groupIds[row];
            int length = rows.length(row);
            if (length != groups.length(group)
                    || !Words.equal(
                            rows.bytes(), rows.offsets()[row], groups.bytes(), groups.offsets()[group], length)) {
                return false;
            }
        }
        return true;
    }

    private static boolean fixedAgree(
            byte[] rows, int first, byte[] groups, int length, int from, int to, int[] groupIds) {
        for (int row = from, at = first; row < to; row++, at += length) {
            if (!Words.equal(rows, at, groups, groupIds[row] * length, length)) {
                return false;
            }
        }
        return true;
    }

    private static boolean nullsAgree(Column rows, Column groups, int from, int to, int[] groupIds) {
        for (int row = from; row < to && (rows.nulls() != null || groups.nulls() != null); row++) {
            if (rows.isNull(row) != groups.isNull(groupIds[row])) {
                return false;
            }
        }
        return true;
    }

    private void separateCollisions(Batch batch, long[] rowHashes, int from, int to, int[] groupIds) {
        for (int row = from; row < to; row++) {
            ByteBuffer own = encode(batch, row);
            if (!own.equals(encode(keys.build(), groupIds[row]))) {
                groupIds[row] = collisions.computeIfAbsent(own, any -> size);
            }
            if (groupIds[row] == size) {
                groupHashes[size++] = rowHashes[row];
                keys.gather(batch, new int[] {row}, 0, 1);
            }
        }
    }

    /** Encodes a key for the search tree: for each part a null flag, its value or its length, and its bytes. */
    private static ByteBuffer encode(Batch batch, int row) {
        int headerBytes = (1 + Long.BYTES) * batch.columns().size();
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(headerBytes + batch.sizeBytes(row, row + 1)));
        for (Column part : batch.columns()) {
            bytes.put((byte) (part.isNull(row) ? 1 : 0));
            if (part instanceof BytesColumn values) {
                bytes.putLong(values.length(row)).put(values.bytes(), values.offsets()[row], values.length(row));
            } else {
                bytes.putLong(((LongColumn) part).values()[row]);
            }
        }
        return bytes.flip();
    }
}
