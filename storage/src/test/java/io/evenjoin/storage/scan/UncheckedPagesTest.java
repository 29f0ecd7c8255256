package io.evenjoin.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.storage.scan.ScanColumn.Kind;
import io.evenjoin.storage.scan.Splits.FileRows;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damage that no checksum shows, and that other readers notice all the same. */
class UncheckedPagesTest {
    private static final int ROWS = 20;
    private static final MessageType SCHEMA =
            MessageTypeParser.parseMessageType("message m { optional int64 a; optional int64 b; }");
    private static final ScanColumn COLUMN = new ScanColumn("a", Kind.BIGINT);

    private final Configuration hadoop = new Configuration();
    private Path file;

    @BeforeEach
    void write(@TempDir Path scratch) throws IOException {
        Path written = scratch.resolve("written.parquet");
        try (ParquetWriter<Group> writer = ExampleParquetWriter.builder(new org.apache.hadoop.fs.Path(written.toUri()))
                .withType(SCHEMA)
                .withDictionaryEncoding(false)
                .withPageWriteChecksumEnabled(false)
                .build()) {
            for (long id = 0; id < ROWS; id++) {
                writer.write(new SimpleGroup(SCHEMA).append("a", id).append("b", -id));
            }
        }
        // The copy has no file of Hadoop's checksums beside it.
        file = Files.copy(written, scratch.resolve("part.parquet"));
    }

    @Test
    void aRunOfLevelsThatIsLongerThanItsPageIsRefused() throws IOException {
        assertThat(readRows()).isEqualTo(ROWS);
        byte[] bytes = Files.readAllBytes(file);
        ByteArrayInputStream pages = new ByteArrayInputStream(bytes, "PAR1".length(), bytes.length);
        Util.readPageHeader(pages);
        int runHeader = bytes.length - pages.available() + Integer.BYTES;
        assertThat(bytes[runHeader]).isEqualTo((byte) (ROWS << 1));
        bytes[runHeader] = (ROWS + 1) << 1;
        Files.write(file, bytes);

        assertThatThrownBy(this::readRows).hasMessageContaining("more levels than rows");
    }

    @Test
    void aFileWhoseColumnPointsAtThePagesOfAnotherIsLeftToSpark() throws IOException {
        assertThat(footer().canRead(COLUMN)).isTrue();
        FileMetaData metadata = Util.readFileMetaData(new ByteArrayInputStream(footer().stored()));
        List<ColumnChunk> chunks = metadata.getRow_groups().get(0).getColumns();
        chunks.get(0)
                .getMeta_data()
                .setData_page_offset(chunks.get(1).getMeta_data().getData_page_offset());
        ByteArrayOutputStream forged = new ByteArrayOutputStream();
        Util.writeFileMetaData(metadata, forged);

        assertThat(new Footer(forged.toByteArray()).canRead(COLUMN)).isFalse();
    }

    private InputFile input() throws IOException {
        return new InputFile(file.toUri(), Files.size(file));
    }

    private Footer footer() throws IOException {
        return InputParquetFile.inspect(input(), hadoop, Optional::of).orElseThrow();
    }

    private int readRows() throws IOException {
        List<RowRange> split = Splits.even(List.of(new FileRows(input(), new long[] {ROWS})), 1)
                .get(0);
        int rows = 0;
        try (SplitReader reader = new SplitReader(split, List.of(COLUMN), new SplitReader.Limits(8, 1 << 20), hadoop)) {
            while (reader.hasNext()) {
                rows += reader.next().rows();
            }
        }
        return rows;
    }
}
