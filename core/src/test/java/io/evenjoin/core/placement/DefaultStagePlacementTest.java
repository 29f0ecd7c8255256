package io.evenjoin.core.placement;

import io.evenjoin.core.KnownBug;
import org.junit.jupiter.api.Test;

/** All the same cases under the default, which waits for no missing worker. */
class DefaultStagePlacementTest extends StagePlacementTest {
    DefaultStagePlacementTest() {
        awaitsMissing = false;
    }

    /** The one worker that is there takes every task. */
    @Test
    @KnownBug("K73")
    @Override
    void norWhileOthersAreYetToCome() {
        super.norWhileOthersAreYetToCome();
    }
}
