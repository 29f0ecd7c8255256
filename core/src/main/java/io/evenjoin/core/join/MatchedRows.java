package io.evenjoin.core.join;

import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.ShuffleBlock;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Which rows of a spool have found a match. Between tasks a row is known by its parcel and its position there, which is
 * the same in every tile that fetches it.
 */
final class MatchedRows {
    private final SpillableBuffer spool;
    private final BitSet rows;

    MatchedRows(SpillableBuffer spool) {
        this.spool = spool;
        rows = new BitSet(Math.toIntExact(spool.rows()));
    }

    BitSet rows() {
        return rows;
    }

    Map<ShuffleBlock.Id, RoaringBitmap> byParcel() {
        Map<ShuffleBlock.Id, RoaringBitmap> result = new HashMap<>();
        int start = 0;
        for (Frame.Header block : spool.headers()) {
            BitSet inBlock = rows.get(start, start + block.rows());
            for (int from = inBlock.nextSetBit(0); from >= 0; ) {
                int to = inBlock.nextClearBit(from);
                result.computeIfAbsent(parcelOf(block), any -> new RoaringBitmap())
                        .add(block.firstRow() + from, block.firstRow() + to);
                from = inBlock.nextSetBit(to);
            }
            start += block.rows();
        }
        result.values().forEach(RoaringBitmap::runOptimize);
        return result;
    }

    void addAll(Map<ShuffleBlock.Id, RoaringBitmap> byParcel) {
        int start = 0;
        for (Frame.Header block : spool.headers()) {
            RoaringBitmap matched = byParcel.get(parcelOf(block));
            if (matched != null && block.firstRow() == 0) {
                int parcelStart = start;
                matched.forEach((int row) -> rows.set(parcelStart + row));
            }
            start += block.rows();
        }
    }

    private static ShuffleBlock.Id parcelOf(Frame.Header block) {
        return new ShuffleBlock.Id(block.slot(), block.mapper());
    }
}
