package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.KeyRanges;
import io.evenjoin.core.spec.JoinSpec;
import java.io.Serializable;

/**
 * The rows that one wave routes: those of some keys, or a part of them if a single key is too large for the disks. Then each
 * mapper deals that key's rows of one side to the parts in turn, and every part gets all its rows of the other side.
 *
 * <pre>
 *   left rows of the key    a b c d e        part 0: a c e  with  x y
 *   right rows of the key   x y              part 1: b d    with  x y
 * </pre>
 *
 * @param divided the sides whose rows are dealt out. For the null keys that is both, since they have no partners.
 */
public record Wave(KeyRanges keys, Both<Boolean> divided, int part, int parts) implements Serializable {
    public static final Wave ALL = of(KeyRanges.ALL);

    public static Wave of(KeyRanges keys) {
        return new Wave(keys, Both.of(side -> false), 0, 1);
    }

    /**
     * Whether a key's rows on this side can be joined in parts. No part knows whether a row of the other side matches in another.
     * So the result must not depend on that, or they must all match in every part, as they do without a condition.
     * {@link io.evenjoin.core.round.RowAccounting} checks that none is padded.
     */
    public static boolean mayDivide(JoinSpec spec, Side side) {
        boolean othersAreDecided =
                !spec.type().tracksMatches(side.other()) || (spec.type().emitsPairs() && !spec.conditional());
        return othersAreDecided && (side == Side.LEFT || !spec.band().asOf());
    }

    /** Whether each of several parts has all of this side's rows. */
    public boolean repeats(Side side) {
        return parts > 1 && !divided.on(side);
    }

    /** Whether its keys are finished with it. */
    public boolean isLastPart() {
        return part == parts - 1;
    }
}
