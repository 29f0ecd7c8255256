package io.evenjoin.core.broadcast;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.task.Split;
import java.util.List;

/** What {@link BroadcastPlanner} asks of the inputs. Each count is one stage on the cluster. */
public interface Scans {
    /**
     * Returns a side's splits: this many or more, if it has the rows. A side that is not read straight from files has
     * none.
     */
    List<Split> splits(Side side, int atLeast);

    /** Lists a side's rows, with one result for each of the mappers that would route it. */
    List<Partners.Rows> listRows(Side side);

    /** Scans the splits that {@link #splits} gives, and counts the partners of each split's rows. */
    List<Partners.Counts> countPartners(Side side, int atLeast, Partners partners, Columns read);

    enum Columns {
        KEYS,
        ALL
    }
}
