package io.evenjoin.spark.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.spark.S3Server;
import io.evenjoin.storage.scan.ChunkPrefetcher;
import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.scan.PageSizes;
import io.evenjoin.storage.scan.RowRange;
import io.evenjoin.storage.scan.ScanColumn;
import io.evenjoin.storage.scan.SplitReader;
import io.evenjoin.storage.version.FileVersion;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.statistics.IOStatisticsSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests that the tasks of a scan send through S3A. */
class ObjectStoreScanTest {
    private static final int ROWS = 100_000;
    private static final long SUM = LongStream.range(0, ROWS).sum();
    private static final Path OBJECT = new Path("s3a://lake/table.parquet");

    @AutoClose
    private static S3Server server;

    private final Configuration hadoop = new Configuration();

    @TempDir
    private File folder;

    ObjectStoreScanTest() {
        server.sparkSettings().forEach((key, value) -> hadoop.set(key.replace("spark.hadoop.", ""), value.toString()));
        hadoop.set(ChunkPrefetcher.SETTING, "auto");
    }

    @BeforeAll
    static void start(@TempDir File scratch) throws IOException {
        server = new S3Server(scratch.toPath());
    }

    @AfterEach
    void closeClient() throws IOException {
        OBJECT.getFileSystem(hadoop).close();
    }

    @Test
    void aLaterTaskAsksForNeitherTheStatusNorTheFooter() throws Exception {
        RowRange all = upload("range k");
        assertThat(sum(all, hadoop)).isEqualTo(SUM);
        long before = requests();

        assertThat(sum(all, hadoop)).isEqualTo(SUM);

        assertThat(requests() - before).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"server", "none"})
    void butItNoticesAnotherFileOfTheSameLength(String changeDetection) throws Exception {
        hadoop.set("fs.s3a.bucket.lake.change.detection.mode", changeDetection);
        RowRange all = upload("range k");
        assertThat(sum(all, hadoop)).isEqualTo(SUM);

        assertThat(upload("range + 1 k").file().lengthBytes())
                .isEqualTo(all.file().lengthBytes());

        assertThatThrownBy(() -> sum(all, hadoop)).hasMessageContaining("[INPUT_CHANGED]");
    }

    @Test
    void anotherScanKnowsNothingOfTheFile() throws Exception {
        RowRange all = upload("range k");
        assertThat(sum(all, hadoop)).isEqualTo(SUM);
        long before = requests();

        assertThat(sum(all, new Configuration(hadoop))).isEqualTo(SUM);

        assertThat(requests() - before).isEqualTo(3);
    }

    @Test
    void theDictionaryPagesOfARowGroupShareARequest() throws Exception {
        RowRange all = upload("'a' || range % 99 a, range k, range x, range y, 'b' || range % 99 b, range z");
        assertThat(sum(all, hadoop)).isEqualTo(SUM);
        long before = requests();

        assertThat(PageSizes.measure(all, List.of("a", "b"), Long.MAX_VALUE, hadoop))
                .isEmpty();

        assertThat(requests() - before).isOne();
    }

    private RowRange upload(String columns) throws IOException, SQLException {
        File local = new File(folder, "table.parquet");
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement();
                OutputStream object = OBJECT.getFileSystem(hadoop).create(OBJECT)) {
            statement.execute("COPY (SELECT %s FROM range(%d)) TO '%s' (COMPRESSION uncompressed)"
                    .formatted(columns, ROWS, local));
            Files.copy(local.toPath(), object);
        }
        return new RowRange(
                new InputFile(OBJECT.toUri(), local.length(), FileVersion.of(OBJECT, hadoop)), ROWS, 0, ROWS);
    }

    private static long sum(RowRange range, Configuration ofScan) {
        List<ScanColumn> key = List.of(new ScanColumn("k", ScanColumn.Kind.BIGINT));
        long sum = 0;
        try (SplitReader reader = new SplitReader(List.of(range), key, new SplitReader.Limits(4096, 1 << 20), ofScan)) {
            while (reader.hasNext()) {
                Batch batch = reader.next();
                sum += LongStream.of(((LongColumn) batch.column(0)).values())
                        .limit(batch.rows())
                        .sum();
            }
        }
        return sum;
    }

    private long requests() throws IOException {
        Map<String, Long> counts = ((IOStatisticsSource) OBJECT.getFileSystem(hadoop))
                .getIOStatistics()
                .counters();
        return counts.get("action_http_head_request") + counts.get("action_http_get_request");
    }
}
