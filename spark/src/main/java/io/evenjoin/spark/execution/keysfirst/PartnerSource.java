package io.evenjoin.spark.execution.keysfirst;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.filter.KeyFilter;
import io.evenjoin.core.filter.PartnerTest;
import io.evenjoin.spark.shuffle.Shuffle;
import java.io.Serializable;
import java.util.List;
import org.apache.spark.TaskContext;

/** What the stages of {@link KeysFirst} have learnt, in a form that reaches the scan tasks. */
interface PartnerSource extends Serializable {
    /** Runs in a task. The scan tasks of both sides are numbered together, the left side's first. */
    PartnerTest testFor(Side side, int scanTask, TaskContext context);

    /** The shuffles that {@link #testFor} reads, and that its stage must depend on. */
    default List<Shuffle> shuffles() {
        return List.of();
    }

    /** The filter of each side's keys, or null where the driver has none. */
    default Both<KeyFilter> filters() {
        return new Both<>(null, null);
    }

    /** Frees the executors' memory and disks, in the background. */
    void remove();
}
