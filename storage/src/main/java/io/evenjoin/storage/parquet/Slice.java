package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** One side of some result rows: the rows to stage, and how they repeat. */
record Slice(Selection selection, List<Span> spans) {
    /** A shorter run is cheaper to copy than to describe. */
    private static final int MIN_RUN_ROWS = 32;

    static Slice outer(Selection rows, int innerRows) {
        return new Slice(rows, Collections.nCopies(rows.rows(), new Span(1, innerRows)));
    }

    static Slice inner(Selection rows, int outerRows) {
        return new Slice(rows, List.of(new Span(rows.rows(), outerRows)));
    }

    /** Rows listed one by one. A long run of one position, such as padding or a hot key's partner, is staged once. */
    static Slice listed(Batch batch, int[] positions, int from, int to) {
        int[] kept = Arrays.copyOfRange(positions, from, to);
        List<Span> spans = new ArrayList<>();
        int count = 0;
        int start = from;
        while (start < to) {
            int run = nextRun(positions, start, to);
            int end = endOfRun(positions, run, to);
            System.arraycopy(positions, start, kept, count, run - start);
            count += run - start;
            if (run > start) {
                spans.add(new Span(run - start, 1));
            }
            if (run < to) {
                kept[count++] = positions[run];
                spans.add(new Span(1, end - run));
            }
            start = end;
        }
        return new Slice(new Selection(batch, kept, 0, count), spans);
    }

    /** Where the next long run starts, or {@code to}. */
    private static int nextRun(int[] positions, int from, int to) {
        for (int start = from; start + MIN_RUN_ROWS <= to; start++) {
            if (positions[start] == positions[start + MIN_RUN_ROWS - 1]
                    && endOfRun(positions, start, to) - start >= MIN_RUN_ROWS) {
                return start;
            }
        }
        return to;
    }

    private static int endOfRun(int[] positions, int start, int to) {
        int end = start;
        while (end < to && positions[end] == positions[start]) {
            end++;
        }
        return end;
    }
}
