package io.evenjoin.storage.table;

import static io.evenjoin.storage.parquet.TimestampEncoding.INT64;
import static io.evenjoin.storage.parquet.TimestampEncoding.INT96;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.storage.parquet.TimestampEncoding;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableTimestampsTest {
    private static final String MICROS = "optional int64 at (TIMESTAMP(MICROS,true));";
    private static final String JULIAN = "optional int96 at;";
    private static final AtomicInteger REQUESTS = new AtomicInteger();

    private final Configuration hadoop = new Configuration();

    @TempDir
    private java.nio.file.Path folder;

    /** Counts its requests, and cannot reach a file named {@code lost}. */
    public static final class Remote extends RawLocalFileSystem {
        @Override
        public URI getUri() {
            return URI.create("remote:///");
        }

        @Override
        public FileStatus[] listStatus(Path path) throws IOException {
            REQUESTS.incrementAndGet();
            return super.listStatus(path);
        }

        @Override
        public FSDataInputStream open(Path path, int bufferBytes) throws IOException {
            REQUESTS.incrementAndGet();
            if (path.getName().equals("lost")) {
                throw new IOException("Could not obtain block");
            }
            return super.open(path, bufferBytes);
        }
    }

    @BeforeEach
    void mount() {
        hadoop.set("fs.remote.impl", Remote.class.getName());
        REQUESTS.set(0);
    }

    @Test
    void thePreferenceHoldsUnlessTheFolderHasOnlyTheOtherEncoding() throws IOException {
        assertThat(preferring(INT96).forAddingTo(local("t"))).isEqualTo(INT96);
        write("t/a", MICROS);
        assertThat(preferring(INT96).forAddingTo(local("t"))).isEqualTo(INT64);
        assertThat(preferring(INT96).forReplacing(local("t"))).isEqualTo(INT96);
        write("t/b", JULIAN);
        assertThat(preferring(INT96).forAddingTo(local("t"))).isEqualTo(INT96);
        assertThat(preferring(INT64).forAddingTo(local("t"))).isEqualTo(INT64);
    }

    @Test
    void aFileCountsThoughItsNameHasAColon() throws IOException {
        write("t/a", MICROS);
        Files.move(folder.resolve("t/a"), folder.resolve("t/2027-01-08T09:00.parquet"));

        assertThat(preferring(INT96).forAddingTo(local("t"))).isEqualTo(INT64);
    }

    @Test
    void onlyTheWrittenInstantsOfVisibleFilesCount() throws IOException {
        write("t/_temporary/a", MICROS);
        write("t/b", "optional int64 at (TIMESTAMP(MICROS,false)); optional int64 other (TIMESTAMP(MICROS,true));");
        Files.writeString(folder.resolve("t/notes.txt"), "This is not Parquet.");
        Files.createFile(folder.resolve("t/empty"));
        assertThat(preferring(INT96).forAddingTo(local("t"))).isEqualTo(INT96);

        write("t/c", "optional group AT { optional int64 inner (TIMESTAMP(NANOS,true)); }");
        assertThat(preferring(INT96).forAddingTo(local("t"))).isEqualTo(INT64);
    }

    @Test
    void aPartitionFollowsTheOthersAndNotWhatItReplaces() throws IOException {
        write("t/year=1/hour=9%3A00/a", JULIAN);
        write("t/year=2/hour=1/a", MICROS);
        write("t/unrelated/a", MICROS);

        assertThat(preferring(INT64).forReplacing(local("t/year=2/hour=1"))).isEqualTo(INT96);
        assertThat(preferring(INT64).forAddingTo(local("t/year=1/hour=2"))).isEqualTo(INT96);
    }

    @Test
    void aLargeTableTakesFewRequests() throws IOException {
        write("a", MICROS);
        for (int day = 0; day < 1500; day++) {
            Files.createLink(
                    Files.createDirectories(folder.resolve("t/day=" + day)).resolve("a"), folder.resolve("a"));
        }

        assertThat(preferring(INT64).forAddingTo(remote("t"))).isEqualTo(INT64);
        assertThat(REQUESTS.getAndSet(0)).isEqualTo(3);
        assertThat(preferring(INT96).forAddingTo(remote("t"))).isEqualTo(INT64);
        assertThat(REQUESTS).hasValue(17);
    }

    @Test
    void aFileOutOfReachIsAnErrorOnlyIfNoOtherAnswers() throws IOException {
        write("t/lost", MICROS);
        assertThatThrownBy(() -> preferring(INT96).forAddingTo(remote("t"))).hasMessageContaining("Could not obtain");

        write("t/a", MICROS);
        assertThat(preferring(INT96).forAddingTo(remote("t"))).isEqualTo(INT64);
    }

    @Test
    void aFileWhoseNameHadoopRefusesIsPassedOver() throws IOException {
        write("t/a", MICROS);
        Files.copy(folder.resolve("t/a"), folder.resolve("t/2027-01-05T10:00:00.parquet"));

        assertThat(preferring(INT96).forAddingTo(local("t"))).isEqualTo(INT64);
    }

    private TableTimestamps preferring(TimestampEncoding encoding) {
        return new TableTimestamps(hadoop, List.of("at"), encoding);
    }

    private void write(String file, String fields) throws IOException {
        ExampleParquetWriter.builder(local(file))
                .withType(MessageTypeParser.parseMessageType("message m {" + fields + "}"))
                .build()
                .close();
    }

    private Path local(String name) {
        return new Path("file", null, folder.resolve(name).toString());
    }

    private Path remote(String name) {
        return new Path("remote", null, folder.resolve(name).toString());
    }
}
