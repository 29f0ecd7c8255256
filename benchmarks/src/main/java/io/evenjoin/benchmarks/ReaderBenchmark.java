package io.evenjoin.benchmarks;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.parquet.ResultWriter;
import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.scan.RowRange;
import io.evenjoin.storage.scan.ScanColumn;
import io.evenjoin.storage.scan.ScanColumn.Kind;
import io.evenjoin.storage.scan.SplitReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.infra.Blackhole;

/** Reading one column of a Parquet file into batches. The file is our own writer's, and in the page cache. */
@OperationsPerInvocation(ReaderBenchmark.ROWS)
public class ReaderBenchmark extends KernelBenchmark {
    static final int ROWS = 1 << 20;

    /** The first two have no repeated values, and the others have dictionaries. */
    @Param({"number BIGINT", "text STRING", "campaign INT", "country STRING"})
    public String column;

    private final Configuration hadoop = new Configuration();
    private Path file;
    private List<RowRange> wholeFile;
    private List<ScanColumn> columns;

    @Setup
    public void writeFile() throws IOException {
        file = Files.createTempFile("evenjoin-benchmark", ".parquet");
        Batch rows = Rows.of(Side.LEFT, ROWS, row -> row);
        int[] all = IntStream.range(0, ROWS).toArray();
        try (ResultWriter writer =
                new ResultWriter(Rows.layout(Side.LEFT), () -> new NewFile("", Files.newOutputStream(file)))) {
            writer.accept(new RowPairs(rows, all, rows, all, ROWS));
            writer.finish();
        }
        wholeFile = List.of(new RowRange(new InputFile(file.toUri(), Files.size(file)), ROWS, 0, ROWS));
        String[] nameAndType = column.split(" ", 2);
        columns = List.of(new ScanColumn("LEFT_" + nameAndType[0], Kind.valueOf(nameAndType[1])));
    }

    @TearDown
    public void deleteFile() throws IOException {
        Files.delete(file);
    }

    @Benchmark
    public void read(Blackhole batches) {
        try (SplitReader reader = new SplitReader(wholeFile, columns, new SplitReader.Limits(4096, 64 << 20), hadoop)) {
            reader.forEachRemaining(batches::consume);
        }
    }
}
