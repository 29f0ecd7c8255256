package io.evenjoin.storage.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.RowSelector.Range;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.scan.Splits.FileRows;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Batch limits and corrupt files. The spark module's tests compare types and encodings with Spark's reader. */
class SplitReaderTest {
    private static final List<ScanColumn> COLUMNS = TwoColumns.COLUMNS;
    private static final SplitReader.Limits LIMITS = new SplitReader.Limits(4096, 1 << 20);

    private final Configuration hadoop = new Configuration();

    @TempDir
    Path scratch;

    @ParameterizedTest
    @EnumSource
    void boundsTheBatchesOfWideValues(WriterVersion version) throws IOException {
        IntFunction<String> text = id -> id % 50 == 7 ? "x".repeat(3 << 20) + id : "thin";
        for (boolean dictionary : new boolean[] {false, true}) {
            write(
                    400,
                    text,
                    builder -> builder.withWriterVersion(version)
                            .withDictionaryEncoding(dictionary)
                            .withDictionaryPageSize(1 << 26));
            assertThat(read(3)).isEqualTo(rows(400, text));
            assertReadsLate(400, text, id -> id % 3 > 0);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"UNCOMPRESSED", "ZSTD"})
    void startsAndEndsInsideOversizedPages(CompressionCodecName codec) throws IOException {
        IntFunction<String> text = id -> id % 9 == 0 ? null : "row " + id;
        write(
                1_200_000,
                text,
                builder -> builder.withCompressionCodec(codec)
                        .withDictionaryEncoding(false)
                        .withPageSize(1 << 28)
                        .withPageRowCountLimit(1_100_000));
        assertThat(read(5).equals(rows(1_200_000, text))).isTrue();
        assertReadsLate(1_200_000, text, id -> id % 10_000 < 3);
    }

    /** Three pages, with empty values, values larger than the decoder's buffer, and nulls at their ends. */
    @Test
    void streamsOversizedPagesWithoutChecksums() throws IOException {
        IntFunction<String> text = id -> id % 7 == 0 || id % 5000 > 4900
                ? null
                : (id + " ").repeat(id % 2500 == 1 ? 600_000 : id % 2000 < 200 ? 0 : id % 700);
        write(15_000, text, SplitReaderTest::inGiantPagesWithoutChecksums);

        for (int tasks : new int[] {1, 2, 7}) {
            assertThat(read(tasks).equals(rows(15_000, text))).isTrue();
        }
        assertReadsLate(15_000, text, id -> id % 2500 < 10 || id % 97 == 0);
    }

    /** The footer's mean width suggests that all the kept rows of a task fit in one batch. */
    @ParameterizedTest
    @ValueSource(strings = {"off", "always"})
    void boundsTheBatchesOfScatteredRowsThatAreWiderThanTheOthers(String wholeChunks) throws IOException {
        hadoop.set(ChunkPrefetcher.SETTING, wholeChunks);
        IntFunction<String> text = id -> id % 500 == 7 ? "x".repeat(100_000) + id : "thin";
        write(60_000, text, builder -> builder);

        assertReadsLate(60_000, text, id -> id % 250 == 7);
    }

    @Test
    void holdsThePagesOfOneColumnAtATimeForScatteredRows() throws IOException {
        write(20_000, id -> "%100d".formatted(id), builder -> builder.withDictionaryEncoding(false));
        List<ScanColumn> late = Collections.nCopies(20, COLUMNS.get(1));
        List<Long> heldBytes = new ArrayList<>();

        for (int batchesAtOnce : new int[] {1, Integer.MAX_VALUE}) {
            try (SplitReader reader = new SplitReader(
                    List.of(new RowRange(input(), 20_000, 0, 20_000)), COLUMNS.subList(0, 1), late, LIMITS, hadoop)) {
                LateReads.forEach(
                        reader, id -> id % 1000 == 0, batchesAtOnce, batch -> heldBytes.add(reader.heldBytes()));
            }
        }

        assertThat(heldBytes.get(heldBytes.size() - 1)).isLessThan(heldBytes.get(0) / 4);
    }

