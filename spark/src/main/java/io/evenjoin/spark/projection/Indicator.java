package io.evenjoin.spark.projection;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.Projection;
import io.evenjoin.core.result.RowPairs;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Appends pandas' indicator to the right side, as a constant. Where that side is padding, a row of nulls carries it.
 */
record Indicator(List<ColumnType> rightTypes) implements ProjectionPlan.Step {
    @Override
    public Projection open(ProjectionPlan.Task task) {
        PerBatch<Batch> both = new PerBatch<>(right -> labelled(right, "both"));
        PerBatch<Batch> rightOnly = new PerBatch<>(right -> labelled(right, "right_only"));
        Batch leftOnly = labelled(Batch.ofNulls(rightTypes, 1), "left_only");
        return (rows, next) -> {
            if (rows instanceof RowPairs pairs && pairs.isPadding(Side.RIGHT)) {
                next.accept(pairs.with(Side.RIGHT, leftOnly, new int[pairs.count()]));
            } else {
                boolean matched = !(rows instanceof RowPairs pairs && pairs.isPadding(Side.LEFT));
                next.accept(rows.withBatch(Side.RIGHT, (matched ? both : rightOnly).of(rows.batch(Side.RIGHT))));
            }
        };
    }

    private static Batch labelled(Batch batch, String label) {
        int rows = batch.rows();
        Column labels = new BytesColumn(
                IntStream.rangeClosed(0, rows).map(row -> row * label.length()).toArray(),
                Arrays.copyOf(label.repeat(rows).getBytes(US_ASCII), rows * label.length() + BytesColumn.SLACK_BYTES),
                null);
        return batch.plus(List.of(labels));
    }
}
