package io.evenjoin.iceberg.read;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.apache.iceberg.Files;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;

/** A table's live rows as a local Parquet folder, for a reader that knows no Iceberg. Spark takes no part. */
public final class PlainCopy {
    private PlainCopy() {}

    public static void write(PinnedTable table, Path folder) {
        LiveRows rows = table.rows();
        Schema schema = table.schema();
        IntStream.range(0, table.files().size())
                .parallel()
                .forEach(i -> write(rows.of(table.files().get(i), schema), schema, folder.resolve(i + ".parquet")));
        writeColumns(schema, folder.resolve("columns.parquet"));
    }

    private static void write(CloseableIterable<Record> rows, Schema schema, Path file) {
        try (rows;
                FileAppender<Record> copy = Parquet.write(Files.localOutput(file.toFile()))
                        .schema(schema)
                        .set("write.parquet.compression-codec", "snappy")
                        .createWriterFunc(GenericParquetWriter::create)
                        .build()) {
            copy.addAll(rows);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Iceberg writes no file for no rows, and an empty table still has columns. */
    private static void writeColumns(Schema schema, Path file) {
        try {
            ExampleParquetWriter.builder(new LocalOutputFile(file))
                    .withType(ParquetSchemaUtil.convert(schema, "table"))
                    .build()
                    .close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
