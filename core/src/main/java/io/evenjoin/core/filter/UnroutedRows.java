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
import java.io.Serializable;
import java.util.List;

/**
 * The rows of one scan task that its {@link PartnerTest} has rejected. If the join pads them, they go from the reader to
 * the output, and are never packed or stored. In a write, the scan task pads them itself. An aggregated join has no
 * output yet while it routes, so a unit scans the split again for just those rows.
 *
 * @param keptRows the split's other rows
 */
public record UnroutedRows(Side side, Split split, long rows, long keptRows, Padded padded) {
    /** What the scan task has emitted itself. */
    public record Padded(String worker, Volume output) implements Serializable {
        public static final Padded NONE = new Padded("", Volume.NONE);

        /** Rows that are in the files of an earlier run, and so are no worker's load. */
        public static Padded byEarlierRun(long rows) {
            return new Padded("", new Volume((double) rows, 0));
        }

        public boolean isFromEarlierRun() {
            return worker.isEmpty();
        }
    }

    /** Their bytes are not known, since they were not decoded. */
    public Volume volume() {
        return split.size().times((double) rows / Math.max(1, split.size().rows()));
    }

    public static boolean arePaddedByMappers(JoinSpec spec, Side side) {
        return spec.defers() && spec.type().keepsUnmatched(side);
    }

    public boolean areScannedAgain(JoinSpec spec) {
        return rows > 0 && !spec.defers() && spec.type().keepsUnmatched(side);
    }

    public Task padding(JoinSpec spec) {
        Fetch nothing = new Fetch(1, List.of(), 0, Both.of(any -> RowStats.NONE));
        return new Task(
                List.of(new WorkUnit.Scan(nothing, side, split, rows)),
                new TaskCost(
                        (long) split.size().rows(),
                        (double) rows,
                        split.size().bytes() + volume().bytes(),
                        spec.tuning().fixedOrder() ? List.of() : split.locations()));
    }
}
