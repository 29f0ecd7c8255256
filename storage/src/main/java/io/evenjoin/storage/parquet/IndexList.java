package io.evenjoin.storage.parquet;

import java.util.Arrays;

/**
 * The order in which buffered rows occur in the result. It is a list of indexes, cut into spans that each occur some
 * number of times in succession. That is how the writer keeps a product unexpanded.
 *
 * <pre>
 *                             result           buffered    spans
 *   listed pairs              x x y z y z      x y z       (0 0 1 2 1 2) once
 *   a tile's outer rows       a a a b b b      a b         (0) 3 times, (1) 3 times
 *   a tile's inner rows       x y z x y z      x y z       (0 1 2) twice
 * </pre>
 */
final class IndexList {
    private final IntList indexes = new IntList();
    private final IntList ends = new IntList();
    private final IntList times = new IntList();
    private long expandedSize;
    /** The result of {@link #repeatsIn}. It is kept because all columns of a side share one list. */
    private final Repeats repeats = new Repeats();

    private boolean repeatsAreFound;

    /** The index of a row of nulls that is listed between the others, or -1. */
    private int padding = -1;

    /** The result of {@link #withoutPadding}, and the size of this list when that was made. */
    private IndexList unpadded;

    private long unpaddedAtSize;

    /** The indexes of all spans. New ones are appended here, and then made a span by {@link #endSpan}. */
    IntList indexes() {
        return indexes;
    }

    int spans() {
        return ends.size();
    }

    int from(int span) {
        return span == 0 ? 0 : ends.array()[span - 1];
    }

    int to(int span) {
        return ends.array()[span];
    }

    int times(int span) {
        return times.array()[span];
    }

    /** The number of indexes, with every repeat counted. */
    long expandedSize() {
        return expandedSize;
    }

    /** Whether a span of several indexes repeats, as a tile's inner rows do. */
    boolean hasCycles() {
        for (int span = 0; span < spans(); span++) {
            if (times(span) > 1 && to(span) - from(span) > 1) {
                return true;
            }
        }
        return false;
    }

    long heldBytes() {
        return (long) Integer.BYTES * (indexes.size() + 2L * spans());
    }

    void clear() {
        indexes.truncate(0);
        ends.truncate(0);
        times.truncate(0);
        expandedSize = 0;
        repeatsAreFound = false;
        padding = -1;
        unpaddedAtSize = 0;
    }

    int padding() {
        return padding;
    }

    /** Only a list that {@link #isExpanded} may have such a row. */
    void setPadding(int index) {
        padding = index;
    }

    /** Returns the list with its {@link #padding} only once. Nulls are not encoded, so their repeats favour no encoding. */
    IndexList withoutPadding() {
        if (padding < 0) {
            return this;
        }
        if (unpaddedAtSize != expandedSize) {
            unpadded = unpadded == null ? new IndexList() : unpadded;
            unpadded.clear();
            int[] all = indexes.array();
            int[] kept = unpadded.indexes.scratch(indexes.size() + 1);
            int count = 0;
            for (int i = 0; i < indexes.size(); i++) {
                kept[count] = all[i];
                count += all[i] == padding ? 0 : 1;
            }
            kept[count] = padding;
            unpadded.indexes.truncate(count + 1);
            unpadded.endSpan(1);
            unpaddedAtSize = expandedSize;
        }
        return unpadded;
    }

    /** Makes a span of the indexes that were appended since the last one, if there are any. */
    void endSpan(int occurrences) {
        repeatsAreFound = false;
        int last = spans() - 1;
        int length = indexes.size() - from(spans());
        expandedSize += (long) length * occurrences;
        if (occurrences == 1 && last >= 0 && times(last) == 1) {
            ends.array()[last] = indexes.size();
        } else if (length > 0) {
            ends.add(indexes.size());
            times.add(occurrences);
        }
    }

    void addSpan(int[] source, int from, int to, int occurrences) {
        indexes.addAll(source, from, to);
        endSpan(occurrences);
    }

    /** Returns every index as often as it occurs. The result is either this list's own array or that of the scratch. */
    int[] expand(IntList scratch) {
        if (isExpanded()) {
            return indexes.array();
        }
        int[] expanded = scratch.scratch(Math.toIntExact(expandedSize));
        for (int span = 0, start = 0; span < spans(); span++) {
            int length = to(span) - from(span);
            int total = length * times(span);
            System.arraycopy(indexes.array(), from(span), expanded, start, length);
            for (int done = length; done < total; done += Math.min(done, total - done)) {
                System.arraycopy(expanded, start, expanded, start + done, Math.min(done, total - done));
            }
            start += total;
        }
        return expanded;
    }

    /** Whether the indexes are one span that occurs once. */
    boolean isExpanded() {
        return spans() == 1 && times(0) == 1;
    }

    /**
     * Returns the stretches that repeat in what {@link #expand} has returned.
     *
     * @param scratch with room for every index
     */
    Repeats repeatsIn(int[] expanded, int[] scratch) {
        if (!repeatsAreFound) {
            repeats.find(expanded, (int) expandedSize, scratch);
            repeatsAreFound = true;
        }
        return repeats;
    }

    boolean hasSameSpans(IndexList other) {
        return indexes.hasSameContent(other.indexes)
                && ends.hasSameContent(other.ends)
                && times.hasSameContent(other.times);
    }

    /**
     * The stretches of a list of rows that equal an earlier stretch. The join lists its pairs so that they are long.
     *
     * <pre>
     *   rows      0 1 2 0 1 2 0 1 2 3 4 3 4
     *   repeats         [3, 9) from 3 back    [11, 13) from 2 back
     * </pre>
     */
    static final class Repeats {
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
            for (int at = skipNew(rows, 0, count, firstPlaces);
                    at < count;
                    at = skipNew(rows, at, count, firstPlaces)) {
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
}
