package io.evenjoin.spark.execution.streamed;

import org.apache.spark.util.AccumulatorV2;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of a streamed join's table that have matched in any mapper. The driver holds one bitmap, however many mappers
 * there are. A task adds once, as it ends. All attempts of a task find the same rows, so it does not matter which count.
 */
final class MatchUnion extends AccumulatorV2<RoaringBitmap, RoaringBitmap> {
    private static final long serialVersionUID = 1;

    private volatile RoaringBitmap rows = new RoaringBitmap();

    /** Makes a new bitmap, because a heartbeat may be serialising the old one. */
    @Override
    public void add(RoaringBitmap ofTask) {
        rows = RoaringBitmap.or(rows, ofTask);
    }

    @Override
    public synchronized void merge(AccumulatorV2<RoaringBitmap, RoaringBitmap> ofTask) {
        rows.or(((MatchUnion) ofTask).rows);
    }

    @Override
    public synchronized RoaringBitmap value() {
        return rows.clone();
    }

    @Override
    public boolean isZero() {
        return rows.isEmpty();
    }

    @Override
    public MatchUnion copy() {
        MatchUnion copy = new MatchUnion();
        copy.rows = value();
        return copy;
    }

    @Override
    public void reset() {
        rows = new RoaringBitmap();
    }
}
