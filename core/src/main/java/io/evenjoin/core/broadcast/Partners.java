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
 * How many rows and bytes a small side has of each key, in an open-addressing table by routing hash. Looking up the
 * large side's keys in it tells, before any row moves, what each of its splits would emit. Keys with equal hashes count
 * as one, which can only make that too high.
 *
 * @param cells two words for each key: its hash, and then its rows in the high 24 bits and its bytes in the low 40. The
 *     counts of a side that is small enough to broadcast fit in those.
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
     * The partners of some rows of the large side, where a partner is any row with the same key. The rows' bytes are
     * those of the columns that were read.
     *
     * @param matched the scanned rows that have a partner
     * @param paired those rows, once for each partner
     * @param partnerBytes of the partners, summed over the rows
     * @param mostPartners of any one row
     */
    public record Counts(Volume scanned, Volume matched, Volume paired, double partnerBytes, int mostPartners)
            implements Serializable {
        /** Returns the same counts for rows that all have this many bytes. */
        Counts withWidth(double bytes) {
            Volume row = new Volume(1, bytes);
            return new Counts(
                    row.times(scanned.rows()),
                    row.times(matched.rows()),
                    row.times(paired.rows()),
                    partnerBytes,
                    mostPartners);
        }
    }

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
        Counts counts = new Counts(Volume.NONE, Volume.NONE, Volume.NONE, 0, 0);
        long[] hashes = new long[0];
        long[] widths = new long[0];
        while (batches.hasNext()) {
            Batch batch = batches.next();
            if (hashes.length < batch.rows()) {
                hashes = new long[batch.rows()];
                widths = new long[batch.rows()];
            }
            hash.hash(key, batch, hashes);
            batch.sizeOfEachRow(widths);
            counts = add(counts, batch, key.unmatchable(batch), hashes, widths);
        }
        return counts;
    }

    private Counts add(Counts before, Batch batch, boolean[] unmatchable, long[] hashes, long[] widths) {
        long matched = 0;
        long matchedBytes = 0;
        long pairs = 0;
        long pairedBytes = 0;
        long partnerBytes = 0;
        int most = before.mostPartners();
        for (int row = 0; row < batch.rows(); row++) {
            long sizes = unmatchable != null && unmatchable[row] ? 0 : cells[cellOf(hashes[row]) + 1];
            int partners = (int) (sizes >>> BYTES_BITS);
            matched += Integer.signum(partners);
            matchedBytes += Integer.signum(partners) * widths[row];
            pairs += partners;
            pairedBytes += partners * widths[row];
            partnerBytes += sizes & ((1L << BYTES_BITS) - 1);
            most = Math.max(most, partners);
        }
        return new Counts(
                before.scanned().plus(new Volume(batch.rows(), (double) batch.sizeBytes(0, batch.rows()))),
                before.matched().plus(new Volume((double) matched, (double) matchedBytes)),
                before.paired().plus(new Volume((double) pairs, (double) pairedBytes)),
                before.partnerBytes() + (double) partnerBytes,
                most);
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
