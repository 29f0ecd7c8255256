package io.evenjoin.core.key;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.LongColumn;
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
    /** Decides where a row goes, and names its key in profiles and plans. Keys that share it travel together. */
    public static final long ROUTING_SEED = 0x2545F4914F6CDD1DL;

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** @param nullsEqual whether null is a value like any other, as under SQL's {@code <=>} */
    public record Part(int column, boolean nullsEqual) implements Serializable {}

    public Key(List<Part> parts) {
        this(parts, List.of());
    }

    /** Hashes every row of the batch into {@code hashes}. */
    public void hash(Batch batch, long seed, long[] hashes) {
        Arrays.fill(hashes, 0, batch.rows(), seed);
        for (Part part : parts) {
            Column column = batch.column(part.column());
            if (column instanceof BytesColumn values) {
                mixIn(values, batch.rows(), hashes);
            } else {
                mixIn((LongColumn) column, batch.rows(), hashes);
            }
            if (part.nullsEqual() && column.nulls() != null) {
                mixInNulls(column.nulls(), batch.rows(), hashes);
            }
        }
    }

    /** The rows that can match nothing, having a null where a value is needed, or {@code null} if there is none. */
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
        long mixed = (value ^ value >>> 32) * MULTIPLIER;
        mixed = (mixed ^ mixed >>> 29) * MULTIPLIER;
        return mixed ^ mixed >>> 32;
    }

    /** Maps a hash evenly onto {@code [0, range)}. */
    public static int reduce(long hash, int range) {
        return (int) (((hash >>> 32) * range) >>> 32);
    }

    private static void mixIn(LongColumn column, int rows, long[] hashes) {
        long[] values = column.values();
        for (int i = 0; i < rows; i++) {
            hashes[i] = mix(hashes[i] + values[i]);
        }
    }

    private static void mixIn(BytesColumn column, int rows, long[] hashes) {
        int[] offsets = column.offsets();
        byte[] bytes = column.bytes();
        for (int i = 0; i < rows; i++) {
            int at = offsets[i];
            int end = offsets[i + 1];
            long hash = hashes[i] + (end - at) * MULTIPLIER;
            for (; end - at > Long.BYTES; at += Long.BYTES) {
                hash = mix(hash + Words.get(bytes, at));
            }
            hashes[i] = mix(hash + (Words.get(bytes, at) & Words.mask(end - at)));
        }
    }

    private static void mixInNulls(boolean[] nulls, int rows, long[] hashes) {
        for (int i = 0; i < rows; i++) {
            hashes[i] = nulls[i] ? mix(hashes[i] + 1) : hashes[i];
        }
    }

    private static boolean[] either(boolean[] a, boolean[] b, int rows) {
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
