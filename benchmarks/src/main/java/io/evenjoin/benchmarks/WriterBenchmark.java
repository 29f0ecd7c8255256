package io.evenjoin.benchmarks;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.parquet.ResultWriter;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** Writing a join's result as Parquet, to no disk. The score is for each row of the result. */
@OperationsPerInvocation(WriterBenchmark.RESULT_ROWS)
public class WriterBenchmark extends KernelBenchmark {
    static final int RESULT_ROWS = 1 << 22;
    private static final int BATCH_ROWS = 4096;

    /** Each key's left and right rows. Keys of 1x1 come as lists of pairs, and the others as one tile each. */
    @Param({"1x1", "32x32", "8x1024", "2048x2048"})
    public String shape;

    private List<OutputBatch> result;

    @Setup
    public void generate() {
        int[] sides =
                Arrays.stream(shape.split("x")).mapToInt(Integer::parseInt).toArray();
        int keys = RESULT_ROWS / sides[0] / sides[1];
        Batch left = Rows.of(Side.LEFT, keys * sides[0], row -> row / sides[0]);
        Batch right = Rows.of(Side.RIGHT, keys * sides[1], row -> row / sides[1]);
        result = keys == RESULT_ROWS ? pairs(left, right) : tiles(left, right, keys);
    }

    @Benchmark
    public List<DataFile> write() {
        try (ResultWriter writer =
                new ResultWriter(Rows.layout(Side.values()), () -> new NewFile("", OutputStream.nullOutputStream()))) {
            result.forEach(writer::accept);
            return writer.finish();
        }
    }

    private static List<OutputBatch> pairs(Batch left, Batch right) {
        return IntStream.range(0, RESULT_ROWS / BATCH_ROWS)
                .mapToObj(batch -> IntStream.range(batch * BATCH_ROWS, (batch + 1) * BATCH_ROWS)
                        .toArray())
                .<OutputBatch>map(positions -> new RowPairs(left, positions, right, positions, BATCH_ROWS))
                .toList();
    }

    private static List<OutputBatch> tiles(Batch left, Batch right, int keys) {
        int[] positions =
                IntStream.range(0, Math.max(left.rows(), right.rows())).toArray();
        int leftRows = left.rows() / keys;
        int rightRows = right.rows() / keys;
        return IntStream.range(0, keys)
                .<OutputBatch>mapToObj(key -> new Tile(
                        new Tile.Chunk(left, positions, key * leftRows, (key + 1) * leftRows),
                        new Tile.Chunk(right, positions, key * rightRows, (key + 1) * rightRows)))
                .toList();
    }
}
