package io.evenjoin.storage.parquet;

import static io.evenjoin.core.batch.Side.LEFT;
import static io.evenjoin.core.batch.Side.RIGHT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchSource;
import io.evenjoin.core.batch.ListedRows;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.result.CopyPolicy.Mode;
import io.evenjoin.core.result.PartnerRows;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.StoredPairs;
import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.scan.RowRange;
import io.evenjoin.storage.scan.ScanColumn;
import io.evenjoin.storage.scan.ScanColumn.Kind;
import io.evenjoin.storage.scan.SplitReader;
import io.evenjoin.storage.scan.StoredRanges;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** DuckDB writes the inputs and compares the results. Which columns were read shows what was copied. */
class CopyingWriterTest {
    private static final Configuration HADOOP = new Configuration();
    private static final int GROUP_ROWS = 4096;
    private static final int ROWS = 3 * GROUP_ROWS;
    private static final List<ScanColumn> COLUMNS = List.of(
            new ScanColumn("id", Kind.BIGINT),
            new ScanColumn("text", Kind.STRING),
            new ScanColumn("x", Kind.DOUBLE),
            new ScanColumn("widened", Kind.BIGINT));
    private static final String STORED =
            "optional int64 id; optional binary text (STRING); optional double x; optional int64 widened;";
    private static final ResultLayout LAYOUT = new ResultLayout(
                    MessageTypeParser.parseMessageType("message m { optional int64 partner; " + STORED + " }"),
                    Map.of(),
                    IntStream.range(-1, COLUMNS.size())
                            .mapToObj(
                                    column -> column < 0 ? new ResultColumn(RIGHT, 0) : new ResultColumn(LEFT, column))
                            .<ResultField>map(ResultField.Flat::new)
                            .toList())
            .with(Mode.ALWAYS);

    @TempDir
    Path folder;

    private final Set<String> decoded = new TreeSet<>();
    private int results;

    @Test
    void aColumnOfAnotherTypeIsNotDecodedEither() throws Exception {
        Path result = write(input("COMPRESSION zstd"), LAYOUT);

        assertThat(decoded).isEmpty();
        assertThat(ofText(result, "row_group_num_rows")).containsExactly("4096");
    }

    @Test
    void aCodecIsKeptUnlessAnotherIsNamedOrItIsUnusual() throws Exception {
        Path snappy = input("COMPRESSION snappy");

        assertThat(ofText(write(snappy, LAYOUT), "compression")).containsExactly("SNAPPY");
        for (FileOptions options : List.of(FileOptions.DEFAULT.withNamedCodec(), FileOptions.DEFAULT.savingBytes())) {
            assertThat(ofText(write(snappy, LAYOUT.with(options)), "compression"))
                    .containsExactly("ZSTD");
        }
        for (String codec : List.of("lz4_raw", "uncompressed")) {
            assertThat(ofText(write(input("COMPRESSION " + codec), LAYOUT), "compression"))
                    .containsExactly("ZSTD");
        }
        ResultLayout inSnappy = LAYOUT.with(new FileOptions(true, false, Long.MAX_VALUE, true));
        assertThat(ofText(write(input("COMPRESSION gzip"), inSnappy), "compression"))
                .containsExactly("SNAPPY");
        assertThat(decoded).isEmpty();
    }

    @Test
    void copiedPagesAreInThePageIndex() throws Exception {
        ResultLayout layout = LAYOUT.with(FileOptions.DEFAULT.withPageIndexes());
        Path ofSmallPages = write(
                pairs(input("COMPRESSION zstd"), 0),
                LAYOUT.withVersion1Encodings(),
                new WriterLimits(1 << 14, 1 << 10, 1 << 10, 1 << 20, GROUP_ROWS, GROUP_ROWS, 1 << 30));
        decoded.clear();

        PageIndexTest.assertIndexes(write(ofSmallPages, layout));

        assertThat(decoded).isEmpty();
    }

