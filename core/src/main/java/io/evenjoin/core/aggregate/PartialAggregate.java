package io.evenjoin.core.aggregate;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import java.io.Serializable;
import java.util.List;

/**
 * What to keep of a join's rows: their number and some totals, for each group. A folded row has the left grouping
 * columns, the right ones, the number of rows, and then three columns for each {@link AggregateCall}.
 *
 * @param groups the columns of each side that tell the groups apart, by their bits
 * @param narrow a side whose grouping columns are the same for all the rows of a key
 */
public record PartialAggregate(Both<List<Integer>> groups, List<AggregateCall> totals, Side narrow)
        implements Serializable {}