    @Test
    void readsNoPageOfALateColumnWithoutAKeptRow() throws IOException {
        IntFunction<String> text = id -> (id / 100 % 4 == 1 ? "intact " : "broken ") + id;
        write(1000, text, builder -> builder.withDictionaryEncoding(false).withPageRowCountLimit(100));
        Files.writeString(file(), Files.readString(file(), ISO_8859_1).replace("broken", "BROKEN"), ISO_8859_1);

        assertReadsLate(1000, text, id -> id / 100 % 4 == 1 && id % 100 % 33 == 0);
        assertThatThrownBy(() -> assertReadsLate(1000, text, id -> id == 200)).hasMessageContaining("CORRUPT_INPUT");
    }

    /** No checksum covers a page's header, and the last page, where the counts would fall short, has no kept row. */
    @Test
    void noticesADamagedCountOfRowsInASkippedPage() throws IOException {
        IntFunction<String> text = id -> "text " + id;
        write(1000, text, builder -> builder.withDictionaryEncoding(false).withPageRowCountLimit(100));
        int start = InputParquetFile.inspect(
                        input(),
                        hadoop,
                        footer -> Optional.of((int) Footer.startOf(
                                footer.rowGroups().get(0).getColumns().get(1).getMeta_data())))
                .orElseThrow();
        byte[] bytes = Files.readAllBytes(file());
        PageHeader header = Util.readPageHeader(new ByteArrayInputStream(bytes, start, bytes.length - start));
        header.getData_page_header().setNum_values(99);
        ByteArrayOutputStream damaged = new ByteArrayOutputStream();
        Util.writePageHeader(header, damaged);
        System.arraycopy(damaged.toByteArray(), 0, bytes, start, damaged.size());
        Files.write(file(), bytes);

        assertThatThrownBy(() -> assertReadsLate(1000, text, id -> id == 200, 1))
                .hasMessageContaining("CORRUPT_INPUT");
        assertThatThrownBy(() -> assertReadsLate(1000, text, id -> id == 200, 9))
                .hasMessageContaining("CORRUPT_INPUT");
    }

    @ParameterizedTest
    @CsvSource({"-5, -1, 100", "-5, 0, 0", "40, 41, 0", "99, 200, 0", "100, 200, 100"})
    void skipsARowGroupOutsideARange(long min, long max, long skipped) throws IOException {
        write(100, id -> "text", builder -> builder);

        try (SplitReader reader =
                new SplitReader(List.of(new RowRange(input(), 100, 0, 100)), COLUMNS, LIMITS, hadoop)) {
            assertThat(reader.skipOutside(List.of(new Range(0, min, max)))).isEqualTo(skipped);
            assertThat(reader.hasNext()).isEqualTo(skipped == 0);
        }
    }

    /** A collection empties the pool, so the best of a few tasks counts. */
    @Test
    void aTaskReusesThePageBuffersOfTheOneBefore() throws IOException {
        write(
                20_000,
                id -> "%1000d".formatted(id),
                builder -> builder.withDictionaryEncoding(false).withPageSize(10 << 20));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long leastBytes = Long.MAX_VALUE;
        for (int task = 0; task < 5; task++) {
            long before = threads.getCurrentThreadAllocatedBytes();
            try (SplitReader reader =
                    new SplitReader(List.of(new RowRange(input(), 20_000, 0, 20_000)), COLUMNS, LIMITS, hadoop)) {
                reader.forEachRemaining(batch -> {});
            }
            leastBytes = Math.min(leastBytes, threads.getCurrentThreadAllocatedBytes() - before);
        }

        assertThat(leastBytes).isLessThan(Files.size(file()) / 5);
    }

    @Test
    void refusesAStreamedPageThatIsDamaged() throws IOException {
        write(5000, id -> (id + " ").repeat(1000), SplitReaderTest::inGiantPagesWithoutChecksums);
        byte[] bytes = Files.readAllBytes(file());
        Arrays.fill(bytes, bytes.length * 3 / 4, bytes.length * 7 / 8, (byte) 0xff);
        Files.write(file(), bytes);

        assertThatThrownBy(() -> read(1)).hasMessageContainingAll("CORRUPT_INPUT", file().toString());
    }

