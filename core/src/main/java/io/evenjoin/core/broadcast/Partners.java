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
 *
 * @param cells two words each: a hash, and then its rows above its bytes. A side that is small enough to broadcast fits those.
 */
public record Partners(KeyHash hash, long[] cells) {
    private static final int BYTES_BITS = 40;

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

    static Partners of(KeyHash hash, List<Rows> parts) {
        int allRows = parts.stream().mapToInt(part -> part.hashes().length).sum();
        Partners partners = new Partners(hash, new long[Integer.highestOneBit(allRows + allRows / 2 + 1) * 4]);
        for (Rows part : parts) {
            for (int row = 0; row < part.hashes().length; row++) {
                int cell = partners.cellOf(part.hashes()[row]);
                partners.cells[cell] = part.hashes()[row];
                partners.cells[cell + 1] += (1L << BYTES_BITS) + part.sizes()[row];
            }
        }
        return partners;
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
                    long sizes = cells[cellOf(ofBatch[row]) + 1];
                    int rows = (int) (sizes >>> BYTES_BITS);
                    matched += Integer.signum(rows);
                    partners += rows;
                    partnerBytes += (double) (sizes & ((1L << BYTES_BITS) - 1));
                    most = Math.max(most, rows);
                }
            }
            scanned += batch.rows();
        }
        return new Counts(scanned, matched, new Volume((double) partners, partnerBytes), most);
    }

    /** Returns the index of the hash's cell, or of the empty one where it would be. */
    private int cellOf(long ofKey) {
        int mask = cells.length - 2;
        int cell = (int) ofKey & mask;
        while (cells[cell + 1] != 0 && cells[cell] != ofKey) {
            cell = (cell + 2) & mask;
        }
        return cell;
    }
}
