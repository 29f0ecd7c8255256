package io.evenjoin.core.key;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * The rows of two batches, grouped by key. Grouping both sides, rather than probing row by row, gives every key's exact
 * counts before a pair is made, lets a large product stay a tile, and puts equal values side by side for the writer.
 *
 * <pre>
 *   left   a b a d c d      group 0 (b):  left 1     right 0
 *   right  b a a            group 1 (a):  left 0 2   right 1 2        in no group:  left 4 3 5
 * </pre>
 *
 * Only a key that is on both sides has a group. Keys with the same numbers of rows are adjacent, so that the processor
 * predicts the loops over their rows, here and in the writer.
 *
 * @param pairs the pairs of all groups
 */
public record KeyGroups(int count, long pairs, Both<Members> members) {
    /** When keys are sorted by their numbers of rows, any number above this one counts as this one. */
    private static final int MAX_SORTED_ROWS = 15;

    private static final int SHAPES = (MAX_SORTED_ROWS + 1) * (MAX_SORTED_ROWS + 1);

    /**
     * Group {@code g} has the rows at {@code positions[starts[g] .. starts[g + 1])}, in the batch's order. The rows of
     * no group follow, key by key.
     */
    public record Members(int[] starts, int[] positions) {
        public int rows(int group) {
            return starts[group + 1] - starts[group];
        }
    }

    /** Groups two batches. Neither may have a row that is {@link Key#unmatchable}, unless the other batch is empty. */
    public static KeyGroups of(Both<Batch> batches, Both<Key> keys, KeyHash hash) {
        Both<long[]> hashes = Both.of(side -> hash.hash(keys.on(side), batches.on(side)));
        return of(
                batches,
                keys,
                hashes,
                new GroupByHash(keys.left().of(batches.left()).columnTypes(), hash));
    }

    /** Groups two batches whose keys have been hashed, in a table that may have served before. */
    public static KeyGroups of(Both<Batch> batches, Both<Key> keys, Both<long[]> hashes, GroupByHash table) {
        table.clear();
        Both<int[]> keyIds = Both.of(side -> table.groupIds(keys.on(side).of(batches.on(side)), hashes.on(side)));
        return sorted(keyIds, table.size());
    }

    public long pairs(int group) {
        return (long) members.left().rows(group) * members.right().rows(group);
    }

    /** Divides each group into {@code parts} groups, by the part that each row's position is mapped to. */
    public KeyGroups divided(int parts, Both<IntUnaryOperator> partOfRow) {
        int divided = Math.multiplyExact(count, parts);
        Both<int[]> ids = Both.of(side -> {
            Members old = members.on(side);
            int[] ofRows = new int[old.positions().length];
            Arrays.fill(ofRows, divided + side.ordinal());
            for (int group = 0; group < count; group++) {
                for (int i = old.starts()[group]; i < old.starts()[group + 1]; i++) {
                    ofRows[old.positions()[i]] =
                            group * parts + partOfRow.on(side).applyAsInt(old.positions()[i]);
                }
            }
            return ofRows;
        });
        return sorted(ids, divided + Side.values().length);
    }

    private static KeyGroups sorted(Both<int[]> keyIds, int keys) {
        Both<int[]> rows = keyIds.map(ids -> histogram(ids, keys));
        int[] left = rows.left();
        int[] right = rows.right();
        int[] shapes = new int[keys];
        long pairs = 0;
        int groups = 0;
        for (int id = 0; id < keys; id++) {
            int leftRows = Math.min(left[id], MAX_SORTED_ROWS);
            int rightRows = Math.min(right[id], MAX_SORTED_ROWS);
            int isGroup = Math.min(1, leftRows * rightRows);
            shapes[id] = (1 - isGroup) * SHAPES + rightRows * (MAX_SORTED_ROWS + 1) + leftRows;
            pairs += (long) left[id] * right[id];
            groups += isGroup;
        }
        int[] order = sort(shapes, histogram(shapes, 2 * SHAPES), null).positions();
        return new KeyGroups(groups, pairs, Both.of(side -> sort(keyIds.on(side), rows.on(side), order)));
    }

    private static int[] histogram(int[] values, int range) {
        int[] counts = new int[range];
        for (int value : values) {
            counts[value]++;
        }
        return counts;
    }

    /**
     * A counting sort of the values' positions. It overwrites the counts.
     *
     * @param order the distinct values in the wanted order, or null for ascending
     */
    private static Members sort(int[] values, int[] counts, int[] order) {
        int[] starts = new int[counts.length + 1];
        int end = 0;
        for (int i = 0; i < counts.length; i++) {
            int value = order == null ? i : order[i];
            int count = counts[value];
            counts[value] = end;
            end += count;
            starts[i + 1] = end;
        }
        int[] positions = new int[values.length];
        for (int position = 0; position < values.length; position++) {
            positions[counts[values[position]]++] = position;
        }
        return new Members(starts, positions);
    }
}
