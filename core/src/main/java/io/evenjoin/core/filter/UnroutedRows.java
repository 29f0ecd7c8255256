package io.evenjoin.core.filter;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.Split;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.core.task.WorkUnit;
import java.util.List;

/**
 * The rows of one scan task that its {@link PartnerTest} has rejected. If the join pads them, a unit scans the split
 * again for just those rows. So they go from the reader to the writer, and are never packed or stored.
 *
 * @param keptRows the split's other rows
 */
public record UnroutedRows(Side side, Split split, long rows, long keptRows) {
    /** Their bytes are not known, since they were not decoded. */
    public Volume volume() {
        return split.size().times((double) rows / Math.max(1, split.size().rows()));
    }

    public boolean arePadded(JoinSpec spec) {
        return rows > 0 && spec.type().keepsUnmatched(side);
    }

    public Task padding(JoinSpec spec) {
        Fetch nothing = new Fetch(1, List.of(), 0, Both.of(any -> RowStats.NONE));
        return new Task(
                List.of(new WorkUnit.Scan(nothing, side, split, spec.tuning().cacheBytes(), rows)),
                new TaskCost(
                        (long) split.size().rows(),
                        (double) rows,
                        split.size().bytes() + volume().bytes(),
                        spec.tuning().fixedOrder() ? List.of() : split.locations()));
    }
}
