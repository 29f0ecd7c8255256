package io.evenjoin.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.storage.version.FileVersion;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.hdfs.server.namenode.AuditLogger;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What opening an input file asks of the name node, and that it still reads only the listed version. */
@Tag("slow")
class HdfsOpeningTest {
    private static final MessageType SCHEMA = MessageTypeParser.parseMessageType("message m { required int64 id; }");
    private static final List<String> CALLS = new CopyOnWriteArrayList<>();

    private static MiniDFSCluster cluster;
    private static FileSystem hdfs;

    private final Configuration hadoop = new Configuration();

    public static final class Calls implements AuditLogger {
        @Override
        public void initialize(Configuration conf) {}

        @Override
        public void logAuditEvent(
                boolean succeeded,
                String user,
                InetAddress address,
                String command,
                String source,
                String target,
                FileStatus status) {
            CALLS.add(command);
        }
    }

    @BeforeAll
    static void startHdfs(@TempDir File scratch) throws IOException {
        Configuration settings = new Configuration();
        settings.set("dfs.namenode.audit.loggers", Calls.class.getName());
        cluster = new MiniDFSCluster.Builder(settings, scratch).build();
        hdfs = cluster.getFileSystem();
    }

    @AfterAll
    static void stopHdfs() {
        cluster.close();
    }

    @Test
    void eachOpeningTakesOneCall() throws IOException {
        InputFile file = write("/once", 7);
        CALLS.clear();

        assertThat(List.of(leastId(file, hadoop), leastId(file, hadoop))).containsOnly(7L);

        assertThat(CALLS).containsExactly("open", "open");
    }

    @Test
    void anotherFileOfTheSameLengthIsNoticed() throws IOException {
        InputFile file = write("/replaced", 7);

        assertThat(write("/replaced", 8).lengthBytes()).isEqualTo(file.lengthBytes());

        assertThatThrownBy(() -> leastId(file, hadoop)).hasMessageContaining("INPUT_CHANGED");
    }

    @Test
    void soIsAFileThatWasRefilledInPlace() throws IOException {
        InputFile file = write("/refilled", 7);
        byte[] other = bytesOf(write("/other", 8));

        assertThat(hdfs.truncate(new Path(file.path()), 0)).isTrue();
        try (OutputStream stream = hdfs.append(new Path(file.path()))) {
            stream.write(other);
        }

        assertThatThrownBy(() -> leastId(file, hadoop)).hasMessageContaining("INPUT_CHANGED");
    }

    @Test
    void aScanThatKeepsItsStreamsAsksOnceAndReadsTheListedVersion() throws IOException {
        InputFile file = write("/kept", 7);
        StreamReuse.allowIn(hadoop);
        leastId(file, hadoop);
        hdfs.rename(new Path("/kept"), new Path("/moved"));
        write("/kept", 8);
        CALLS.clear();

        assertThat(leastId(file, hadoop)).isEqualTo(7);
        assertThat(CALLS).isEmpty();

        Configuration otherScan = new Configuration();
        StreamReuse.allowIn(otherScan);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> leastId(file, otherScan)).hasMessageContaining("INPUT_CHANGED");
        }
    }

    @Test
    void aStreamIsNotKeptAfterAFailure() throws IOException {
        InputFile file = write("/failed", 7);
        StreamReuse.allowIn(hadoop);
        leastId(file, hadoop);
        hdfs.rename(new Path("/failed"), new Path("/aside"));
        write("/failed", 8);

        assertThatThrownBy(() -> InputParquetFile.inspect(file, hadoop, footer -> {
                    throw new IllegalStateException("cannot be decoded");
                }))
                .hasMessageContaining("INPUT_CHANGED");

        assertThatThrownBy(() -> leastId(file, hadoop)).hasMessageContaining("INPUT_CHANGED");
    }

    private static long leastId(InputFile file, Configuration settings) {
        return InputParquetFile.inspect(file, settings, Footer::withStatistics)
                .map(footer -> ((Long) footer.getBlocks()
                        .get(0)
                        .getColumns()
                        .get(0)
                        .getStatistics()
                        .genericGetMin()))
                .orElseThrow();
    }

    private static byte[] bytesOf(InputFile file) throws IOException {
        try (var stream = hdfs.open(new Path(file.path()))) {
            return stream.readAllBytes();
        }
    }

    private InputFile write(String name, long id) throws IOException {
        Path file = hdfs.makeQualified(new Path(name));
        hdfs.delete(file, false);
        try (ParquetWriter<Group> writer =
                ExampleParquetWriter.builder(file).withType(SCHEMA).build()) {
            writer.write(new SimpleGroup(SCHEMA).append("id", id));
        }
        FileVersion version = FileVersion.of(file, hadoop);
        return new InputFile(file.toUri(), version.lengthBytes(), version);
    }
}
