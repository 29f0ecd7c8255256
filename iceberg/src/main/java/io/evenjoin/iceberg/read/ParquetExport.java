package io.evenjoin.iceberg.read;

import io.evenjoin.iceberg.catalog.ColumnTypes;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Files;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;

/** Exports a table's live rows to a local Parquet folder, for a reader without Iceberg support. Does not use Spark. */
public final class ParquetExport {
    /** A Parquet file ends with its footer's length and the magic number. */
    private static final int TAIL_BYTES = 8;

    private static final Leaves AS_IN_SPARK =
            new Leaves(field -> switch (field.type().typeId()) {
                case UUID -> id -> ((UUID) id).toString();
                case FIXED -> bytes -> ByteBuffer.wrap((byte[]) bytes);
                default -> UnaryOperator.identity();
            });

    private ParquetExport() {}

    public static void write(PinnedTable table, Path folder) throws IOException {
        LiveRowReader rows = table.rows();
        // The copy has the types that the job saw, so a UUID is compared as text.
        Schema schema = ColumnTypes.toIceberg(ColumnTypes.toSpark(table.schema()));
        IntStream.range(0, table.files().size())
                .parallel()
                .forEach(i -> write(
                        AS_IN_SPARK.convert(rows.of(table.files().get(i), table.schema()), table.schema()),
                        schema,
                        folder.resolve(i + ".parquet")));
        writeColumns(schema, folder.resolve("columns.parquet"));
        try (Stream<Path> copies = java.nio.file.Files.list(folder)) {
            for (Path copy : copies.toList()) {
                restoreNames(schema, copy);
            }
        }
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

    /** Writes a file with the schema and no rows, because Iceberg writes no file for an empty table. */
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

    /** Restores the column names in a footer: Iceberg's writer stores "a b" as "a_x20b", and DuckDB reads that name. */
    private static void restoreNames(Schema schema, Path copy) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(copy.toFile(), "rw")) {
            long tail = file.length() - TAIL_BYTES;
            file.seek(tail);
            long start = tail - Integer.reverseBytes(file.readInt());
            int magic = file.readInt();
            file.seek(start);
            FileMetaData footer =
                    Util.readFileMetaData(new BufferedInputStream(Channels.newInputStream(file.getChannel())));
            footer.getSchema().stream()
                    .filter(element -> element.isSetField_id() && schema.findField(element.getField_id()) != null)
                    .forEach(element -> element.setName(
                            schema.findField(element.getField_id()).name()));
            ByteArrayOutputStream restored = new ByteArrayOutputStream();
            Util.writeFileMetaData(footer, restored);
            file.setLength(start);
            file.seek(start);
            file.write(restored.toByteArray());
            file.writeInt(Integer.reverseBytes(restored.size()));
            file.writeInt(magic);
        }
    }
}
