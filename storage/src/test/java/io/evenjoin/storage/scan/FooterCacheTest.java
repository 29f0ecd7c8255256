package io.evenjoin.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.version.FileVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FooterCacheTest {
    private static final MessageType SCHEMA = MessageTypeParser.parseMessageType("message m { required int64 id; }");

    private final Configuration hadoop = new Configuration();
    private final FooterCache cache = new FooterCache(1 << 20);

    @TempDir
    private Path scratch;

    @Test
    void givesEachVersionOfAFileItsOwnFooterWithoutReadingItAgain() throws IOException {
        InputFile first = write(3);
        assertThat(rows(cache, first)).isEqualTo(3);
        InputFile second = write(5);

        assertThat(rows(cache, second)).isEqualTo(5);
        assertThat(rows(cache, first)).isEqualTo(3);
    }

    @Test
    void readsAFooterAgainIfThereWasNoRoomForIt() throws IOException {
        FooterCache small = new FooterCache(10);
        InputFile first = write(3);
        rows(small, first);
        write(5);

        assertThatThrownBy(() -> rows(small, first))
                .isInstanceOfSatisfying(
                        EvenJoinException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.INPUT_CHANGED));
    }

    @Test
    void namesTheFileWhoseKeptFooterProvesCorrupt() throws IOException {
        InputFile file = write(3);
        rows(cache, file);

        assertThatThrownBy(() -> cache.inspect(file, hadoop, footer -> Optional.of(footer.rowGroupRows()[1])))
                .hasMessageContaining("part.parquet is truncated or corrupt");
    }

    private long rows(FooterCache footers, InputFile file) {
        return footers.inspect(file, hadoop, footer -> Optional.of(footer.rowGroupRows()[0]))
                .orElseThrow();
    }

    private InputFile write(int rows) throws IOException {
        Path file = scratch.resolve("part.parquet");
        Files.deleteIfExists(file);
        try (ParquetWriter<Group> writer = ExampleParquetWriter.builder(new org.apache.hadoop.fs.Path(file.toUri()))
                .withType(SCHEMA)
                .build()) {
            for (long id = 0; id < rows; id++) {
                writer.write(new SimpleGroup(SCHEMA).append("id", id));
            }
        }
        return new InputFile(
                file.toUri(), Files.size(file), FileVersion.of(new org.apache.hadoop.fs.Path(file.toUri()), hadoop));
    }
}