    @ParameterizedTest
    @EnumSource
    void noDamagedByteGivesWrongValuesOrARawError(WriterVersion version) throws IOException {
        IntFunction<String> text = id -> id % 9 == 0 ? null : "text " + id % 20;
        write(
                100,
                text,
                builder -> builder.withWriterVersion(version).withCompressionCodec(CompressionCodecName.SNAPPY));
        byte[] intact = Files.readAllBytes(file());
        int refused = 0;
        for (int at = 0; at < intact.length; at++) {
            byte[] damaged = intact.clone();
            damaged[at] ^= 0x55;
            Files.write(file(), damaged);
            try {
                // There are no rows if the damage makes it a file that this reader declines.
                assertThat(read(2)).as("byte " + at).isIn(rows(100, text), List.of());
            } catch (EvenJoinException error) {
                assertThat(error.code()).isEqualTo(ErrorCode.CORRUPT_INPUT);
                assertThat(error.problem()).contains(file().toString());
                refused++;
            }
        }
        assertThat(refused).isGreaterThan(intact.length / 2);
    }

    @Test
    void namesATruncatedFile() throws IOException {
        write(100, id -> "text", builder -> builder);
        byte[] intact = Files.readAllBytes(file());
        for (int length : new int[] {3, 100, intact.length - 1}) {
            Files.write(file(), Arrays.copyOf(intact, length));
            assertThatThrownBy(() -> read(1)).hasMessageContainingAll("CORRUPT_INPUT", file().toString());
        }
    }

    @Test
    void opensAFileOnceForAllItsRanges() throws IOException {
        write(100, id -> "text", builder -> builder);
        List<RowRange> ranges = List.of(new RowRange(input(), 100, 60, 70), new RowRange(input(), 100, 20, 30));
        try (SplitReader reader = new SplitReader(ranges, COLUMNS, LIMITS, hadoop)) {
            assertThat(((LongColumn) reader.next().column(0)).values()).startsWith(60, 61);
            Files.delete(file());
            assertThat(((LongColumn) reader.next().column(0)).values()).startsWith(20, 21);
        }
    }

    @Test
    void noticesAFileThatChangedAfterPlanning() throws IOException {
        write(100, id -> "text", builder -> builder);
        List<RowRange> planned = List.of(new RowRange(input(), 99, 0, 99));
        assertThatThrownBy(() -> read(planned)).hasMessageContaining("INPUT_CHANGED");
        Files.delete(file());
        assertThatThrownBy(() -> read(planned)).hasMessageContaining("INPUT_CHANGED");
    }

    /**
     * Distinct values and dictionary-encoded ones, with their sizes taken from the offset index and from page headers.
     */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void spreadsWideRowsAtOneEndOfARowGroup(boolean distinct, boolean indexed) throws IOException {
        write(
                50_000,
                id -> id < 1000 ? "%06d".formatted(distinct ? id : 0).repeat(1000) : "x",
                builder -> builder.withSizeStatisticsEnabled(indexed)
                        .withDictionaryEncoding(!distinct)
                        .withPageRowCountLimit(100));
        InputFile input = input();
        List<String> fields = List.of("id", "text");
        FileRows file = InputParquetFile.inspect(
                        input,
                        hadoop,
                        footer -> Optional.of(new FileRows(input, footer.rowGroupRows(), footer.rowGroupBytes(fields))))
                .orElseThrow();

        List<List<RowRange>> splits = Splits.even(
                List.of(PageSizes.refine(
                        file,
                        PageSizes.measure(new RowRange(input, file.rows(), 0, file.rows()), fields, 1 << 20, hadoop))),
                8);

        assertThat(file.rowGroupRows()).hasSize(1);
        assertThat(splits.stream().flatMap(List::stream))
                .allMatch(range -> Math.min(1000, range.toRow()) - range.fromRow() <= 200);
        assertThat(splits.stream().mapToInt(split -> read(split).size()).sum()).isEqualTo(50_000);
    }

    private List<String> read(int tasks) throws IOException {
        InputFile input = input();
        Optional<FileRows> file = InputParquetFile.inspect(
                input,
                hadoop,
                footer -> Optional.of(new FileRows(input, footer.rowGroupRows()))
                        .filter(rows -> COLUMNS.stream().allMatch(footer::canRead)));
        return Splits.even(file.stream().toList(), tasks).stream()
                .flatMap(split -> read(split).stream())
                .toList();
    }

