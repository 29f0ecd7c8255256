package io.evenjoin.core.key;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Collisions.Candidates;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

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
 * compared afterwards, a column at a time; those that differ get their groups from {@link Collisions}.
 */
public record KeyGroups(int count, Both<Members> members) {
    /** Group {@code g} has the rows at {@code positions[starts[g] .. starts[g + 1])}, in the batch's order. */
    public record Members(int[] starts, int[] positions) {
        public int rows(int group) {
            return starts[group + 1] - starts[group];
        }
    }

    /** Groups two batches. Neither may have a row that is {@link Key#unmatchable}, unless the other batch is empty. */
    public static KeyGroups of(Both<Batch> batches, Both<Key> keys, KeyHash routingHash) {
        Side build = batches.left().rows() < batches.right().rows() ? Side.LEFT : Side.RIGHT;
        Side probe = build.other();
        KeyHash hash = routingHash.remixed();
        long[] hashes = new long[batches.on(probe).rows()];
        Both<List<Column>> columns = Both.of(side -> keys.on(side).columns(batches.on(side)));
        GroupTable table = new GroupTable(batches.on(build).rows());
        Collisions collisions = new Collisions(table);

        hash.hash(keys.on(build), batches.on(build), hashes);
        int[] built = table.insert(hashes, batches.on(build).rows());
        collisions.insert(new Candidates(columns.on(build), columns.on(build), table.firstRowOfEach(built)), built);

        hash.hash(keys.on(probe), batches.on(probe), hashes);
        int[] probed = table.find(hashes, batches.on(probe).rows());
        collisions.find(new Candidates(columns.on(probe), columns.on(build), table.firstRowOfEach(probed)), probed);

        return new KeyGroups(table.groups(), Both.of(side -> sort(side == build ? built : probed, table.groups())));
    }

    public long pairs(int group) {
        return (long) members.left().rows(group) * members.right().rows(group);
    }

    /** Returns the pairs of all groups. */
    public long pairs() {
        long pairs = 0;
        for (int group = 0; group < count; group++) {
            pairs += pairs(group);
        }
        return pairs;
    }

    /** Divides each group into so many, by the part that each row's position is mapped to. */
    public KeyGroups divided(int parts, Both<IntUnaryOperator> partOfRow) {
        int divided = Math.multiplyExact(count, parts);
        return new KeyGroups(divided, Both.of(side -> {
            Members old = members.on(side);
            int[] groups = new int[old.positions().length];
            Arrays.fill(groups, divided);
            for (int group = 0; group < count; group++) {
                for (int i = old.starts()[group]; i < old.starts()[group + 1]; i++) {
                    groups[old.positions()[i]] =
                            group * parts + partOfRow.on(side).applyAsInt(old.positions()[i]);
                }
            }
            return sort(groups, divided);
        }));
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
