package io.evenjoin.core.stream;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Words;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.spec.Band;

/** Tests of listed pairs. Each moves those that pass to the front of the arrays, in order, and returns their number. */
final class CandidatePairs {
    private CandidatePairs() {}

    /** Nearly always all keys are equal, which it finds out a column at a time. */
    static int retainEqualKeys(Both<Key> keys, RowPairs pairs) {
        if (haveEqualKeys(keys, pairs, 0, pairs.count())) {
            return pairs.count();
        }
        int kept = 0;
        for (int pair = 0; pair < pairs.count(); pair++) {
            if (haveEqualKeys(keys, pairs, pair, pair + 1)) {
                move(pairs, pair, kept++);
            }
        }
        return kept;
    }

    /** Keeps each left row's nearest partner. The pairs of a left row must be adjacent. */
    static int retainNearest(Band band, RowPairs pairs) {
        Band.Bound first = band.bounds().get(0);
        long[] values = first.values(Side.RIGHT, pairs.right());
        int kept = 0;
        for (int pair = 0; pair < pairs.count(); pair++) {
            if (kept == 0 || pairs.leftRows()[pair] != pairs.leftRows()[kept - 1]) {
                move(pairs, pair, kept++);
                continue;
            }
            int row = pairs.rightRows()[pair];
            int rival = pairs.rightRows()[kept - 1];
            boolean wins = values[row] == values[rival]
                    ? band.ties().compare(pairs.right(), row, pairs.right(), rival) < 0
                    : first.holds(Side.RIGHT, values[rival], values[row]);
            if (wins) {
                move(pairs, pair, kept - 1);
            }
        }
        return kept;
    }

    private static void move(RowPairs pairs, int from, int to) {
        pairs.leftRows()[to] = pairs.leftRows()[from];
        pairs.rightRows()[to] = pairs.rightRows()[from];
    }

    private static boolean haveEqualKeys(Both<Key> keys, RowPairs pairs, int from, int to) {
        for (int part = 0; part < keys.left().parts().size(); part++) {
            Column left = pairs.left().column(keys.left().parts().get(part).column());
            Column right = pairs.right().column(keys.right().parts().get(part).column());
            boolean agree = left instanceof BytesColumn texts
                    ? bytesAgree(texts, (BytesColumn) right, pairs, from, to)
                    : longsAgree(((LongColumn) left).values(), ((LongColumn) right).values(), pairs, from, to);
            if (!agree || !nullsAgree(left, right, pairs, from, to)) {
                return false;
            }
        }
        return true;
    }

    private static boolean longsAgree(long[] left, long[] right, RowPairs pairs, int from, int to) {
        int[] leftRows = pairs.leftRows();
        int[] rightRows = pairs.rightRows();
        long differences = 0;
        for (int pair = from; pair < to; pair++) {
            differences |= left[leftRows[pair]] ^ right[rightRows[pair]];
        }
        return differences == 0;
    }

    private static boolean bytesAgree(BytesColumn left, BytesColumn right, RowPairs pairs, int from, int to) {
        for (int pair = from; pair < to; pair++) {
            int one = pairs.leftRows()[pair];
            int other = pairs.rightRows()[pair];
            int length = left.length(one);
            if (length != right.length(other)
                    || !Words.equal(left.bytes(), left.offsets()[one], right.bytes(), right.offsets()[other], length)) {
                return false;
            }
        }
        return true;
    }

    private static boolean nullsAgree(Column left, Column right, RowPairs pairs, int from, int to) {
        for (int pair = from; pair < to && (left.nulls() != null || right.nulls() != null); pair++) {
            if (left.isNull(pairs.leftRows()[pair]) != right.isNull(pairs.rightRows()[pair])) {
                return false;
            }
        }
        return true;
    }
}
