package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.result.ExtendedTile;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.ResultColumn;
import java.util.function.Predicate;

/**
 * The encoders of a tile's slice that is a row group of its own.
 *
 * @param further null unless the tiles are extended
 */
record SliceEncoders(Both<SideEncoder> sides, PairColumnEncoder further) {
    /** @param first a tile or an extended one. All others must be of the same kind, with the same further columns. */
    static SliceEncoders of(RowGroups groups, OutputBatch first) {
        Predicate<ResultColumn> isFurther = first instanceof ExtendedTile tile ? tile::isFurther : column -> false;
        return new SliceEncoders(
                Both.of(side -> new SideEncoder(
                        column -> column.side() == side && !isFurther.test(column),
                        groups,
                        groups.limits().tilePageBytes())),
                first instanceof ExtendedTile tile ? new PairColumnEncoder(groups, tile) : null);
    }
}
