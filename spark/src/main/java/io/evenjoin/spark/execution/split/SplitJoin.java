package io.evenjoin.spark.execution.split;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.stream.SplitTally;
import io.evenjoin.spark.execution.ledger.MapperOutput;
import java.util.Iterator;
import org.apache.spark.TaskContext;

/** One mapper's split, each row of which it drops, pads, joins or routes. */
public interface SplitJoin {
    Side side();

    /**
     * Returns the rows to route. It gives the sink the pairs and padded rows as those are asked for.
     *
     * @param bytes see {@link StoredScan}
     */
    Iterator<Batch> toRoute(MapperOutput<?>.Attempt sink, CopyPolicy copying, double bytes, TaskContext context);

    /** Is called once, when all the rows to route have been read. */
    SplitTally end(int mapper);
}
