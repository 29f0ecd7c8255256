package io.evenjoin.storage.scan;

import io.evenjoin.storage.scan.ScanColumn.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.util.HadoopOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/** Files of a row's number and a text, written by parquet-java. */
final class TwoColumns {
    static final List<ScanColumn> COLUMNS =
            List.of(new ScanColumn("id", Kind.BIGINT), new ScanColumn("text", Kind.STRING));

    private static final MessageType SCHEMA =
            MessageTypeParser.parseMessageType("message m { required int64 id; optional binary text (STRING); }");

    private TwoColumns() {}

    static InputFile write(
            Path file, int rows, IntFunction<String> text, UnaryOperator<ExampleParquetWriter.Builder> options)
            throws IOException {
        try (ParquetWriter<Group> writer = options.apply(ExampleParquetWriter.builder(withoutChecksumFile(file)))
                .withType(SCHEMA)
                .withWriteMode(ParquetFileWriter.Mode.OVERWRITE)
                .build()) {
            for (int id = 0; id < rows; id++) {
                Group row = new SimpleGroup(SCHEMA).append("id", (long) id);
                writer.write(text.apply(id) == null ? row : row.append("text", text.apply(id)));
            }
        }
        return new InputFile(file.toUri(), Files.size(file));
    }

    private static HadoopOutputFile withoutChecksumFile(Path file) throws IOException {
        Configuration hadoop = new Configuration(false);
        hadoop.set("fs.file.impl", RawLocalFileSystem.class.getName());
        hadoop.setBoolean("fs.file.impl.disable.cache", true);
        return HadoopOutputFile.fromPath(new org.apache.hadoop.fs.Path(file.toUri()), hadoop);
    }
}