    @Test
    void copiedChunksGetTheStatisticsOfTheirValues() throws Exception {
        Path input = input("COMPRESSION zstd");
        String statistics = "SELECT concat_ws(' ', path_in_schema, replace(stats_min_value, '-0.0', '0.0'),"
                + " stats_max_value, stats_null_count) FROM parquet_metadata('%s') WHERE path_in_schema <> 'partner'";

        Path result = write(input, LAYOUT.withStatistics());

        assertThat(decoded).isEmpty();
        assertThat(query(statistics.formatted(result)))
                .hasSize(12)
                .containsExactlyInAnyOrderElementsOf(query(statistics.formatted(input)));
    }

    @Test
    void encodingsThatSomeReaderLacksAreNotPassedOn() throws Exception {
        Path result = write(input("COMPRESSION snappy, PARQUET_VERSION v2"), LAYOUT);

        assertThat(query("SELECT DISTINCT path_in_schema FROM parquet_metadata('" + result
                        + "') WHERE compression = 'SNAPPY'"))
                .containsExactly("text");
    }

    @Test
    void numbersThatCountInCyclesLeaveTheirDictionary() throws Exception {
        Path input = folder.resolve("cycles");
        query("COPY (SELECT * REPLACE ((id %% 700)::INT AS widened) FROM read_parquet('%s')) TO '%s' (FORMAT parquet)"
                .formatted(input("COMPRESSION zstd"), input));
        String encodings = "SELECT encodings FROM parquet_metadata('%s') WHERE path_in_schema = 'widened'";

        assertThat(query(encodings.formatted(input))).singleElement().asString().contains("DICTIONARY");
        assertThat(query(encodings.formatted(write(input, LAYOUT))))
                .singleElement()
                .asString()
                .contains("DELTA_BINARY_PACKED");
    }

    @Test
    void cutAndIncompleteRowGroupsAreThinned() throws Exception {
        Path input = input("COMPRESSION snappy");
        StoredPairs pairs = pairs(input, 10);
        pairs.present().clear(ROWS - 11);

        Path result = write(pairs, LAYOUT, LAYOUT.limits());

        assertRows(result, input, "id >= 10 AND id < " + (ROWS - 1));
        assertThat(ofText(result, "compression || ' ' || sum(row_group_num_rows) OVER (PARTITION BY compression)"))
                .containsExactlyInAnyOrder("SNAPPY 4096", "ZSTD " + (2 * GROUP_ROWS - 11));
        assertThat(decoded).isEmpty();
    }

    @Test
    void aRowGroupThatOutgrowsTheMemoryIsDecoded() throws Exception {
        Path input = input("COMPRESSION snappy");

        Path result = write(pairs(input, 0), LAYOUT, new WriterLimits(1024, 256, 256, 2048, 1 << 20, 1 << 20, 1 << 30));

        assertRows(result, input, "true");
        assertThat(ofText(result, "compression")).containsExactly("ZSTD");
    }

    @Test
    void smallRowGroupsAndLimitedFilesAreNotCopiedByChoice() throws Exception {
        StoredRows rows = pairs(input("COMPRESSION zstd"), 0).stored();

        assertThat(LAYOUT.with(Mode.AUTO).copyPolicy().test().wants(LEFT, rows)).isFalse();
        assertThat(LAYOUT.with(new FileOptions(false, false, 5000, true))
                        .copyPolicy()
                        .mode())
                .isEqualTo(Mode.NEVER);
    }

    @Test
    void damageIsFoundWithOrWithoutAChecksum() throws Exception {
        Path unchecked = input("COMPRESSION zstd");
        Path checked = write(unchecked, LAYOUT);

        for (Path input : List.of(unchecked, checked)) {
            byte[] bytes = Files.readAllBytes(input);
            int end = Integer.parseInt(ofText(input, "min(data_page_offset)").get(0));
            Arrays.fill(bytes, end - 20, end, (byte) 0);
            Files.write(input, bytes);

            assertThatThrownBy(() -> write(input, LAYOUT))
                    .isInstanceOf(EvenJoinException.class)
                    .hasMessageContaining(input + " is truncated or corrupt")
                    .hasMessageContaining(input.equals(checked) ? "checksum" : "cannot be");
        }
    }

