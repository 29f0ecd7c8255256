package io.evenjoin.core.key;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Words;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;

/**
 * The key columns of one side's batches. Keys are equal when their bits are: whoever makes the batches has already cast
 * both sides to one type and normalised NaN and -0.0.
 *
 * @param required other columns without whose value a row matches nothing
 */
public record Key(List<Part> parts, List<Integer> required) implements Serializable {

    /** @param nullsEqual whether null is a value like any other, as under SQL's {@code <=>} */
    public record Part(int column, boolean nullsEqual) implements Serializable {}

    public Key(List<Part> parts) {
        this(parts, List.of());
    }

    public boolean hasColumn(int column) {
        for (Part part : parts) {
            if (part.column() == column) {
                return true;
            }
        }
        return false;
    }

    /** Returns the key's columns of a batch. */
    Batch of(Batch batch) {
        Column[] columns = new Column[parts.size()];
        Arrays.setAll(columns, part -> batch.column(parts.get(part).column()));
        return new Batch(batch.rows(), List.of(columns));
    }

    /** Returns the rows that can match nothing because of a null, or {@code null} if there are none. */
    public boolean[] unmatchable(Batch batch) {
        boolean[] result = null;
        for (Part part : parts) {
            if (!part.nullsEqual()) {
                result = either(result, batch.column(part.column()).nulls(), batch.rows());
            }
        }
        for (int column : required) {
            result = either(result, batch.column(column).nulls(), batch.rows());
        }
        return result;
    }

    /** Spreads every bit of the input over the whole result. */
    public static long mix(long value) {
        long mixed = (value ^ value >>> 32) * Words.GOLDEN_RATIO;
        mixed = (mixed ^ mixed >>> 29) * Words.GOLDEN_RATIO;
        return mixed ^ mixed >>> 32;
    }

    /** Maps a hash evenly onto {@code [0, range)}. */
    public static int reduce(long hash, int range) {
        return (int) (((hash >>> 32) * range) >>> 32);
    }

    /** Returns the rows that are in one of two sets. Each, and the result, may be {@code null} for none. */
    public static boolean[] either(boolean[] a, boolean[] b, int rows) {
        if (a == null || b == null) {
            return a == null ? b : a;
        }
        boolean[] result = new boolean[rows];
        for (int i = 0; i < rows; i++) {
            result[i] = a[i] || b[i];
        }
        return result;
    }
}
