package io.evenjoin.core.aggregate;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import java.io.Serializable;
import java.util.List;

/**
 * The description of a partial aggregate over a join. A row of its result has the left grouping columns, the right
 * ones, the number of joined rows, and then three columns for each {@link AggregateCall}.
 *
 * @param groups the grouping columns of each side, which are compared by their bits
 * @param collapsed a side whose grouping columns are the same for all rows of a key, so that they collapse into one
 */
public record PartialAggregate(Both<List<Integer>> groups, List<AggregateCall> calls, Side collapsed)
        implements Serializable {}
