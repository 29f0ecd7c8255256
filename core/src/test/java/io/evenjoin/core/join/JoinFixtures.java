package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.BatchSerializer;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.SerializedRows;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Fixtures for joins inside one task, of rows that have a key and an interval. */
final class JoinFixtures {
    static final Band OVERLAP = overlap(false);

    private static final int FRAME_ROWS = 1000;

    private JoinFixtures() {}

    static Band overlap(boolean strict) {
        return new Band(List.of(
                new Band.Bound(Side.RIGHT, new Both<>(2, 1), strict),
                new Band.Bound(Side.LEFT, new Both<>(1, 2), strict)));
    }

    static JoinSpec spec(JoinType type, Band band, boolean filtered) {
        return new JoinSpec(
                type,
                Both.of(side -> List.of(ColumnType.LONG, ColumnType.LONG, ColumnType.LONG)),
                Both.of(side -> new Key(List.of(new Key.Part(0, false)))),
                band,
                filtered,
                new Tuning(1, 1 << 30, 256, 1, 2, 1),
                Packing.NONE,
                KeyHash.of(1));
    }

    /** Each column is a function of the row's number. */
    static Batch rows(int count, LongUnaryOperator key, LongUnaryOperator start, LongUnaryOperator end) {
        return new Batch(
                count,
                Stream.of(key, start, end)
                        .<Column>map(value -> new LongColumn(
                                LongStream.range(0, count).map(value).toArray(), null))
                        .toList());
    }

    static Both<SpillableBuffer> buffers(JoinSpec spec, Both<Batch> rows, TaskResources resources) {
        return Both.of(side -> {
            SpillableBuffer buffer = new SpillableBuffer(spec, side, resources);
            Batch batch = rows.on(side);
            for (int from = 0; from < batch.rows(); from += FRAME_ROWS) {
                int to = Math.min(batch.rows(), from + FRAME_ROWS);
                RowStats stats = new RowStats(to - from, batch.sizeBytes(from, to), 0);
                BatchBuilder frame = spec.newBatch(side, to - from);
                frame.gather(batch, IntStream.range(from, to).toArray(), 0, to - from);
                buffer.add(new Frame(
                        new Frame.Header(side, 0, 0, from, stats),
                        SerializedRows.of(BatchSerializer.serialize(frame.build()))));
            }
            return buffer;
        });
    }

    static long count(OutputBatches outputs) {
        long rows = 0;
        for (OutputBatch output = outputs.next(); output != null; output = outputs.next()) {
            rows += output.rows();
        }
        return rows;
    }
}
