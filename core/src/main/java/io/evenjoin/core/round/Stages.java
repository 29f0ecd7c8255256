package io.evenjoin.core.round;

import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskCost;
import java.io.Serializable;
import java.util.List;

/** The cluster, as the rounds see it. Each call runs one stage to its end, through whatever fails on the way. */
public interface Stages {
    /** Rows of an earlier round that one mapper routes again. */
    record Source(Fetch fetch, TaskCost cost) {}

    /** The winning attempt of a task, with an outcome for each of its tiles. */
    record Finished(String worker, List<TileOutcome> outcomes) implements Serializable {}

    /** Reads both tables and routes them. */
    ShuffleCounts routeInput(Routes routes);

    ShuffleCounts routeAgain(Routes routes, List<Source> sources);

    /** Told after each routing how many pairs the heavy keys that are known by then have in all, in whichever round. */
    default void expect(double pairs) {}

    /** Returns one result for each task, in order. */
    List<Finished> join(String stage, List<Task> tasks);
}
