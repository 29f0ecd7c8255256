package io.evenjoin.core.join;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.PackedRowCounts;
import io.evenjoin.core.shuffle.KeyOrder;
import io.evenjoin.core.shuffle.ShuffleBlock;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * What became of a unit's rows, as its task reports it to the driver.
 *
 * @param pairs the pairs emitted, apart from packed ones
 * @param matched for a side that this unit does not own, the rows that found a match here
 * @param deferred the hot keys that a bucket found and left for the next round
 * @param bytesScanned the size of the rows that it read from files, and not from the shuffle
 * @param bytesEmitted the sum of its output's {@link io.evenjoin.core.result.OutputBatch#bytes bytes}
 * @param keptMatches 0, or the {@link BlockMatches#checksum checksum} of matches that were too many for the driver,
 *     and have stayed on the worker
 * @param deferredBytes the size of all the rows that it deferred if they were collected as {@link DeferredRows}, or else zero
 */
public record TileOutcome(
        long pairs,
        Both<Rows> rows,
        Map<ShuffleBlock.Id, RoaringBitmap> matched,
        List<KeyCount> deferred,
        long spilledBytes,
        PackedRowCounts packed,
        long bytesScanned,
        double bytesEmitted,
        Remainder remainder,
        long keptMatches,
        long deferredBytes)
        implements Serializable {
    public TileOutcome(
            long pairs,
            Both<Rows> rows,
            Map<ShuffleBlock.Id, RoaringBitmap> matched,
            List<KeyCount> deferred,
            long spilledBytes,
            PackedRowCounts packed,
            long bytesScanned,
            double bytesEmitted,
            Remainder remainder) {
        this(pairs, rows, matched, deferred, spilledBytes, packed, bytesScanned, bytesEmitted, remainder, 0, 0);
    }

    /**
     * The row counts of one side. Each is counted where it happens, so that the sums can be checked.
     *
     * @param unpaired the rows that were emitted beside padding
     * @param omitted the rows that this unit owns and that need not be emitted so
     */
    public record Rows(long received, long unpaired, long omitted, long deferred) implements Serializable {}

    /**
     * What a unit left undone because it would have exceeded its budget. A hot key's tile leaves all or nothing.
     *
     * @param fromRank where in its {@link KeyOrder} a bucket stopped
     * @param output a lower bound on what is left to emit
     */
    public record Remainder(long fromRank, Volume output) implements Serializable {
        public static final Remainder NONE = new Remainder(KeyOrder.END, Volume.NONE);

        public boolean exists() {
            return fromRank < KeyOrder.END;
        }
    }

    /** Returns the counts alone. */
    public TileOutcome withoutMatches() {
        return withKeptMatches(0);
    }

    public TileOutcome withKeptMatches(long checksum) {
        return new TileOutcome(
                pairs,
                rows,
                Map.of(),
                deferred,
                spilledBytes,
                packed,
                bytesScanned,
                bytesEmitted,
                remainder,
                checksum,
                deferredBytes);
    }

    TileOutcome withDeferredBytes(long bytes) {
        return new TileOutcome(
                pairs,
                rows,
                matched,
                deferred,
                spilledBytes,
                packed,
                bytesScanned,
                bytesEmitted,
                remainder,
                keptMatches,
                bytes);
    }

    public long rowsReceived() {
        return rows.left().received() + rows.right().received();
    }

    public boolean defersRows() {
        return rows.left().deferred() + rows.right().deferred() > 0;
    }

    public long rowsEmitted() {
        return pairs + packed.stored() + rows.left().unpaired() + rows.right().unpaired();
    }
}