    /** A column has pages of 20,000 numbers, so it needs 160 kB. Its chunk is ten times as long. */
    @Test
    void manyLongColumnsShareWhatIsFetchedAhead() throws IOException {
        write(200_000, id -> null, builder -> builder.withDictionaryEncoding(false));

        assertThat(mostHeldBytes(200, 200_000)).isLessThan(200 * 600_000);
    }

    @Test
    void aBatchOfThousandsOfColumnsHasFewRows() throws IOException {
        write(100, id -> null, builder -> builder);

        assertThat(mostHeldBytes(4000, 100)).isLessThan(40 << 20);
    }

    private long mostHeldBytes(int columns, int rows) throws IOException {
        List<RowRange> all = List.of(new RowRange(input(), rows, 0, rows));
        long most = 0;
        long read = 0;
        try (SplitReader reader = new SplitReader(all, Collections.nCopies(columns, COLUMNS.get(0)), LIMITS, hadoop)) {
            while (reader.hasNext()) {
                Batch batch = reader.next();
                assertThat(((LongColumn) batch.column(columns - 1)).values()[0]).isEqualTo(read);
                read += batch.rows();
                most = Math.max(most, reader.heldBytes());
            }
        }
        assertThat(read).isEqualTo(rows);
        return most;
    }

    private List<String> read(List<RowRange> split) {
        List<String> rows = new ArrayList<>();
        try (SplitReader reader = new SplitReader(split, COLUMNS, LIMITS, hadoop)) {
            while (reader.hasNext()) {
                Batch batch = reader.next();
                long[] ids = ((LongColumn) batch.column(0)).values();
                List<String> text = values(batch, 1);
                for (int row = 0; row < batch.rows(); row++) {
                    rows.add(ids[row] + " " + text.get(row));
                }
            }
        }
        return rows;
    }

    /** Reads the text of only some rows, in three tasks. */
    private void assertReadsLate(int rows, IntFunction<String> text, IntPredicate keeps) throws IOException {
        for (int batchesAtOnce : new int[] {1, 3, Integer.MAX_VALUE}) {
            assertReadsLate(rows, text, keeps, batchesAtOnce);
        }
    }

    private void assertReadsLate(int rows, IntFunction<String> text, IntPredicate keeps, int batchesAtOnce)
            throws IOException {
        List<String> read = new ArrayList<>();
        for (List<RowRange> split : Splits.divide(List.of(new RowRange(input(), rows, 0, rows)), 3)) {
            try (SplitReader reader =
                    new SplitReader(split, COLUMNS.subList(0, 1), COLUMNS.subList(1, 2), LIMITS, hadoop)) {
                LateReads.forEach(reader, keeps, batchesAtOnce, late -> read.addAll(values(late, 0)));
            }
        }
        assertThat(read.equals(
                        IntStream.range(0, rows).filter(keeps).mapToObj(text).toList()))
                .isTrue();
    }

    private static List<String> values(Batch batch, int column) {
        BytesColumn text = (BytesColumn) batch.column(column);
        assertThat(batch.rows() == 1 || text.offsets()[batch.rows()] <= LIMITS.bytes())
                .isTrue();
        return IntStream.range(0, batch.rows())
                .mapToObj(row -> text.isNull(row)
                        ? null
                        : new String(text.bytes(), text.offsets()[row], text.length(row), UTF_8))
                .toList();
    }

    private static ExampleParquetWriter.Builder inGiantPagesWithoutChecksums(ExampleParquetWriter.Builder builder) {
        return builder.withCompressionCodec(CompressionCodecName.ZSTD)
                .withDictionaryEncoding(false)
                .withPageWriteChecksumEnabled(false)
                .withPageSize(1 << 28)
                .withPageRowCountLimit(5000);
    }

    private static List<String> rows(int count, IntFunction<String> text) {
        return IntStream.range(0, count)
                .mapToObj(id -> id + " " + text.apply(id))
                .toList();
    }

    private void write(int count, IntFunction<String> text, UnaryOperator<ExampleParquetWriter.Builder> options)
            throws IOException {
        TwoColumns.write(file(), count, text, options);
    }

    private InputFile input() throws IOException {
        return new InputFile(file().toUri(), Files.size(file()));
    }

    private Path file() {
        return scratch.resolve("table.parquet");
    }
}
