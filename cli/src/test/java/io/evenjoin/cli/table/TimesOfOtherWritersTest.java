package io.evenjoin.cli.table;

import static io.evenjoin.core.error.ErrorCode.UNREADABLE_COLUMN;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.evenjoin.core.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;

class TimesOfOtherWritersTest extends InputFixture {
    private static final String NOT_REFUSED = "Expecting code to raise a throwable";

    @Test
    void aFoldersTimeIsNotTestedForEqualityWithAnotherSpelling() throws IOException {
        save("at=2027-01-05%2009%3A00%3A00.000000/iso=2027-01-05T09%3A00%3A00/t.csv", "k\n1\n");

        assertRefused(() -> rows(read(folder).where("iso = '2027-01-05 09:00:00'")), UNREADABLE_COLUMN, "'iso'");
        assertRefused(() -> rows(read(folder).where("at = '2027-01-05 09:00:00'")), UNREADABLE_COLUMN, "'at'");
    }

    @Test
    @KnownBug(value = "times-of-other-writers", symptom = "looks like numbers or dates")
    void aFoldersTimeMayBeBeforeAShorterSpelling() throws IOException {
        save("at=2027-01-05%2009%3A00%3A00.000000/t.csv", "k\n1\n");

        assertThatCode(() -> rows(read(folder).where("at < '2027-01-05 11:00:00'")))
                .doesNotThrowAnyException();
    }

    @Test
    @KnownBug(value = "times-of-other-writers", symptom = NOT_REFUSED)
    void theNanosecondsOfInt96AreNotCut() throws IOException {
        Path file = place("t.parquet");
        MessageType schema = MessageTypeParser.parseMessageType("message m { required int96 t; }");
        try (ParquetWriter<Group> writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(schema)
                .build()) {
            writer.write(new SimpleGroup(schema).append("t", new NanoTime(2_461_411, 1)));
        }

        assertRefused(() -> rows(read(file)), UNREADABLE_COLUMN, "'t'");
    }

    @Test
    @KnownBug(value = "times-of-other-writers", symptom = "URISyntaxException")
    void aFileMayBeNamedForATime() throws IOException {
        save("2027-01-05T10:00:00.csv", "k\n1\n");

        assertThatCode(() -> rows(read(folder))).doesNotThrowAnyException();
    }
}
