package io.evenjoin.core.plan;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Parcel;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** Some left rows and some right rows that one task joins in one go. */
public sealed interface TilePlan extends Serializable {
    Fetch fetch();

    /**
     * A bucket of the hash shuffle. It holds all the rows of its keys, so it pads them itself.
     *
     * @param maxKeyPairs a key with more pairs is passed on to the next round
     * @param passedOn keys that are passed on whatever their size, as when an earlier run is replayed
     */
    record Bucket(Fetch fetch, double maxKeyPairs, List<Long> passedOn) implements TilePlan {}

    /**
     * A left chunk and a right chunk of a hot key.
     *
     * @param shared whether a side's rows are in other tiles too; then this one reports their matches and pads nothing
     */
    record Chunks(Fetch fetch, KeyPath path, Both<Boolean> shared) implements TilePlan {}

    /**
     * Rows of one side whose fate is known: those with null keys or no partners, and those whose tiles have all reported.
     *
     * @param matched each parcel's rows that found a match
     */
    record Padding(Fetch fetch, Map<Parcel.Id, RoaringBitmap> matched) implements TilePlan {}

    /** One chunk of a giant key, to be stored as it is. All its rows have partners. */
    record Packed(Fetch fetch, long product) implements TilePlan {}

    /** Whether this is the one owner of the padding of its rows on that side. */
    default boolean owns(Side side) {
        return !(this instanceof Chunks chunks && chunks.shared().on(side));
    }
}
