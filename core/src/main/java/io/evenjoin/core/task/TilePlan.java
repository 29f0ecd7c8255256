package io.evenjoin.core.task;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.KeyOrder;
import io.evenjoin.core.shuffle.ShuffleBlock;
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
     * @param deferred keys that are passed on whatever their size, as when an earlier run is replayed
     * @param joinedBelow likewise, it passes on all the keys from this {@link KeyOrder place} on
     */
    record Bucket(Fetch fetch, Budget budget, List<Long> deferred, long joinedBelow) implements TilePlan {
        public Bucket(Fetch fetch, Budget budget) {
            this(fetch, budget, List.of(), KeyOrder.END);
        }
    }

    /**
     * How much a bucket may do. It passes the rest on to the next round.
     *
     * @param keyPairs the pairs of one key that it may look at
     */
    record Budget(double keyPairs, Volume keyOutput, Volume output) implements Serializable {
        public static final Budget UNLIMITED = new Budget(Double.POSITIVE_INFINITY, Volume.UNLIMITED, Volume.UNLIMITED);
    }

    /**
     * A left chunk and a right chunk of a hot key.
     *
     * @param shared whether a side's rows are in other tiles too; then this one reports their matches and pads nothing
     * @param budget if it finds that it would emit more, it emits nothing and reports how much
     */
    record Chunks(Fetch fetch, KeyPath path, Both<Boolean> shared, TileShare share, Volume budget) implements TilePlan {
        public Chunks(Fetch fetch, KeyPath path, Both<Boolean> shared) {
            this(fetch, path, shared, TileShare.WHOLE, Volume.UNLIMITED);
        }

        public Chunks withBudget(Volume output) {
            return new Chunks(fetch, path, shared, share, output);
        }
    }

    /**
     * Rows of one side whose fate is known: those with null keys or no partners, and those whose tiles have all reported.
     *
     * @param matched each parcel's rows that found a match
     */
    record Padding(Fetch fetch, Map<ShuffleBlock.Id, RoaringBitmap> matched) implements TilePlan {}

    /** One chunk of a giant key, to be stored as it is. All its rows have partners. */
    record Packed(Fetch fetch, long product) implements TilePlan {}

    /** Whether this is the one owner of the padding of its rows on that side. */
    default boolean owns(Side side) {
        return !(this instanceof Chunks chunks && chunks.shared().on(side));
    }
}
