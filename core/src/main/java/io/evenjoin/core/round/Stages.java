package io.evenjoin.core.round;

import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskCost;
import java.io.Serializable;
import java.util.List;

/**
 * The stages that the rounds run on a cluster. Each call runs one stage to its end, and recovers from failures itself.
 */
public interface Stages {
    /**
     * The input of one mapper of a later round: some deferred rows in the previous round's shuffle.
     *
     * @param reduces whether the mapper routes only what a {@link io.evenjoin.core.join.SemiJoinReduction} keeps of
     *     them
     */
    record Source(Fetch fetch, TaskCost cost, boolean reduces) implements Serializable {
        Source(Fetch fetch, TaskCost cost) {
            this(fetch, cost, false);
        }
    }

    /**
     * The winning attempt of a task, with an outcome for each of its units, or for the first few if blocks were lost.
     */
    record Finished(String worker, List<TileOutcome> outcomes) implements Serializable {
        /**
         * The result of a task that did not run, and whose units the caller must pack into new tasks. It never occurs
         * in a stage whose tasks each have one unit.
         */
        public static final Finished NOTHING = new Finished("", List.of());
    }

    /** Scans both tables and routes their rows into the first round's shuffle. */
    ShuffleCounts routeInput(Routes routes);

    /** Routes deferred rows into the next round's shuffle, with one mapper for each source, in their order. */
    ShuffleCounts routeAgain(Routes routes, List<Source> sources);

    /** Called after each routing with the total pairs of all the hot keys that are known so far. */
    default void expect(double pairs) {}

    /** Runs tasks that join or pad, and returns one result for each, in order. */
    List<Finished> join(String stage, List<Task> tasks);
}
