package io.evenjoin.storage.parquet;

import java.util.Arrays;

/**
 * The stretches of a list of rows that equal an earlier stretch. The join lists its pairs so that they are long.
 *
 * <pre>
 *   rows      0 1 2 0 1 2 0 1 2 3 4 3 4
 *   repeats         [3, 9) from 3 back    [11, 13) from 2 back
 * </pre>
 */
final class Repeats {
    static final Repeats NONE = new Repeats();

    private static final int FIELDS = 3;

    private final IntList fields = new IntList();

    int count() {
        return fields.size() / FIELDS;
    }

    int start(int repeat) {
        return fields.array()[FIELDS * repeat];
    }

    int end(int repeat) {
        return fields.array()[FIELDS * repeat + 1];
    }

    int distance(int repeat) {
        return fields.array()[FIELDS * repeat + 2];
    }

    /**
     * Replaces the repeats with those of {@code rows[0 .. count)}.
     *
     * @param firstPlaces scratch space, with an int for each row. Its content may be stale, so it is checked.
     */
    void find(int[] rows, int count, int[] firstPlaces) {
        fields.truncate(0);
        for (int at = skipNew(rows, 0, count, firstPlaces); at < count; at = skipNew(rows, at, count, firstPlaces)) {
            int earlier = firstPlaces[rows[at]];
            int length = Arrays.mismatch(rows, at, count, rows, earlier, earlier + count - at);
            int end = length < 0 ? count : at + length;
            int first = fields.extend(FIELDS);
            fields.array()[first] = at;
            fields.array()[first + 1] = end;
            fields.array()[first + 2] = at - earlier;
            at = end;
        }
    }

    private static int skipNew(int[] rows, int from, int to, int[] firstPlaces) {
        for (int at = from; at < to; at++) {
            int row = rows[at];
            int earlier = firstPlaces[row];
            if (earlier < at && rows[earlier] == row) {
                return at;
            }
            firstPlaces[row] = at;
        }
        return to;
    }
}
