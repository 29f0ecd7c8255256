package io.evenjoin.core.join;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.PackedRows;
import io.evenjoin.core.shuffle.Parcel;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * What became of a tile's rows.
 *
 * @param pairs the pairs emitted, apart from packed ones
 * @param matched for a side that this tile does not own, the rows that found a match here
 * @param passedOn the keys left for the next round
 * @param bytesEmitted the sum of its pieces' {@link io.evenjoin.core.result.Piece#bytes}
 */
public record TileOutcome(
        long pairs,
        Both<Rows> rows,
        Map<Parcel.Id, RoaringBitmap> matched,
        List<KeyCount> passedOn,
        long spilledBytes,
        PackedRows packed,
        double bytesEmitted)
        implements Serializable {
    public TileOutcome(
            long pairs,
            Both<Rows> rows,
            Map<Parcel.Id, RoaringBitmap> matched,
            List<KeyCount> passedOn,
            long spilledBytes) {
        this(pairs, rows, matched, passedOn, spilledBytes, PackedRows.NONE, 0);
    }

    /**
     * One side's rows. Each is counted where it happens, so that the sums can be checked.
     *
     * @param alone emitted beside padding
     * @param settled owned here, and found to need no such row
     */
    public record Rows(long received, long alone, long settled, long passedOn) implements Serializable {}

    public long rowsEmitted() {
        return pairs + packed.stored() + rows.left().alone() + rows.right().alone();
    }
}
