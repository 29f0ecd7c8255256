package io.evenjoin.storage.parquet;

import static io.evenjoin.core.batch.Side.LEFT;
import static io.evenjoin.core.batch.Side.RIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.core.result.CopyPolicy.Mode;
import io.evenjoin.core.result.PartnerRows;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.StoredPairs;
import io.evenjoin.storage.nested.LeafPath;
import io.evenjoin.storage.nested.LeafPath.Step;
import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.scan.RowRange;
import io.evenjoin.storage.scan.ScanColumn;
import io.evenjoin.storage.scan.ScanColumn.Kind;
import io.evenjoin.storage.scan.SplitReader;
import io.evenjoin.storage.scan.StoredRanges;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.Dictionary;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.column.impl.ColumnReadStoreImpl;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Writes any rows of a random file straight from its pages. DuckDB compares the rows, and parquet-java the rest. */
class ThinnedChunksTest {
    private static final Configuration HADOOP = new Configuration();
    private static final String FIELDS = """
            %1$s int64 id; optional binary text (STRING); optional %2$s widened; optional double x; optional boolean flag;
            optional fixed_len_byte_array(12) money (DECIMAL(28, 2)); optional int64 time (TIMESTAMP(%3$s, true));
            optional group tags (LIST) { repeated group list { optional binary element (STRING); } }
            optional group place { %1$s int32 zip; optional binary city (STRING); }""";
    private static final MessageType INPUT =
            MessageTypeParser.parseMessageType("message m {" + FIELDS.formatted("required", "int32", "MILLIS") + "}");
    private static final MessageType RESULT = MessageTypeParser.parseMessageType(
            "message m {" + FIELDS.formatted("optional", "int64", "MICROS") + " optional int64 partner; }");
    private static final List<ScanColumn> COLUMNS = List.of(
            new ScanColumn("id", Kind.BIGINT),
            new ScanColumn("text", Kind.STRING),
            new ScanColumn("widened", Kind.BIGINT),
            new ScanColumn("x", Kind.DOUBLE),
            new ScanColumn("flag", Kind.BOOLEAN),
            new ScanColumn("money", Kind.DECIMAL, 28, 2),
            new ScanColumn("time", Kind.TIMESTAMP),
            new ScanColumn("tags", Kind.STRING).at(LeafPath.TOP.then(Step.ELEMENT)),
            new ScanColumn("place", Kind.INT).at(LeafPath.TOP.then(Step.field("zip"))),
            new ScanColumn("place", Kind.STRING).at(LeafPath.TOP.then(Step.field("city"))),
            new ScanColumn("place", Kind.INT).at(LeafPath.TOP.presence()));
    private static final int FLAT_COLUMNS = 7;

    @TempDir
    Path folder;

