package io.evenjoin.spark.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchSerializer;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.Tile;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.spark.TaskContext$;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OutputColumnsTest {
    private static final int ROWS = 40;
    private static final List<Attribute> COLUMNS =
            List.copyOf(Expressions.list(DataTypeUtils.toAttributes(StructType.fromDDL("text binary, n bigint"))));

    @BeforeEach
    void beginTask() {
        TaskContext$.MODULE$.setTaskContext(TaskContext$.MODULE$.empty());
    }

    @AfterEach
    void endTask() {
        TaskContext$.MODULE$.unset();
    }

    @Test
    void batchesAreBoundedAndTheSameHoweverThePairsWereListed() {
        int[] offsets =
                IntStream.rangeClosed(0, ROWS).map(row -> 200 * row * row).toArray();
        Batch left = new Batch(
                ROWS, List.of(new BytesColumn(offsets, new byte[offsets[ROWS] + BytesColumn.SLACK_BYTES], null)));
        Batch right =
                new Batch(ROWS, List.of(new LongColumn(LongStream.range(0, ROWS).toArray(), null)));
        int[] all = IntStream.range(0, ROWS).toArray();
        Tile tile = new Tile(new Tile.Chunk(left, all, 0, ROWS), new Tile.Chunk(right, all, 0, ROWS));
        List<OutputBatch> bySevens = LongStream.iterate(0, first -> first < tile.rows(), first -> first + 7)
                .<OutputBatch>mapToObj(first -> tile.pairsFrom(first, new int[7], new int[7]))
                .toList();

        List<byte[]> batches = serialized(List.of(tile));

        assertThat(batches)
                .hasSizeGreaterThan(10)
                .allMatch(bytes -> bytes.length < RowBatcher.MAX_BATCH_BYTES + 20_000);
        assertThat(serialized(bySevens)).containsExactlyElementsOf(batches);
    }

    private static List<byte[]> serialized(List<OutputBatch> outputs) {
        Iterator<OutputBatch> remaining = outputs.iterator();
        List<byte[]> batches = new ArrayList<>();
        new OutputColumns(
                        () -> remaining.hasNext() ? remaining.next() : null,
                        new Both<>(COLUMNS.subList(0, 1), COLUMNS.subList(1, 2)),
                        COLUMNS,
                        Map.of(),
                        200)
                .forEachRemaining(batch -> batches.add(BatchSerializer.serialize(batch)));
        return batches;
    }
}
