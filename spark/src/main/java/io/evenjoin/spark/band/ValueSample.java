package io.evenjoin.spark.band;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.rows.RowView;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;

/**
 * One task's sample for a {@link RankScale}. The same rows always give the same sample.
 *
 * @param stride how many rows each value stands for, a power of two
 */
public record ValueSample(List<byte[]> values, long stride) implements Serializable {
    private static final int VALUES_OF_ALL_TASKS = 8192;
    private static final int MIN_VALUES = 4;

    /** Evaluates one of the binary expressions on each sampled row. The stride doubles whenever there are too many values. */
    public static ValueSample of(Iterator<Batch> batches, List<Attribute> columns, List<Expression> ranked, int tasks) {
        RowView view = RowView.of(columns, ranked);
        UnsafeProjection projection = Expressions.projection(Expressions.bind(ranked, columns));
        SplittableRandom random = new SplittableRandom(0);
        ValueSample sample = new ValueSample(new ArrayList<>(), 1);
        long row = 0;
        while (batches.hasNext()) {
            Batch batch = batches.next();
            for (; row < batch.rows(); row += random.nextLong(1, 2 * sample.stride)) {
                InternalRow evaluated = projection.apply(view.at(batch, (int) row));
                int chosen = random.nextInt(ranked.size());
                if (!evaluated.isNullAt(chosen)) {
                    byte[] value = evaluated.getBinary(chosen);
                    sample.values.add(Arrays.copyOf(value, Math.min(value.length, Splitters.MAX_LENGTH)));
                }
                if (sample.values.size() > Math.max(MIN_VALUES, VALUES_OF_ALL_TASKS / tasks)) {
                    sample = sample.thinnedTo(2 * sample.stride);
                }
            }
            row -= batch.rows();
        }
        return sample;
    }

    /** Returns values that all stand for about equally many rows. */
    public static List<byte[]> merge(List<ValueSample> samples) {
        long stride = samples.stream().mapToLong(ValueSample::stride).max().orElse(1);
        return samples.stream()
                .flatMap(sample -> sample.thinnedTo(stride).values.stream())
                .toList();
    }

    private ValueSample thinnedTo(long wider) {
        List<byte[]> kept = IntStream.range(0, values.size())
                .filter(index -> index % (wider / stride) == 0)
                .mapToObj(values::get)
                .toList();
        return new ValueSample(new ArrayList<>(kept), wider);
    }
}
