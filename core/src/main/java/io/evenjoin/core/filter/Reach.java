package io.evenjoin.core.filter;

import io.evenjoin.core.batch.RowSelector;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.spec.Band;
import java.io.Serializable;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What some rows of one side can reach under a band, apart from their entries: the most lenient value in each bound,
 * and the keys of their {@link KeyedRows long} rows.
 */
public final class Reach implements Serializable {
    private static final long serialVersionUID = 1;

    /** Long rows are those that the sample did not foresee. If they are many, this filter lets every row pass. */
    private static final int LONG_KEY_WORDS = 512;

    private final Side side;
    private final Band band;
    private final long[] extremes;

    /** Null if no row is long. */
    private KeyFilter longKeys;

    public Reach(Band band, Side side) {
        this.side = side;
        this.band = new Band(band.bounds());
        extremes = band.bounds().stream()
                .mapToLong(bound -> bound.lesser() == side ? Long.MAX_VALUE : Long.MIN_VALUE)
                .toArray();
    }

    public void addAll(Reach other) {
        for (int bound = 0; bound < extremes.length; bound++) {
            extremes[bound] = lenient(isLesser(bound), extremes[bound], other.extremes[bound]);
        }
        if (other.longKeys != null) {
            longKeys().addAll(other.longKeys);
        }
    }

    /** Returns the values that the other side's columns must have, one range for each bound. */
    public List<RowSelector.Range> ranges() {
        return IntStream.range(0, extremes.length)
                .mapToObj(bound -> new RowSelector.Range(
                        band.bounds().get(bound).columns().on(side.other()), least(bound), most(bound)))
                .toList();
    }

    public void add(KeyedRows rows) {
        for (int bound = 0; bound < extremes.length; bound++) {
            extremes[bound] = extremeWith(rows, bound);
        }
        for (int row = 0; row < rows.count && band.exists(); row++) {
            if (rows.isLong(row) && rows.isMatchable(row)) {
                longKeys().add(rows.hashes[row]);
            }
        }
    }

    /** Whether adding these rows of its own side would change nothing. */
    boolean covers(KeyedRows rows) {
        boolean covered = true;
        for (int bound = 0; bound < extremes.length; bound++) {
            covered &= extremes[bound] == extremeWith(rows, bound);
        }
        for (int row = 0; row < rows.count && band.exists(); row++) {
            covered &= !rows.isLong(row) || !rows.isMatchable(row) || hasLongRow(rows.hashes[row]);
        }
        return covered;
    }

    /** Corrects what the entries have said of some rows of the other side. */
    void correct(KeyedRows rows, boolean[] mayMatch) {
        for (int row = 0; row < rows.count && band.exists(); row++) {
            mayMatch[row] |= rows.isMatchable(row) && (rows.isLong(row) || hasLongRow(rows.hashes[row]));
        }
        for (int bound = 0; bound < extremes.length; bound++) {
            long least = least(bound);
            long most = most(bound);
            for (int row = 0; row < rows.count; row++) {
                mayMatch[row] &= least <= rows.values[bound][row] && rows.values[bound][row] <= most;
            }
        }
    }

    private long least(int bound) {
        return isLesser(bound) ? extremes[bound] : Long.MIN_VALUE;
    }

    private long most(int bound) {
        return isLesser(bound) ? Long.MAX_VALUE : extremes[bound];
    }

    private long extremeWith(KeyedRows rows, int bound) {
        boolean isLesser = isLesser(bound);
        long extreme = extremes[bound];
        for (int row = 0; row < rows.count; row++) {
            extreme = rows.isMatchable(row) ? lenient(isLesser, extreme, rows.values[bound][row]) : extreme;
        }
        return extreme;
    }

    private static long lenient(boolean isLesser, long one, long other) {
        return isLesser ? Math.min(one, other) : Math.max(one, other);
    }

    private boolean isLesser(int bound) {
        return band.bounds().get(bound).lesser() == side;
    }

    private boolean hasLongRow(long hash) {
        return longKeys != null && longKeys.mayHave(hash);
    }

    private KeyFilter longKeys() {
        if (longKeys == null) {
            longKeys = KeyFilter.ofWords(LONG_KEY_WORDS);
        }
        return longKeys;
    }
}
