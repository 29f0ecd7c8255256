package io.evenjoin.storage.scan;

import static io.evenjoin.storage.scan.TwoColumns.COLUMNS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.storage.parquet.ResultField;
import io.evenjoin.storage.parquet.ResultLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The footers and dictionaries that the tasks of a scan share, and what they ask for before they allocate. */
class SharedReadsTest {
    private static final SplitReader.Limits LIMITS = new SplitReader.Limits(100, 1 << 20);
    private static final int ROWS = 1400;

    private final Configuration hadoop = new Configuration();

    @TempDir
    Path scratch;

    @Test
    void chunksAreDecodedAsThriftDecodesThem() throws IOException {
        try (InputParquetFile file = new InputParquetFile(manyRowGroups("a"), hadoop)) {
            Footer footer = file.footer().orElseThrow();
            List<RowGroup> expected = Thrift.readFooter(footer.stored()).getRow_groups();

            assertThat(expected).hasSizeGreaterThan(100);
            assertThat(footer.rowGroups()).isEqualTo(expected);
            assertThat(COLUMNS).allMatch(footer::canRead);
        }
    }

    @Test
    void onlyTheTasksOfOneScanShareAFooter() throws IOException {
        InputFile input = manyRowGroups("a");
        try (InputParquetFile first = new InputParquetFile(input, hadoop);
                InputParquetFile second = new InputParquetFile(input, hadoop);
                InputParquetFile ofOtherScan = new InputParquetFile(input, new Configuration(hadoop))) {
            assertThat(indexOf(first)).isSameAs(indexOf(second)).isNotSameAs(indexOf(ofOtherScan));
        }
    }

    /** The footers have one length, and differ only far from their ends. */
    @Test
    void aReplacedFileWithoutAVersionGetsItsOwnFooter() throws IOException {
        InputFile input = manyRowGroups("a");
        try (InputParquetFile old = new InputParquetFile(input, hadoop)) {
            byte[] before = indexOf(old).stored();
            assertThat(manyRowGroups("b")).isEqualTo(input);

            try (InputParquetFile replaced = new InputParquetFile(input, hadoop)) {
                assertThat(indexOf(replaced).stored())
                        .hasSizeGreaterThan(64 << 10)
                        .isNotEqualTo(before);
            }
        }
    }

    /** One task translates its entries to the job's ids, which the other must not see. */
    @Test
    void tasksInOneRowGroupHoldItsDictionariesOnce() throws IOException {
        IntFunction<String> text = longText("a");
        InputFile input = largeDictionary(text);
        byte[] known = (text.apply(0) + " ".repeat(BytesColumn.SLACK_BYTES)).getBytes(UTF_8);
        Dictionary job =
                new Dictionary(new BytesColumn(new int[] {0, text.apply(0).length()}, known, null), new int[] {0});
        Requests ofFirst = new Requests();
        Requests ofSecond = new Requests();

        try (SplitReader first = reader(input, 0, ROWS / 2, COLUMNS.get(1).with(job), ofFirst);
                SplitReader second = reader(input, ROWS / 2, ROWS, COLUMNS.get(1), ofSecond)) {
            assertThat(((DictionaryColumn) first.next().column(0)).ids()[0]).isZero();

            assertThat(rest(second)
                            .equals(IntStream.range(ROWS / 2, ROWS)
                                    .mapToObj(text)
                                    .toList()))
                    .isTrue();
            assertThat(second.heldBytes()).isLessThan(8 << 20);
            assertThat(ofSecond.shared).hasSize(1).isEqualTo(ofFirst.shared);
        }
    }

