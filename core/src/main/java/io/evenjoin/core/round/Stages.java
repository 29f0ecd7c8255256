package io.evenjoin.core.round;

import io.evenjoin.core.join.DeferredRows;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.task.ClaimableUnits;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.core.task.WorkUnit;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The stages that the rounds run on a cluster. Each call runs one stage to its end, and recovers from failures itself.
 */
public interface Stages {
    /**
     * The input of one mapper of a later round: some deferred rows in the previous round's shuffle.
     *
     * @param reduces whether the mapper routes only what a {@link io.evenjoin.core.join.SemiJoinReduction} keeps of
     *     them
     * @param keys null, or the only keys of the fetch that are routed, as {@link DeferredRows}
     * @param horizon null, or that of the tile whose far rows are what the reduction keeps
     */
    record Source(Fetch fetch, TaskCost cost, boolean reduces, DeferredRows.Keys keys, WorkUnit.Horizon horizon)
            implements Serializable {
        Source(Fetch fetch, TaskCost cost, boolean reduces, DeferredRows.Keys keys) {
            this(fetch, cost, reduces, keys, null);
        }

        Source(Fetch fetch, TaskCost cost, boolean reduces) {
            this(fetch, cost, reduces, null);
        }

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

    /** An attempt whose files count, with the indexes of the units that it has claimed and joined. */
    record Claimed(List<Integer> units, Finished finished) {}

    /**
     * A unit whose matches have stayed on its worker.
     *
     * @param checksum see {@link TileOutcome#keptMatches}
     * @param paddingByBlock the number of the unit that pads each of its shuffle blocks, if any does
     */
    record KeptMatches(WorkUnit unit, long checksum, Map<ShuffleBlock.Id, Integer> paddingByBlock)
            implements Serializable {}

    /** A unit that pads, with the place of all its matches, and how many of its rows have one. */
    record Gathered(WorkUnit.Padding unit, long matchedRows) {}

    /** Stages whose tasks claim their units. */
    interface Claims {
        /**
         * In about how many parts the stage "join 1" should finish its keys, or zero if nobody keeps a record of them. It is
         * asked just before that stage.
         */
        int recordedSteps();

        /**
         * Runs tasks that claim these units, until each is in the files of one attempt that counts.
         *
         * @param tracker gets each attempt as soon as its files count
         */
        List<Claimed> join(String stage, ClaimableUnits units, Optional<KeyTracker> tracker);
    }

    /** Scans both tables and routes their rows into the first round's shuffle. */
    ShuffleCounts routeInput(Routes routes);

    /** Whether so many workers are busy or away that the rest have little room under the bound on the load. */
    default boolean hasBareMajority() {
        return false;
    }

    /** Routes deferred rows into the next round's shuffle, with one mapper for each source, in their order. */
    ShuffleCounts routeAgain(Routes routes, List<Source> sources);

    /** Called after each routing with the total pairs of all the hot keys that are known so far. */
    default void expect(double pairs) {}

    /** Is told of the units of a round's stage "join" before they run, unless there are none. */
    default void planned(List<Task> units) {}

    /** Runs tasks that join or pad, and returns one result for each, in order. */
    List<Finished> join(String stage, List<Task> tasks);

    /** Returns how to run a stage by claims, if that is to be done in place of {@link #join}. */
    default Optional<Claims> claims() {
        return Optional.empty();
    }

    /** Like {@link #join}, for tasks of {@link WorkUnit.DryRun dry runs}, which are no part of the output. */
    default List<Finished> estimate(List<Task> tasks) {
        return join("estimate", tasks);
    }

    /**
     * Shuffles kept matches to the units that pad their rows, and returns one result for each of those, in order. Only
     * stages that keep matches need it.
     */
    default List<Gathered> gather(List<KeptMatches> kept, List<WorkUnit.Padding> paddings) {
        throw new UnsupportedOperationException("These stages report all matches to the driver");
    }
}
