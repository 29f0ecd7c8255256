package io.evenjoin.core.round;

import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.task.WorkUnit;

/** Is told of each finished unit exactly once, on the driver, when the stage of its winning attempt has ended. */
interface UnitListener {
    /** The outcome may leave some of the unit's rows to a later stage or round. */
    void finished(String worker, WorkUnit unit, TileOutcome outcome);
}
