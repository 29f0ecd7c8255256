package io.evenjoin.core.key;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Side;

/**
 * The rows of two batches, grouped by key. Grouping both sides, rather than probing row by row, gives every key's exact
 * counts before a pair is made, lets a large product stay a tile, and puts equal values side by side for the writer.
 *
 * <pre>
 *   left   a b a d      group 0 (b):  left 1     right 0
 *   right  b a a        group 1 (a):  left 0 2   right 1 2        d is in no group
 * </pre>
 *
 * The table compares hashes only, so that its loop is short and many cache misses overlap. The keys themselves are
 * compared afterwards, a column at a time; if two differed, it all starts again with another hash function.
 */
public record KeyGroups(int count, Both<Members> members) {
    /** Group {@code g} has the rows at {@code positions[starts[g] .. starts[g + 1])}, in the batch's order. */
    public record Members(int[] starts, int[] positions) {
        public int rows(int group) {
            return starts[group + 1] - starts[group];
        }
    }

    /** Neither batch may have a row that is {@link Key#unmatchable}, unless the other batch is empty. */
    public static KeyGroups of(Both<Batch> batches, Both<Key> keys) {
        Side build = batches.left().rows() < batches.right().rows() ? Side.LEFT : Side.RIGHT;
        Side probe = build.other();
        long[] hashes = new long[batches.on(probe).rows()];
        for (long attempt = 1; ; attempt++) {
            long seed = Key.mix(attempt);
            GroupTable table = new GroupTable(batches.on(build).rows());
            keys.on(build).hash(batches.on(build), seed, hashes);
            int[] built = table.insert(hashes, batches.on(build).rows());
            keys.on(probe).hash(batches.on(probe), seed, hashes);
            int[] probed = table.find(hashes, batches.on(probe).rows());
            Both<int[]> groups = Both.of(side -> side == build ? built : probed);
            if (keysAgree(batches, keys, build, build, built, table)
                    && keysAgree(batches, keys, probe, build, probed, table)) {
                return new KeyGroups(table.groups(), groups.map(ofRows -> sort(ofRows, table.groups())));
            }
        }
    }

    public long pairs(int group) {
        return (long) members.left().rows(group) * members.right().rows(group);
    }

    private static boolean keysAgree(
            Both<Batch> batches, Both<Key> keys, Side side, Side build, int[] groups, GroupTable table) {
        int[] firstRows = table.firstRowOfEach(groups);
        for (int part = 0; part < keys.left().parts().size(); part++) {
            Column own = batches.on(side).column(keys.on(side).parts().get(part).column());
            Column first =
                    batches.on(build).column(keys.on(build).parts().get(part).column());
            if (!Agreement.holds(own, first, firstRows)) {
                return false;
            }
        }
        return true;
    }

    /** A counting sort. Rows in no group carry the number {@code count}, and end up last. */
    private static Members sort(int[] groups, int count) {
        int[] starts = new int[count + 3];
        for (int group : groups) {
            starts[group + 2]++;
        }
        for (int i = 2; i < starts.length; i++) {
            starts[i] += starts[i - 1];
        }
        int[] positions = new int[groups.length];
        for (int row = 0; row < groups.length; row++) {
            positions[starts[groups[row] + 1]++] = row;
        }
        return new Members(starts, positions);
    }
}