    @Test
    void aWriterLeavesALargeDictionaryToTheReadersThoughItIsStoredSmall() throws IOException {
        int all = 1_200_000;
        Random random = new Random(1);
        List<String> texts =
                IntStream.range(0, 400_000).mapToObj(id -> "x".repeat(100) + id).toList();
        InputFile input = TwoColumns.write(
                scratch.resolve("f"),
                all,
                id -> texts.get(random.nextInt(texts.size())),
                builder -> builder.withDictionaryPageSize(64 << 20)
                        .withRowGroupSize(1L << 30)
                        .withPageRowCountLimit(all)
                        .withPageSize(1 << 28)
                        .withCompressionCodec(CompressionCodecName.ZSTD));
        ResultLayout layout = new ResultLayout(
                MessageTypeParser.parseMessageType("message m { optional binary text (STRING); }"),
                Map.of(),
                List.of(new ResultField.Flat(new ResultColumn(Side.LEFT, 0))));
        IntPredicate takesStraight = rows -> layout.with(CopyPolicy.Mode.AUTO)
                .copyPolicy()
                .test()
                .wants(
                        Side.LEFT,
                        new StoredRows(
                                new StoredRanges(
                                        List.of(new RowRange(input, all, 0, rows)), COLUMNS.subList(1, 2), 0, hadoop),
                                List.of(0),
                                (columns, wanted) -> Collections.emptyIterator()));

        assertThat(takesStraight.test(all)).isTrue();
        assertThat(takesStraight.test(all / 2)).isFalse();
    }

    @Test
    void dictionariesDoNotOutliveTheirReaders() throws IOException {
        InputFile input = largeDictionary(longText("a"));
        try (InputParquetFile stillOpen = new InputParquetFile(input, hadoop)) {
            for (String version : List.of("a", "b")) {
                assertThat(largeDictionary(longText(version)).lengthBytes()).isEqualTo(stillOpen.lengthBytes());
                try (SplitReader reader = reader(input, 0, 1, COLUMNS.get(1), new Requests())) {
                    assertThat(rest(reader)).containsExactly(longText(version).apply(0));
                }
            }
        }
    }

    @Test
    void anOversizedPageIsAskedForBeforeItIsHeld() throws IOException {
        InputFile input = TwoColumns.write(
                scratch.resolve("f"),
                ROWS,
                id -> id == 0 ? "x".repeat(20 << 20) : "thin",
                builder -> builder.withDictionaryEncoding(false));
        Requests requests = new Requests();

        try (SplitReader reader = reader(input, 0, ROWS, COLUMNS.get(1), requests)) {
            requests.onRequest = () -> assertThat(reader.heldBytes()).isLessThan(4 << 20);
            assertThat(reader.next().rows()).isOne();
        }

        assertThat(requests.mostBytes).isGreaterThan(20 << 20);
    }

    private static final class Requests implements ScanMemory {
        final List<Object> shared = new ArrayList<>();
        Runnable onRequest = () -> {};
        long mostBytes;

        @Override
        public void expect(long bytes) {
            onRequest.run();
            mostBytes = Math.max(mostBytes, bytes);
        }

        @Override
        public void expectShared(Object what, long bytes) {
            shared.add(what);
        }

        @Override
        public void expectRows(long bytes) {}
    }

    private SplitReader reader(InputFile input, int from, int to, ScanColumn column, ScanMemory memory) {
        SplitReader reader =
                new SplitReader(List.of(new RowRange(input, ROWS, from, to)), List.of(column), LIMITS, hadoop);
        reader.chargeTo(memory);
        return reader;
    }

    private static List<String> rest(SplitReader reader) {
        List<String> values = new ArrayList<>();
        while (reader.hasNext()) {
            Batch batch = reader.next();
            Column column = batch.column(0);
            BytesColumn text = (BytesColumn) column;
            IntStream.range(0, batch.rows())
                    .forEach(row -> values.add(new String(text.bytes(), text.offsets()[row], text.length(row), UTF_8)));
        }
        return values;
    }

    private static IntFunction<String> longText(String letter) {
        return id -> id % (ROWS / 2) + letter.repeat(50_000);
    }

    /** The writer keeps a dictionary only if the first page gains from it. */
    private InputFile largeDictionary(IntFunction<String> text) throws IOException {
        return TwoColumns.write(
                scratch.resolve("f"),
                ROWS,
                text,
                builder -> builder.withDictionaryPageSize(1 << 27)
                        .withPageSize(1 << 27)
                        .withPageWriteChecksumEnabled(false)
                        .withRowGroupSize(1L << 28));
    }

    private InputFile manyRowGroups(String first) throws IOException {
        return TwoColumns.write(
                scratch.resolve("f"),
                100_000,
                id -> id == 0 ? first : "text",
                builder -> builder.withRowGroupSize(1L).withPageWriteChecksumEnabled(false));
    }

    private static FooterIndex indexOf(InputParquetFile file) {
        return file.footer().orElseThrow().index();
    }
}
