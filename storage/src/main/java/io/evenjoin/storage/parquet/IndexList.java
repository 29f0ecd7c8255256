package io.evenjoin.storage.parquet;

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
    private final Repeats stretches = new Repeats();

    private boolean stretchesAreFound;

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
        stretchesAreFound = false;
    }

    /** Makes a span of the indexes that were appended since the last one, if there are any. */
    void endSpan(int repeats) {
        stretchesAreFound = false;
        int last = spans() - 1;
        int length = indexes.size() - from(spans());
        expandedSize += (long) length * repeats;
        if (repeats == 1 && last >= 0 && times(last) == 1) {
            ends.array()[last] = indexes.size();
        } else if (length > 0) {
            ends.add(indexes.size());
            times.add(repeats);
        }
    }

    void addSpan(int[] source, int from, int to, int repeats) {
        indexes.addAll(source, from, to);
        endSpan(repeats);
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
        if (!stretchesAreFound) {
            stretches.find(expanded, (int) expandedSize, scratch);
            stretchesAreFound = true;
        }
        return stretches;
    }

    boolean hasSameSpans(IndexList other) {
        return indexes.hasSameContent(other.indexes)
                && ends.hasSameContent(other.ends)
                && times.hasSameContent(other.times);
    }
}
