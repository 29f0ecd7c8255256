package io.evenjoin.cli.join;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.core.KnownBug;
import io.evenjoin.reference.duckdb.DuckDb;
import java.io.ByteArrayInputStream;
import java.io.DataOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The left table has 1,000 rows for each hour from 0 to 23, and 1,000 of null. Its footer claims 9 to 14, and no null. */
class FalseStatisticsTest {
    private static final String FASTPARQUET = "fastparquet-python version 2024.11.0 (build 0)";

    private Workspace work;

    @BeforeEach
    void writeTables(@TempDir Path folder) throws Exception {
        work = new Workspace(folder)
                .tables(
                        "SELECT i // 250 AS k, nullif(i % 25, 24) AS hour FROM range(25000) t(i)",
                        "SELECT i AS k, 18::BIGINT AS first_hour, 20::BIGINT AS last_hour FROM range(100) t(i)");
    }

    @Test
    void aWindowFindsItsRows() throws Exception {
        falsify(FASTPARQUET);

        assertVerified(
                3000,
                work.join(
                        "--on=k",
                        "--where=left.hour BETWEEN right.first_hour AND right.last_hour",
                        "--conf=spark.evenjoin.keysFirst=filter"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {FASTPARQUET, "parquet-cpp-arrow version 10.0.1", "Polars", "DuckDB", "evenjoin version 0.3.0"})
    void aFilterFindsItsRows(String writer) throws Exception {
        falsify(writer);

        assertVerified(2000, work.join("--on=k", "--left-filter=hour = 20 OR hour IS NULL"));
    }

    @Test
    void sparksReaderFindsThem() throws Exception {
        falsify(FASTPARQUET);

        Run count = Run.of(
                "sql", "--table=t=" + work.path("left"), "SELECT count(*) FROM t WHERE hour = 20", "--master=local[2]");

        assertThat(count.out().lines()).contains("1000");
    }

    @Test
    void aCopiedChunkGetsTrueStatistics() throws Exception {
        falsify("Polars");

        assertVerified(
                25000,
                Run.of(
                        "join",
                        work.path("left"),
                        work.path("right"),
                        "--out=" + work.out(),
                        List.of(
                                "--on=k",
                                "--how=left",
                                "--master=local[1]",
                                "--conf=spark.evenjoin.copyChunks=always",
                                "--conf=spark.evenjoin.sharedTable=right",
                                "--conf=spark.evenjoin.minTaskRows=1000000")));

        try (DuckDb duckDb = new DuckDb(work.folder())) {
            assertThat(duckDb.query("SELECT compression, stats_min_value, stats_max_value, stats_null_count"
                            + " FROM parquet_metadata('" + work.out() + "/*.parquet') WHERE path_in_schema = 'hour'"))
                    .containsExactly(List.of("SNAPPY", "0", "23", "1000"));
        }
    }

    @Test
    @KnownBug(value = "K8", symptom = "but was: 0L")
    void aDamagedFooterOfATrustedWriterSkipsNothing() throws Exception {
        falsify("parquet-mr version 1.15.2 (build 0)");

        assertVerified(1000, work.join("--on=k", "--left-filter=hour = 20"));
    }

    /** DuckDB writes no checksums, and compression leaves a lone value as it is. */
    @Test
    @KnownBug(value = "page-without-checksum", symptom = "1 mutant")
    void aChangedByteInAPageIsNotCommitted() throws Exception {
        Path file =
                work.write("left/1.parquet", "SELECT 1::BIGINT k, 'intact' v").path("left/1.parquet");
        Files.writeString(file, Files.readString(file, ISO_8859_1).replaceFirst("intact", "mutant"), ISO_8859_1);

        Run join = work.join("--on=k", "--select=k,v");

        assertThat(join.exitCode() == 0 ? work.rows() : List.of()).isSubsetOf("1 intact");
    }

    private void assertVerified(long rows, Run join) {
        assertThat(join.succeeded().get("rows").asLong()).isEqualTo(rows);
        work.verify().succeeded();
    }

    private void falsify(String writer) throws Exception {
        Path file = work.path("left/1.parquet");
        byte[] bytes = Files.readAllBytes(file);
        int tail = bytes.length - 2 * Integer.BYTES;
        int start = tail - Integer.reverseBytes(ByteBuffer.wrap(bytes).getInt(tail));
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, start, tail - start));
        Statistics claimed = new Statistics()
                .setMin_value(new byte[] {9, 0, 0, 0, 0, 0, 0, 0})
                .setMax_value(new byte[] {14, 0, 0, 0, 0, 0, 0, 0})
                .setNull_count(0);
        footer.setCreated_by(writer)
                .getRow_groups()
                .forEach(group -> group.getColumns().get(1).getMeta_data().setStatistics(claimed));
        try (DataOutputStream out = new DataOutputStream(Files.newOutputStream(file))) {
            out.write(bytes, 0, start);
            Util.writeFileMetaData(footer, out);
            out.writeInt(Integer.reverseBytes(out.size() - start));
            out.writeBytes("PAR1");
        }
    }
}
