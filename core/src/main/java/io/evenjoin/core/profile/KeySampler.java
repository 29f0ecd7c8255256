package io.evenjoin.core.profile;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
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
    private static final int MAX_SAMPLES = 1 << 15;
    private static final int MAX_KEYS = 1024;

    private final Side side;
    private final Key key;
    private final KeyHash hash;
    private final int task;
    private long[] samples = new long[1024];
    private long[] hashes = new long[0];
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
                keep(hashes[row]);
            }
        }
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
                new ArrayList<>(keys.subList(0, Math.min(keys.size(), MAX_KEYS))));
    }

    /** Returns all the sampled hashes. */
    public KeySample sample() {
        return new KeySample(task, side, rows, stride, Arrays.copyOf(samples, sampleCount));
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

    private void keep(long sample) {
        if (sampleCount == MAX_SAMPLES) {
            thin();
        } else if (sampleCount == samples.length) {
            samples = Arrays.copyOf(samples, 2 * sampleCount);
        }
        samples[sampleCount++] = sample;
    }

    private void thin() {
        sampleCount /= 2;
        stride *= 2;
        for (int i = 0; i < sampleCount; i++) {
            samples[i] = samples[2 * i + (int) (Key.mix(hash.seed() + stride + i) & 1)];
        }
    }
}
