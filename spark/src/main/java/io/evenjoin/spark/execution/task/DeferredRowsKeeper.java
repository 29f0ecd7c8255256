package io.evenjoin.spark.execution.task;

import io.evenjoin.core.join.DeferredRows;
import io.evenjoin.core.join.TileJoin;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.spark.shim.TaskMemory;
import io.evenjoin.spark.shuffle.BucketCache;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.TaskContext;

/** Puts what one unit defers in the {@link BucketCache}: only the deferred rows if it can, and otherwise its bucket. */
final class DeferredRowsKeeper {
    private final BucketCache cache;
    private final WorkUnit unit;
    private final TileJoin join;
    private final TaskContext context;
    private final List<TaskMemory> memory = new ArrayList<>();

    /** Null unless the rows are collected. */
    private final DeferredRows rows;

    DeferredRowsKeeper(JoinSpec spec, BucketCache cache, WorkUnit unit, TileJoin join, TaskContext context) {
        this.cache = cache;
        this.unit = unit;
        this.join = join;
        this.context = context;
        boolean collects = cache.keepsDeferred()
                && unit instanceof WorkUnit.Bucket
                && unit.fetch().round() == 1;
        rows = collects ? new DeferredRows(spec, this::reserve) : null;
        if (collects) {
            join.collectDeferred(rows);
        }
    }

    /**
     * Returns the unit's outcome. Call it once its output is exhausted.
     *
     * @param held all the frames of the unit's bucket, or none
     */
    TileOutcome finish(List<Frame> held) {
        TileOutcome outcome = rows == null ? join.outcome() : rows.reportIn(join.outcome());
        if (outcome.deferredBytes() > 0) {
            cache.keepDeferred(unit.fetch(), rows.copy());
        } else if (!held.isEmpty() && outcome.defersRows()) {
            cache.keep(unit.fetch(), held);
        }
        memory.forEach(TaskMemory::close);
        return outcome;
    }

    private boolean reserve(long bytes) {
        if (reserved() < bytes) {
            memory.add(TaskMemory.reserve(context, Math.max(bytes - reserved(), reserved() / 4)));
        }
        return reserved() >= bytes;
    }

    private long reserved() {
        return memory.stream().mapToLong(TaskMemory::getUsed).sum();
    }
}