    private Path input(String options) throws SQLException {
        Path file = folder.resolve(options.replace(' ', '-'));
        query("""
                COPY (SELECT i AS id, if(i %% 7 = 0, NULL, md5((i %% 50)::TEXT)) AS text, i / 3 AS x, i::INT AS widened FROM range(%d) t(i))
                TO '%s' (FORMAT parquet, ROW_GROUP_SIZE %d, %s)
                """.formatted(ROWS, file, GROUP_ROWS, options));
        return file;
    }

    /** The rows from {@code first} on. Each third is padded, and the others have the partner {@code id / 2}. */
    private StoredPairs pairs(Path input, int first) throws Exception {
        List<RowRange> ranges =
                List.of(new RowRange(new InputFile(input.toUri(), Files.size(input)), ROWS, first, ROWS));
        StoredRows stored = new StoredRows(
                new StoredRanges(ranges, COLUMNS, 1 << 20, HADOOP), List.of(0, 1, 2, 3), (wanted, rows) -> {
                    List<ScanColumn> columns = wanted.stream().map(COLUMNS::get).toList();
                    columns.forEach(column -> decoded.add(column.name()));
                    BatchSource source =
                            () -> new SplitReader(ranges, columns, new SplitReader.Limits(1000, 1 << 20), HADOOP);
                    return source.select(new ListedRows(rows));
                });
        PartnerRows partners = new PartnerRows(
                (ids, from, to) -> new Batch(
                        to - from,
                        List.of(new LongColumn(
                                Arrays.stream(ids, from, to)
                                        .mapToLong(id -> (long) id * id * id)
                                        .toArray(),
                                null))),
                id -> Long.BYTES,
                700,
                1000);
        BitSet present = new BitSet();
        present.set(0, ROWS - first);
        int[] partnerOf = IntStream.range(first, ROWS)
                .map(id -> id % 3 == 0 ? RowPairs.PADDING : id / 2)
                .toArray();
        return new StoredPairs(LEFT, stored, present, partners, partnerOf, 0);
    }

    private Path write(Path input, ResultLayout layout) throws Exception {
        Path result = write(pairs(input, 0), layout, layout.limits());
        assertRows(result, input, "true");
        return result;
    }

    private Path write(StoredPairs pairs, ResultLayout layout, WriterLimits limits) throws Exception {
        Path out = folder.resolve("result" + results++);
        try (ResultWriter writer = new ResultWriter(layout, SampleResult.filesIn(out), limits)) {
            writer.accept(pairs);
            List<DataFile> files = writer.finish();
            assertThat(files).extracting(DataFile::rows).containsExactly(pairs.rows());
            return out.resolve(files.get(0).name());
        }
    }

    private static void assertRows(Path result, Path input, String condition) throws SQLException {
        String expected =
                "SELECT if(id %% 3 = 0, NULL, (id // 2) * (id // 2) * (id // 2)) AS partner, id, text, x, widened FROM read_parquet('%s') WHERE %s"
                        .formatted(input, condition);
        assertThat(query("SELECT t::TEXT FROM read_parquet('" + result + "') t ORDER BY id"))
                .isEqualTo(query("SELECT t::TEXT FROM (" + expected + ") t ORDER BY id"));
    }

    private static List<String> ofText(Path file, String figure) throws SQLException {
        return query(
                "SELECT DISTINCT " + figure + " FROM parquet_metadata('" + file + "') WHERE path_in_schema = 'text'");
    }

    static List<String> query(String sql) throws SQLException {
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            List<String> values = new ArrayList<>();
            if (statement.execute(sql)) {
                for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
                    values.add(rows.getString(1));
                }
            }
            return values;
        }
    }
}
