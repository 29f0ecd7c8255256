package io.evenjoin.spark.rows;

import io.evenjoin.core.join.PairFilter;
import io.evenjoin.core.result.RowPairs;

/**
 * The condition of a semi or anti join. Such a join goes on after an error, so it must then see the pairs one by one.
 * Until the first error it can use the quicker loop. For use in one task.
 */
final class LoopUntilError implements PairFilter {
    private final PairLoop loop;
    private final PairFilter oneByOne;
    private boolean hasFailed;

    LoopUntilError(PairLoop loop, PairFilter oneByOne) {
        this.loop = loop;
        this.oneByOne = oneByOne;
    }

    @Override
    public int retain(RowPairs candidates) {
        if (!hasFailed) {
            try {
                return loop.retain(candidates);
            } catch (Exception error) {
                // The loop moves no pair before it has evaluated them all.
                hasFailed = true;
            }
        }
        return oneByOne.retain(candidates);
    }
}
