package io.evenjoin.cli.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.reference.duckdb.DuckDb;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Intact inputs that Spark, left to itself, would misread. */
class UnusualInputsTest {
    private Workspace work;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        work = new Workspace(folder).tables("SELECT 1 k", "SELECT 1 k");
    }

    /** Arrow keeps Spark's schema in the footer, whatever has become of the columns. */
    @Test
    void sparksSchemaInAFooterCountsOnlyForColumnsThatAgreeWithIt() throws Exception {
        String stale = """
                {"type": "struct", "fields": [
                  {"name": "k", "type": "integer", "nullable": true, "metadata": {}},
                  {"name": "cost", "type": "integer", "nullable": true, "metadata": {}},
                  {"name": "span", "type": "interval month", "nullable": true, "metadata": {}},
                  {"name": "day", "type": "date", "nullable": true, "metadata": {}},
                  {"name": "parts", "nullable": true, "metadata": {}, "type": {"type": "struct", "fields": [
                    {"name": "a", "type": "integer", "nullable": true, "metadata": {}}]}}]}""";
        try (DuckDb duckDb = new DuckDb(work.folder())) {
            duckDb.execute("""
                    COPY (SELECT 1 k, 10 price, 14 span, 7 AS day, {'a': 1, 'b': 2} parts) TO '%s'
                    (KV_METADATA {'org.apache.spark.sql.parquet.row.metadata': '%s'})""".formatted(work.path("left/1.parquet"), stale));
        }

        work.join("--on=k", "--select=left.*, typeof(span) AS type").succeeded();

        assertThat(work.rows()).containsExactly("1 10 14 7 {'a': 1, 'b': 2} interval month");
    }

    @Test
    void aTimeKeepsThePrecisionThatSparkWroteUnlessAnotherProgramHasRewrittenIt() throws Exception {
        Path batch = Files.writeString(work.path("write.sql"), """
                INSERT OVERWRITE DIRECTORY '%s' USING parquet
                SELECT 1 k, CAST('2027-01-01 00:00:00.1234567' AS TIMESTAMP_NTZ(7)) t;
                """.formatted(work.path("left")));
        Run.of("batch", batch, "--master=local[1]").succeeded();
        work.join("--on=k", "--select=typeof(t) AS type").succeeded();
        assertThat(work.rows()).containsExactly("timestamp_ntz(7)");

        try (DuckDb duckDb = new DuckDb(work.folder())) {
            String declared =
                    duckDb.query("""
                            SELECT decode(value) FROM parquet_kv_metadata('%s/*.parquet')
                            WHERE decode(key) LIKE '%%row.metadata'""".formatted(work.path("left"))).get(0).get(0);
            duckDb.execute("""
                    COPY (SELECT 1 k, make_timestamp_ns(123456789) t) TO '%s'
                    (KV_METADATA {'org.apache.spark.sql.parquet.row.metadata': '%s'})""".formatted(work.path("left/edited.parquet"), declared));
        }
        work.join("--on=k", "--select=string(t) AS text", "--overwrite").succeeded();
        assertThat(work.rows()).contains("1970-01-01 00:00:00.123456789");
    }

    @Test
    void kryoNeedsNoClassRegistered() throws Exception {
        work.tables("SELECT 1 k", "SELECT 1 k")
                .join(
                        "--on=k",
                        "--conf=spark.serializer=org.apache.spark.serializer.KryoSerializer",
                        "--conf=spark.kryo.registrationRequired=true")
                .succeeded();
    }

    @Test
    void bytesThatSparkHasDeclaredStayBytesWhereOthersAreText() throws Exception {
        String declared = """
                {"type": "struct", "fields": [
                  {"name": "k", "type": "integer", "nullable": true, "metadata": {}},
                  {"name": "b", "type": "binary", "nullable": true, "metadata": {}}]}""";
        try (DuckDb duckDb = new DuckDb(work.folder())) {
            duckDb.execute("""
                    COPY (SELECT 1 k, unhex('FF') b) TO '%s'
                    (KV_METADATA {'org.apache.spark.sql.parquet.row.metadata': '%s'})""".formatted(work.path("left/1.parquet"), declared));
        }

        work.join("--on=k", "--select=typeof(b) AS type", "--conf=spark.sql.parquet.binaryAsString=true")
                .succeeded();

        assertThat(work.rows()).containsExactly("binary");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            16777216 + i          | 16777216::FLOAT
            [{'n': 16777216 + i}] | [{'n': 16777216::FLOAT}]
            """)
    void aNumberBesideAFloatIsComparedAsADoubleWithoutAnsiModeToo(String left, String right) throws Exception {
        work.tables("SELECT %s AS k FROM range(4) t(i)".formatted(left), "SELECT %s AS k".formatted(right));

        work.join("--on=k", "--conf=spark.sql.ansi.enabled=false").succeeded();

        assertThat(work.rows()).hasSize(1);
    }

    @Test
    void aListOfNanosecondTimestampsIsRead() throws Exception {
        work.tables(
                "SELECT i k, [make_timestamp_ns(i), NULL, make_timestamp_ns(-1)] AS times FROM range(20000) t(i)",
                "SELECT i k FROM range(20000) t(i)");

        work.join("--on=k").succeeded();

        work.verify().succeeded();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            --left-filter=_metadata.file_name = '2.parquet'                       | 1 2 1
            --where=left._metadata.file_name = '2.parquet'                        | 1 2 1
            --select=v, left._metadata.file_name AS file                          | 2 2.parquet
            """)
    void anExpressionMayReadAFilesMetadata(String option, String row) throws Exception {
        work.write("left/1.parquet", "SELECT %d k, 1 v".formatted(option.startsWith("--select") ? 0 : 1))
                .write("left/2.parquet", "SELECT 1 k, 2 v");

        work.join("--on=k", option).succeeded();

        assertThat(work.rows()).containsExactly(row);
    }
}
