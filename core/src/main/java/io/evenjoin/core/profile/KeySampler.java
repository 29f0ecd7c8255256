package io.evenjoin.core.profile;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Profiles one task's rows: it keeps the key hash of one row in every stride, and counts repeats. The row is
 * chosen anew within each stride, so neither a run of equal keys nor a periodic pattern can hide. The stride doubles
 * whenever the sample is full.
 */
public final class KeySampler {
    /** The most keys in one task's profile. */
    public static final int MAX_KEYS = 1024;

    private static final int MAX_SAMPLES = 1 << 15;

    /** The rows whose band values reach the driver, for each side, if it has two tasks a core. */
    private static final int BAND_ROWS = 1 << 17;

    private static final int MIN_BAND_ROWS = 16;

    /** Beyond this many tasks a core, those of both sides together, each keeps fewer band values. */
    private static final int MAX_TASKS_PER_CORE = 16;

    /** The most rows of {@link LowKeys} that all tasks keep together. */
    private static final int LOW_ROWS = 1 << 15;

    private static final int MIN_LOW_ROWS = 32;

    private final Side side;
    private final Key key;
    private final KeyHash hash;
    private final int task;
    private long[] samples = new long[1024];
    private long[] hashes = new long[0];
    private List<Integer> bandColumns = List.of();
    private long[][] bandValues = new long[0][];
    private LowKeys.Sampler lowKeys = new LowKeys.Sampler(List.of(), MIN_LOW_ROWS);
    private int maxBandRows;
    private int sampleCount;
    private long stride;
    private long rows;
    private long strideStart;

    public KeySampler(Side side, Key key, KeyHash hash, int stride) {
        this(side, key, hash, stride, 0);
    }

    /** @param task makes the tasks look at different positions, in case a key has the same ones in every file */
    public KeySampler(Side side, Key key, KeyHash hash, int stride, int task) {
        this.task = task;
        this.side = side;
        this.key = key;
        this.hash = hash;
        this.stride = stride;
    }

    /** Also samples these columns, one for each bound of a band. Call it before the first batch. */
    public KeySampler withBand(List<Integer> columns, int cores, int tasks) {
        bandColumns = columns;
        lowKeys = new LowKeys.Sampler(columns, Math.max(MIN_LOW_ROWS, LOW_ROWS / Math.max(MAX_TASKS_PER_CORE, tasks)));
        bandValues = new long[columns.size()][samples.length];
        int shares = 2 * Math.max(cores, tasks / MAX_TASKS_PER_CORE);
        maxBandRows = columns.isEmpty() ? 0 : Math.max(MIN_BAND_ROWS, BAND_ROWS / shares);
        return this;
    }

    public void add(Batch batch) {
        if (hashes.length < batch.rows()) {
            hashes = new long[batch.rows()];
        }
        hash.hash(key, batch, hashes);
        boolean[] unmatchable = key.unmatchable(batch);
        for (long next = nextRow(); next < rows + batch.rows(); next = nextRow()) {
            int row = (int) (next - rows);
            strideStart += stride;
            if (unmatchable == null || !unmatchable[row]) {
                keep(batch, row);
            }
        }
        lowKeys.add(batch, hashes, unmatchable);
        rows += batch.rows();
    }

    /**
     * Returns the profile. It lists only keys that were sampled at least twice, because nearly every key that was
     * sampled once is cold.
     */
    public Profile profile() {
        List<KeyCount> keys = repeatedKeys();
        keys.sort(Comparator.comparingLong(count -> -count.rows(side)));
        return new Profile(
                Both.of(each -> each == side ? rows : 0L),
                Both.of(each -> each == side ? Math.min(rows, stride) / 2 : 0L),
                new ArrayList<>(keys.subList(0, Math.min(keys.size(), MAX_KEYS))),
                Both.of(each -> each == side ? bandRows() : BandRows.NONE),
                Both.of(each -> each == side ? lowKeys.sample() : LowKeys.NONE));
    }

    /** Returns all the sampled hashes. */
    public KeySample sample() {
        return new KeySample(
                task, side, rows, stride, Arrays.copyOf(samples, sampleCount), bandRows(), lowKeys.sample());
    }

    private BandRows bandRows() {
        return new BandRows(Arrays.copyOf(samples, sampleCount), bandValues).thinnedTo(maxBandRows);
    }

    private List<KeyCount> repeatedKeys() {
        int mask = Integer.highestOneBit(sampleCount + 1) * 4 - 1;
        long[] cells = new long[mask + 1];
        int[] counts = new int[mask + 1];
        for (int i = 0; i < sampleCount; i++) {
            int cell = (int) samples[i] & mask;
            while (counts[cell] != 0 && cells[cell] != samples[i]) {
                cell = (cell + 1) & mask;
            }
            cells[cell] = samples[i];
            counts[cell]++;
        }
        List<KeyCount> keys = new ArrayList<>();
        for (int cell = 0; cell <= mask; cell++) {
            if (counts[cell] > 1) {
                keys.add(KeyCount.of(cells[cell], side, counts[cell] * stride));
            }
        }
        return keys;
    }

    private long nextRow() {
        return strideStart + Key.reduce(Key.mix(strideStart + hash.seed() + ((long) task << 40)), (int) stride);
    }

    private void keep(Batch batch, int row) {
        if (sampleCount == MAX_SAMPLES) {
            thin();
        } else if (sampleCount == samples.length) {
            samples = Arrays.copyOf(samples, 2 * sampleCount);
            Arrays.setAll(bandValues, bound -> Arrays.copyOf(bandValues[bound], samples.length));
        }
        for (int bound = 0; bound < bandValues.length; bound++) {
            bandValues[bound][sampleCount] = ((LongColumn) batch.column(bandColumns.get(bound))).values()[row];
        }
        samples[sampleCount++] = hashes[row];
    }

    private void thin() {
        sampleCount /= 2;
        stride *= 2;
        for (int i = 0; i < sampleCount; i++) {
            int kept = 2 * i + (int) (Key.mix(hash.seed() + stride + i) & 1);
            samples[i] = samples[kept];
            for (long[] values : bandValues) {
                values[i] = values[kept];
            }
        }
    }
}
