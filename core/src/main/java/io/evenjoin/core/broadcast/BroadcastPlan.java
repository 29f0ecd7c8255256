package io.evenjoin.core.broadcast;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.task.Split;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.core.task.WorkUnit;
import java.util.List;

/**
 * A join in which only the small side is routed, and a unit for each split of the large side fetches all of it.
 *
 * @param sliceBytes how much of its split a unit joins at a time
 */
public record BroadcastPlan(Side large, List<SplitLoad> splits, long sliceBytes) {
    /** A split, and the load that it brings. Only a condition makes the least and the most output differ. */
    public record SplitLoad(Split split, Volume scanned, Volume leastOutput, Volume mostOutput) {
        Volume least(Volume fetched) {
            return fetched.plus(scanned).plus(leastOutput);
        }

        Volume most(Volume fetched) {
            return fetched.plus(scanned).plus(mostOutput);
        }
    }

    public Side small() {
        return large.other();
    }

    public long largeRows() {
        return splits.stream().mapToLong(load -> (long) load.scanned().rows()).sum();
    }

    public double mostRowsEmitted() {
        return splits.stream().mapToDouble(load -> load.mostOutput().rows()).sum();
    }

    /** Returns a task for each split. */
    public List<Task> tasks(Fetch smallSide) {
        return splits.stream().map(load -> task(load, smallSide)).toList();
    }

    private Task task(SplitLoad load, Fetch smallSide) {
        // The rows that a filter removes are load too.
        Volume read = smallSide
                .volume()
                .plus(load.split().size().without(load.scanned().rows()));
        return new Task(
                List.of(new WorkUnit.Scan(smallSide, large, load.split(), sliceBytes)),
                new TaskCost(
                        (long) read.plus(load.scanned()).rows(),
                        load.mostOutput().rows(),
                        load.most(read).bytes(),
                        load.least(read),
                        load.split().locations()));
    }
}
