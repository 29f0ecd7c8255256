package io.evenjoin.core.progress;

import io.evenjoin.core.report.RowCounts;
import java.util.Set;

/**
 * Splits whose mappers have written all the rows that they do not route.
 *
 * @param areAll if so, it does not matter how a later run cuts its input, and there are no ids
 * @param ids each a digest of a split's side, files and row numbers
 * @param rows how many rows the mappers of each side have written. Their sum counts as padding, even if they are pairs.
 */
public record FinishedSplits(boolean areAll, Set<Long> ids, RowCounts rows) {
    public static final FinishedSplits NONE = new FinishedSplits(false, Set.of(), RowCounts.NONE);

    public FinishedSplits {
        ids = Set.copyOf(ids);
    }

    public boolean contains(long id) {
        return areAll || ids.contains(id);
    }
}
