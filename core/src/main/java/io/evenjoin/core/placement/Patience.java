package io.evenjoin.core.placement;

import io.evenjoin.core.batch.Volume;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * What a join waits for, for the sake of an even load.
 *
 * @param awaitsHeld whether it waits for the executors that other jobs hold. They then count as its workers.
 * @param forHeld how long it does so
 * @param forMissing how long it waits for executors that take no task, and under {@link UnevenLoad#REFUSED} for those
 *     that are lost or have not come
 * @param forMinority the same, while a majority is there
 * @param smallJob the load that one worker may have alone
 */
public record Patience(
        UnevenLoad unevenLoad,
        boolean awaitsHeld,
        Duration forHeld,
        Duration forMissing,
        Duration forMinority,
        Volume smallJob) {
    /** What happens if the workers that are there cannot keep the plain bound. */
    public enum UnevenLoad {
        /** They go on, each within its share by available time. */
        BY_TIME,
        /** Likewise, and a stage that stalls has no cap at all. */
        ACCEPTED,
        /** They wait for the others, and the join fails if other jobs hold those for too long. */
        REFUSED
    }

    public Patience forMissingAtMost(Duration limit) {
        return new Patience(
                unevenLoad,
                awaitsHeld,
                forHeld,
                Collections.min(List.of(forMissing, limit)),
                Collections.min(List.of(forMinority, limit)),
                smallJob);
    }

    public boolean awaitsMissing() {
        return unevenLoad == UnevenLoad.REFUSED;
    }
}