    private Random random;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("cases", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anyRowsOfAnyFileGiveTheirValuesAndNoOthers(int seed) throws Exception {
        random = new Random(seed * 7919L);
        int rows = 1 + random.nextInt(oneOf(20, 3000, 12_000));
        Path input = random.nextInt(4) == 0 ? byDuckDb(byParquetJava(rows)) : byParquetJava(rows);
        int from = oneOf(0, random.nextInt(rows));
        int to = oneOf(rows, rows - random.nextInt(rows - from));
        IntUnaryOperator dice = inRuns(1000);
        int share = oneOf(3, 300, 700, 995, 1000);
        BitSet present = new BitSet();
        present.set(random.nextInt(to - from));
        IntStream.range(0, to - from)
                .filter(row -> dice.applyAsInt(row) < share)
                .forEach(present::set);

        Path result = write(new RowRange(new InputFile(input.toUri(), Files.size(input)), rows, from, to), present);

        List<String> all = CopyingWriterTest.query(
                "SELECT t::TEXT FROM (SELECT *, if(id %% 3 = 0, NULL, id) AS partner FROM read_parquet('%s')) t ORDER BY id"
                        .formatted(input));
        assertThat(CopyingWriterTest.query("SELECT t::TEXT FROM read_parquet('" + result + "') t ORDER BY id"))
                .isEqualTo(present.stream().mapToObj(row -> all.get(from + row)).toList());
        assertDictionariesAndStatistics(result);
        // The pages of a list that is copied whole have no index.
        if (share <= 700 && present.cardinality() < to - from) {
            PageIndexTest.assertIndexes(result);
        }
    }

    private Path write(RowRange range, BitSet present) throws IOException {
        List<ResultField> fields = new ArrayList<>();
        IntStream.range(0, FLAT_COLUMNS).forEach(i -> fields.add(new ResultField.Flat(new ResultColumn(LEFT, i))));
        fields.add(new ResultField.Leaves(new ResultColumn(LEFT, FLAT_COLUMNS), List.of(-1)));
        fields.add(new ResultField.Leaves(new ResultColumn(LEFT, FLAT_COLUMNS + 1), List.of(2, 2)));
        fields.add(new ResultField.Flat(new ResultColumn(RIGHT, 0)));
        FileOptions options = new FileOptions(random.nextInt(5) == 0, false, Long.MAX_VALUE, true).withPageIndexes();
        ResultLayout layout = new ResultLayout(RESULT, Map.of(), fields)
                .with(Mode.ALWAYS)
                .with(oneOf(options, options.savingBytes()));
        int pageBytes = oneOf(64, 2048, 1 << 20);
        WriterLimits limits = new WriterLimits(1 << 20, pageBytes, pageBytes, 16 << 20, 1 << 20, 1 << 20, 1 << 30);

        Path out = folder.resolve("result");
        try (ResultWriter writer =
                new ResultWriter(oneOf(layout, layout.withVersion1Encodings()), SampleResult.filesIn(out), limits)) {
            long room = oneOf(0, 20_000, 1 << 30);
            for (StoredRanges slice : new StoredRanges(List.of(range), COLUMNS, 1 << 20, HADOOP)
                    .slices(0, oneOf(1, 1 << 20), 1 << 30, bytes -> bytes <= room)) {
                RowRange own = slice.ranges().get(0);
                int first = (int) (own.fromRow() - range.fromRow());
                readThrough(slice, COLUMNS.subList(0, random.nextInt(COLUMNS.size())));
                writer.accept(pairs(slice, present.get(first, first + (int) own.rows())));
                readThrough(slice, COLUMNS);
                slice.held().release();
            }
            return out.resolve(writer.finish().get(0).name());
        }
    }

    /** Other readers leave pages for the writer, and take those that it has left. */
    private static void readThrough(StoredRanges slice, List<ScanColumn> columns) {
        try (SplitReader reader =
                new SplitReader(slice.ranges(), columns, new SplitReader.Limits(500, 1 << 20), HADOOP)) {
            reader.share(slice.held());
            reader.forEachRemaining(batch -> {});
        }
    }

    private static StoredPairs pairs(StoredRanges slice, BitSet present) {
        RowRange range = slice.ranges().get(0);
        StoredRows stored =
                new StoredRows(slice, IntStream.range(0, COLUMNS.size()).boxed().toList(), (columns, rows) -> {
                    throw new AssertionError("Columns were decoded: " + columns);
                });
        PartnerRows partners = new PartnerRows(
                (ids, from, to) -> new Batch(
                        to - from,
                        List.of(new LongColumn(
                                Arrays.stream(ids, from, to).asLongStream().toArray(), null))),
                id -> Long.BYTES,
                700,
                1000);
        int[] partnerOf = IntStream.range((int) range.fromRow(), (int) range.toRow())
                .map(id -> id % 3 == 0 ? RowPairs.PADDING : id)
                .toArray();
        return new StoredPairs(LEFT, stored, present, partners, partnerOf, 0);
    }

    private static void assertDictionariesAndStatistics(Path result) throws IOException {
        try (ParquetFileReader file = ParquetFileReader.open(
                HadoopInputFile.fromPath(new org.apache.hadoop.fs.Path(result.toUri()), HADOOP))) {
            for (var group : file.getRowGroups()) {
                PageReadStore pages = file.readNextRowGroup();
                var store =
                        new ColumnReadStoreImpl(pages, new GroupRecordConverter(RESULT).getRootConverter(), RESULT, "");
                for (int leaf = 0; leaf < RESULT.getColumns().size(); leaf++) {
                    ColumnDescriptor column = RESULT.getColumns().get(leaf);
                    Set<Object> unused = entries(pages.getPageReader(column).readDictionaryPage(), column);
                    Statistics<?> actual = Statistics.createStats(column.getPrimitiveType());
                    ColumnReader reader = store.getColumnReader(column);
                    for (long left = group.getColumns().get(leaf).getValueCount(); left > 0; left--) {
                        if (reader.getCurrentDefinitionLevel() == column.getMaxDefinitionLevel() && !unused.isEmpty()) {
                            unused.remove(isText(column) ? reader.getBinary() : (Object) reader.getDouble());
                        }
                        PageIndexTest.add(reader, actual);
                        reader.consume();
                    }
                    assertThat(unused).as("unused entries of %s", column).isEmpty();
                    assertThat(group.getColumns().get(leaf).getStatistics().toString())
                            .as("statistics of %s", column)
                            .isEqualTo(actual.toString());
                }
            }
        }
    }

    /** Those of text and of doubles. */
    private static Set<Object> entries(DictionaryPage page, ColumnDescriptor column) throws IOException {
        Set<Object> entries = new HashSet<>();
        if (page != null
                && (isText(column) || column.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.DOUBLE)) {
            Dictionary dictionary = page.getEncoding().initDictionary(column, page.copy());
            for (int id = 0; id <= dictionary.getMaxId(); id++) {
                entries.add(isText(column) ? dictionary.decodeToBinary(id) : (Object) dictionary.decodeToDouble(id));
            }
        }
        return entries;
    }

    private static boolean isText(ColumnDescriptor column) {
        return column.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.BINARY;
    }

    private Path byParquetJava(int rows) throws IOException {
        Path file = folder.resolve("input");
        List<IntUnaryOperator> numbers = IntStream.range(0, COLUMNS.size())
                .mapToObj(any -> withNulls(inRuns(oneOf(1, 2, 5, 300, 1_000_000)), rows))
                .toList();
        int longestList = oneOf(1, 4, 4, rows < 100 ? 3000 : 20);
        try (ParquetWriter<Group> writer = ExampleParquetWriter.builder(new org.apache.hadoop.fs.Path(file.toUri()))
                .withConf(HADOOP)
                .withType(INPUT)
                .withWriterVersion(oneOf(WriterVersion.values()))
                .withCompressionCodec(oneOf(
                        CompressionCodecName.UNCOMPRESSED,
                        CompressionCodecName.SNAPPY,
                        CompressionCodecName.ZSTD,
                        CompressionCodecName.GZIP))
                .withDictionaryEncoding(random.nextInt(6) > 0)
                .withDictionaryPageSize(oneOf(100, 2000, 1 << 20))
                .withPageWriteChecksumEnabled(random.nextBoolean())
                .withMinRowCountForPageSizeCheck(1)
                .withPageRowCountLimit(oneOf(1 + rows / 500, 70, 20_000))
                .withRowGroupSize(oneOf(60_000L, 1L << 30))
                .build()) {
            for (int id = 0; id < rows; id++) {
                writer.write(row(id, numbers, longestList));
            }
        }
        return random.nextBoolean() ? file : withoutCountsOfPages(file);
    }

    /** Such a footer does not say whether a dictionary has overflowed. */
    private Path withoutCountsOfPages(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int start = bytes.length - 8 - BytesUtils.readIntLittleEndian(bytes, bytes.length - 8);
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, start, bytes.length - start));
        footer.getRow_groups()
                .forEach(group ->
                        group.getColumns().forEach(chunk -> chunk.getMeta_data().unsetEncoding_stats()));
        ByteArrayOutputStream changed = new ByteArrayOutputStream();
        changed.write(bytes, 0, start);
        Util.writeFileMetaData(footer, changed);
        BytesUtils.writeIntLittleEndian(changed, changed.size() - start);
        changed.write(bytes, 0, 4);
        return Files.write(folder.resolve("changed"), changed.toByteArray());
    }

    private Group row(int id, List<IntUnaryOperator> numbers, int longestList) {
        Group row = new SimpleGroup(INPUT).append("id", (long) id);
        unlessNull(numbers.get(0), id, n -> row.append("text", "v".repeat(n % 40) + n));
        unlessNull(numbers.get(1), id, n -> row.append("widened", n - 3));
        unlessNull(numbers.get(2), id, n -> row.append("x", n - 2.5));
        unlessNull(numbers.get(3), id, n -> row.append("flag", n % 2 == 0));
        unlessNull(
                numbers.get(4),
                id,
                n -> row.append(
                        "money",
                        Binary.fromConstantByteArray(ByteBuffer.allocate(12)
                                .putInt((n - 2) >> 31)
                                .putLong(n - 2)
                                .array())));
        unlessNull(numbers.get(5), id, n -> row.append("time", n * 1001L));
        unlessNull(numbers.get(6), id, any -> {
            Group tags = row.addGroup("tags");
            for (int left = random.nextInt(longestList + 1); left > 0; left--) {
                Group element = tags.addGroup("list");
                unlessNull(numbers.get(7), id, n -> element.append("element", "tag" + n));
            }
        });
        unlessNull(numbers.get(8), id, zip -> {
            Group place = row.addGroup("place").append("zip", zip);
            unlessNull(numbers.get(9), id, n -> place.append("city", "c" + n));
        });
        return row;
    }

    private Path byDuckDb(Path source) throws Exception {
        Path file = folder.resolve("rewritten");
        CopyingWriterTest.query(
                """
                COPY (SELECT * REPLACE (money::DECIMAL(28, 2) AS money) FROM read_parquet('%s'))
                TO '%s' (FORMAT parquet, ROW_GROUP_SIZE %d, COMPRESSION %s, PARQUET_VERSION %s)
                """.formatted(source, file, oneOf(2048, 100_000), oneOf("zstd", "lz4_raw"), oneOf("v1", "v2")));
        return file;
    }

    private static void unlessNull(IntUnaryOperator numbers, int row, IntConsumer target) {
        IntStream.of(numbers.applyAsInt(row)).filter(number -> number >= 0).forEach(target);
    }

    /** Random numbers below a bound, each repeated up to some length. */
    private IntUnaryOperator inRuns(int bound) {
        int meanLength = oneOf(1, 1, 12, 700);
        int[] latest = {random.nextInt(bound)};
        return row -> latest[0] = random.nextInt(meanLength) == 0 ? random.nextInt(bound) : latest[0];
    }

    /** A null is negative. The first rows may have nothing else, and the numbers after the next few may be fewer. */
    private IntUnaryOperator withNulls(IntUnaryOperator numbers, int rows) {
        IntUnaryOperator dice = inRuns(100);
        int percent = oneOf(0, 0, 2, 50, 98, 100);
        int firstValue = oneOf(0, 0, 0, random.nextInt(rows));
        int firstOfMany = oneOf(0, random.nextInt(rows));
        return row -> row < firstValue || dice.applyAsInt(row) < percent
                ? -1
                : numbers.applyAsInt(row) % (row < firstOfMany ? 3 : Integer.MAX_VALUE);
    }

    @SafeVarargs
    private <T> T oneOf(T... options) {
        return options[random.nextInt(options.length)];
    }
}
