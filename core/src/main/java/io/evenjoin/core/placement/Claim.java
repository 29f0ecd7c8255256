package io.evenjoin.core.placement;

import java.io.Serializable;
import java.time.Duration;
import java.util.List;

/**
 * An attempt's request for its next unit. It also says that the attempt has joined the unit before.
 *
 * @param task the number that {@link StageClaims#newTasks} gave its task
 * @param attempt unique among the stage's attempts
 * @param replies how many replies the attempt has had. A claim that is sent again has the same count, and gets the same
 *     reply.
 */
public record Claim(int task, long attempt, int replies) implements Serializable {
    /** What the attempt is to do. */
    public sealed interface Reply extends Serializable {}

    /** @param ahead the units that will probably follow. The attempt may fetch them, but they are not yet its own. */
    public record Join(int unit, List<Integer> ahead) implements Reply {}

    /** The worker is at its cap, or a race is still open. The attempt claims again after the pause. */
    public record Wait(Duration pause) implements Reply {}

    /** The attempt has lost a race, or is a speculative one that must free its core. It ends as killed, with no result. */
    public record Leave() implements Reply {}

    /** The attempt closes its files, and reports the units that it has joined. */
    public record Finish() implements Reply {}
}
