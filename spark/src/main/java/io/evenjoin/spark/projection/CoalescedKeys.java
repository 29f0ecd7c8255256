package io.evenjoin.spark.projection;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.result.Projection;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.StoredPairs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Appends {@code coalesce(left.key, right.key)} to the left side without computing it, as a full join with USING needs.
 * Wherever there is a left row, that is its key. An unmatched right row gets a left side that is null except for its
 * own key.
 *
 * @param keys where each pair of equal keys is in the sides' batches
 */
record CoalescedKeys(List<Both<Integer>> keys, List<ColumnType> leftTypes) implements ProjectionPlan.Step {
    @Override
    public Projection open(ProjectionPlan.Task task) {
        PerBatch<Batch> withOwnKeys = new PerBatch<>(left -> withKeys(left, left, Side.LEFT));
        PerBatch<Batch> withRightKeys =
                new PerBatch<>(right -> withKeys(Batch.ofNulls(leftTypes, right.rows()), right, Side.RIGHT));
        UnaryOperator<RowPairs> ofPadding =
                pairs -> pairs.with(Side.LEFT, withRightKeys.of(pairs.right()), pairs.rightRows());
        Map<Integer, Integer> rightKeys = new HashMap<>();
        keys.forEach(key -> rightKeys.put(leftTypes.size() + rightKeys.size(), key.right()));
        return (rows, next) -> {
            if (rows instanceof StoredPairs stored) {
                // Stored rows of the right side are all padded.
                next.accept(
                        stored.side() == Side.LEFT
                                ? stored.with(withKeys(stored.stored()))
                                : stored.with(new StoredPairs.Borrowed(rightKeys, ofPadding)));
            } else if (rows instanceof RowPairs pairs && pairs.isPadding(Side.LEFT)) {
                next.accept(ofPadding.apply(pairs));
            } else {
                next.accept(rows.withBatch(Side.LEFT, withOwnKeys.of(rows.batch(Side.LEFT))));
            }
        };
    }

    CopyPolicy before(CopyPolicy ofSink) {
        return new CopyPolicy(
                ofSink.mode(),
                ofSink.sides().stream().filter(Side.LEFT::equals).toList(),
                (side, rows) -> ofSink.test().wants(side, side == Side.LEFT ? withKeys(rows) : rows));
    }

    private StoredRows withKeys(StoredRows left) {
        return left.withColumns(Stream.concat(
                        IntStream.range(0, leftTypes.size()).boxed(),
                        keys.stream().map(Both::left))
                .toList());
    }

    private Batch withKeys(Batch left, Batch source, Side sourceSide) {
        return left.plus(
                keys.stream().map(key -> source.column(key.on(sourceSide))).toList());
    }
}
