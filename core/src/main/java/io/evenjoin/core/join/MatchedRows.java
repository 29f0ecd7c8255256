package io.evenjoin.core.join;

import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.ShuffleBlock;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Which rows of a buffer have found a match. Between tasks a row is identified by its shuffle block and its position
 * there, which are the same in every tile that fetches it.
 */
final class MatchedRows {
    private final SpillableBuffer buffer;
    private final BitSet rows;

    MatchedRows(SpillableBuffer buffer) {
        this.buffer = buffer;
        rows = new BitSet(Math.toIntExact(buffer.rows()));
    }

    BitSet rows() {
        return rows;
    }

    /** Returns the positions of the matched rows in each shuffle block, which a tile reports to the driver. */
    Map<ShuffleBlock.Id, RoaringBitmap> byBlock() {
        Map<ShuffleBlock.Id, RoaringBitmap> result = new HashMap<>();
        int start = 0;
        for (Frame.Header frame : buffer.headers()) {
            BitSet inFrame = rows.get(start, start + frame.rows());
            for (int from = inFrame.nextSetBit(0); from >= 0; ) {
                int to = inFrame.nextClearBit(from);
                result.computeIfAbsent(blockOf(frame), any -> new RoaringBitmap())
                        .add(frame.firstRow() + from, frame.firstRow() + to);
                from = inFrame.nextSetBit(to);
            }
            start += frame.rows();
        }
        result.values().forEach(RoaringBitmap::runOptimize);
        return result;
    }

    /**
     * Marks the rows that tiles have reported as matched. A block's whole bitmap is applied at its first frame,
     * which relies on its frames being adjacent in the buffer.
     */
    void addAll(Map<ShuffleBlock.Id, RoaringBitmap> byBlock) {
        int start = 0;
        for (Frame.Header frame : buffer.headers()) {
            RoaringBitmap matched = byBlock.get(blockOf(frame));
            if (matched != null && frame.firstRow() == 0) {
                int blockStart = start;
                matched.forEach((int row) -> rows.set(blockStart + row));
            }
            start += frame.rows();
        }
    }

    private static ShuffleBlock.Id blockOf(Frame.Header frame) {
        return new ShuffleBlock.Id(frame.partition(), frame.mapper());
    }
}
