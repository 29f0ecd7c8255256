package io.evenjoin.spark.execution.side;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import java.util.Iterator;

/** One side's rows for a mapper; see {@link io.evenjoin.core.shuffle.Mapper.Input}. */
public record Rows(Side side, Iterator<Batch> batches, Volume dropped) {
    public Rows(Side side, Iterator<Batch> batches) {
        this(side, batches, Volume.NONE);
    }
}
