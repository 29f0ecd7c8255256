package io.evenjoin.spark.execution.split;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.stream.StreamedRows;
import java.util.Iterator;
import java.util.function.Supplier;

/**
 * One mapper's split, each row of which it drops, pads, joins or routes. It does the first three as the rows to route are
 * asked for.
 *
 * @param tally is asked once those have all been read
 */
public record SplitJoin(Side side, Iterator<Batch> toRoute, Supplier<StreamedRows> tally) {}
