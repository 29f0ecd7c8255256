package io.evenjoin.core.broadcast;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * How many rows and bytes a small side has of each key, in an open-addressing table by routing hash. Looking up the large side's keys
 * in it tells, before any row moves, what each of its splits would emit. Keys with equal hashes count as one, which can only make that
 * too high.
 */
public final class Partners implements Serializable {
    private static final long serialVersionUID = 1;

    private final KeyHash hash;
    private final long[] hashes;
    private final int[] rows;
    private final float[] bytes;

    /** The hash and the size of each row of one mapper, except for the rows that can match nothing. */
    public record Rows(long[] hashes, int[] sizes) implements Serializable {
        public static Rows of(KeyHash hash, Key key, Iterator<Batch> batches) {
            LongStream.Builder hashes = LongStream.builder();
            IntStream.Builder sizes = IntStream.builder();
            batches.forEachRemaining(batch -> {
                long[] ofBatch = new long[batch.rows()];
                hash.hash(key, batch, ofBatch);
                boolean[] unmatchable = key.unmatchable(batch);
                for (int row = 0; row < batch.rows(); row++) {
                    if (unmatchable == null || !unmatchable[row]) {
                        hashes.add(ofBatch[row]);
                        sizes.add((int) batch.sizeBytes(row, row + 1));
                    }
                }
            });
            return new Rows(hashes.build().toArray(), sizes.build().toArray());
        }

        Volume volume() {
            return new Volume(
                    sizes.length, Arrays.stream(sizes).asDoubleStream().sum());
        }
    }

    /**
     * The partners of some rows of the large side, where a partner is any row with the same key.
     *
     * @param rows all that were scanned
     * @param matchedRows those that have a partner
     * @param partners summed over the rows
     * @param mostPartners of any one row
     */
    public record Counts(long rows, long matchedRows, Volume partners, int mostPartners) implements Serializable {}

    Partners(KeyHash hash, List<Rows> parts) {
        this.hash = hash;
        int allRows = parts.stream().mapToInt(part -> part.hashes().length).sum();
        hashes = new long[Integer.highestOneBit(allRows + allRows / 2 + 1) * 2];
        rows = new int[hashes.length];
        bytes = new float[hashes.length];
        for (Rows part : parts) {
            for (int row = 0; row < part.hashes().length; row++) {
                int cell = cellOf(part.hashes()[row]);
                hashes[cell] = part.hashes()[row];
                rows[cell]++;
                bytes[cell] += (float) part.sizes()[row];
            }
        }
    }

    public Counts count(Key key, Iterator<Batch> batches) {
        long scanned = 0;
        long matched = 0;
        long partners = 0;
        double partnerBytes = 0;
        int most = 0;
        long[] ofBatch = new long[0];
        while (batches.hasNext()) {
            Batch batch = batches.next();
            ofBatch = ofBatch.length < batch.rows() ? new long[batch.rows()] : ofBatch;
            hash.hash(key, batch, ofBatch);
            boolean[] unmatchable = key.unmatchable(batch);
            for (int row = 0; row < batch.rows(); row++) {
                if (unmatchable == null || !unmatchable[row]) {
                    int cell = cellOf(ofBatch[row]);
                    matched += Integer.signum(rows[cell]);
                    partners += rows[cell];
                    partnerBytes += bytes[cell];
                    most = Math.max(most, rows[cell]);
                }
            }
            scanned += batch.rows();
        }
        return new Counts(scanned, matched, new Volume((double) partners, partnerBytes), most);
    }

    /** Returns the hash's cell, or the empty one where it would be. */
    private int cellOf(long ofKey) {
        int mask = hashes.length - 1;
        int cell = (int) ofKey & mask;
        while (rows[cell] != 0 && hashes[cell] != ofKey) {
            cell = (cell + 1) & mask;
        }
        return cell;
    }
}
