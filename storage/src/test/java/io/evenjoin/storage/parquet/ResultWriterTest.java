package io.evenjoin.storage.parquet;

import static io.evenjoin.core.batch.Side.LEFT;
import static io.evenjoin.core.batch.Side.RIGHT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.RowPairs;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the writer promises about sizes and shapes, under its real limits. */
class ResultWriterTest {
    private static final int MIB = 1 << 20;

    private final Random random = new Random(1);

    @TempDir
    Path folder;

    @Test
    void aGiantTileCostsOnlyItsChunksAndIsSplitIntoBoundedFiles() throws IOException {
        SampleResult sample = distinct(50_000, ColumnKind.LONG, ColumnKind.INT, ColumnKind.DOUBLE);
        sample.addTile(100_000, 30_000, random);

        ReadBack result = write(sample);

        assertThat(result.files().stream().mapToLong(DataFile::rows).sum()).isEqualTo(3_000_000_000L);
        assertThat(result.files()).hasSize(2).allMatch(file -> file.rows() <= Integer.MAX_VALUE);
        assertThat(result.rowGroups()).allMatch(group -> group.getRowCount() <= 1 << 26);
        assertThat(result.bytes()).isLessThan(32L * MIB);
    }

    @Test
    void aLargeSliceOfEveryKindReadsBack() throws Exception {
        List<SampleResult.Field> fields = new ArrayList<>();
        for (ColumnKind kind : ColumnKind.values()) {
            fields.add(SampleResult.distinct(kind, LEFT, 700));
            fields.add(SampleResult.distinct(kind, RIGHT, 700));
        }
        SampleResult sample = new SampleResult(fields);
        sample.addTile(600, 80, random);
        WriterLimits limits = new WriterLimits(MIB, 4096, 8192, 4 * MIB, 1 << 16, 1 << 16, 1 << 30);

        ReadBack result = new ReadBack(sample, folder, sample.write(folder, limits));

        assertThat(result.rowGroups()).extracting(BlockMetaData::getRowCount).containsExactly(512L * 80, 88L * 80);
        result.assertExact();
    }

    /** Its pages of ids are long enough to end in copies. */
    @Test
    void aSliceWithManyOuterRowsReadsBack() throws Exception {
        SampleResult sample = distinct(600, ColumnKind.LONG, ColumnKind.STRING);
        sample.addTile(512, 200, random);
        WriterLimits limits = new WriterLimits(MIB, MIB, MIB, 4 * MIB, 1 << 17, 1 << 17, 1 << 30);

        new ReadBack(sample, folder, sample.write(folder, limits)).assertExact();
    }

    @Test
    void smallTilesShareRowGroups() throws IOException {
        SampleResult sample = distinct(1000, ColumnKind.LONG, ColumnKind.STRING);
        for (int i = 0; i < 100; i++) {
            sample.addTile(100, 100, random);
        }

        assertThat(write(sample).rowGroups()).hasSize(1);
    }

    @Test
    void matchedAndPaddedRowsHaveRowGroupsOfTheirOwn() throws Exception {
        SampleResult sample = distinct(1000, ColumnKind.LONG, ColumnKind.LIST);
        int[] padding = IntStream.generate(() -> -1).limit(300).toArray();
        for (int i = 0; i < 3; i++) {
            sample.addPairs(
                    random.ints(100, 0, 1000).toArray(),
                    random.ints(100, 0, 1000).toArray());
            sample.addPairs(random.ints(200, 0, 1000).toArray(), Arrays.copyOf(padding, 200));
            sample.addPairs(padding, random.ints(300, 0, 1000).toArray());
        }

        ReadBack result = write(sample);

        assertThat(result.rowGroups())
                .extracting(BlockMetaData::getRowCount)
                .containsExactlyInAnyOrder(300L, 600L, 900L);
        result.assertExact();
    }

    @Test
    void paddingWithAComputedColumnIsStillPadding() throws Exception {
        SampleResult sample = new SampleResult(List.of(
                SampleResult.distinct(ColumnKind.LONG, LEFT, 100),
                new SampleResult.Field(
                        ColumnKind.LONG,
                        RIGHT,
                        IntStream.range(0, 100)
                                .mapToObj(row -> row == 0 ? null : "" + row)
                                .toList()),
                new SampleResult.Field(ColumnKind.STRING, RIGHT, Collections.nCopies(100, "2027-01-01"))));
        sample.addPairs(IntStream.range(0, 60).toArray(), IntStream.range(1, 61).toArray());
        sample.addPairs(IntStream.range(60, 100).toArray(), new int[40]);
        RowPairs padded = (RowPairs) sample.outputs.get(1);
        sample.outputs.set(1, padded.with(RIGHT, new Batch(1, padded.right().columns()), padded.rightRows()));

        ReadBack result = write(sample);

        assertThat(result.rowGroups()).extracting(BlockMetaData::getRowCount).containsExactlyInAnyOrder(60L, 40L);
        result.assertExact();
    }

    /** Only columns that share their chunk end a row group when they stop being equal. */
    @Test
    void columnsShareAChunkOnlyWhileTheirBitsAreEqual() throws Exception {
        List<String> left = IntStream.range(0, 300)
                .mapToObj(row -> row == 250 ? "0.0" : row + ".5")
                .toList();
        List<String> right =
                left.stream().map(value -> value.equals("0.0") ? "-0.0" : value).toList();
        SampleResult sample = new SampleResult(
                List.of(field(ColumnKind.DOUBLE, left), new SampleResult.Field(ColumnKind.DOUBLE, RIGHT, right)));
        for (int from : new int[] {0, 100, 200, 0, 200}) {
            int[] rows = IntStream.range(from, from + 100).toArray();
            sample.addPairs(rows, rows);
        }

        ReadBack result = write(sample);

        assertThat(result.rowGroups()).extracting(BlockMetaData::getRowCount).containsExactly(200L, 300L);
        result.assertExact();
    }

    @Test
    void eachColumnGetsTheEncodingThatSuitsIt() throws Exception {
        int rows = 20_000;
        SampleResult sample = new SampleResult(List.of(
                field(
                        ColumnKind.LONG,
                        IntStream.range(0, rows).mapToObj(row -> "" + row * 7L).toList()),
                field(
                        ColumnKind.STRING,
                        random.ints(rows, 0, 50).mapToObj(n -> "country " + n).toList()),
                SampleResult.distinct(ColumnKind.DOUBLE, LEFT, rows)));
        sample.addPairs(IntStream.range(0, rows).toArray(), new int[rows]);

        ReadBack result = write(sample);

        assertThat(result.rowGroups().get(0).getColumns())
                .satisfiesExactly(
                        rising -> assertThat(rising.getEncodings()).contains(Encoding.DELTA_BINARY_PACKED),
                        few -> assertThat(few.getEncodings()).contains(Encoding.RLE_DICTIONARY),
                        noise -> assertThat(noise.getEncodings()).containsOnly(Encoding.PLAIN, Encoding.RLE));
        result.assertExact();
    }

    @Test
    void valuesOfSeveralMegabytesReadBack() throws Exception {
        SampleResult sample = wide(3, 5 * MIB);
        sample.addPairs(new int[] {0, 1, 1, -1, 2}, new int[] {0, 1, 2, 2, -1});
        sample.addTile(2, 2, random);

        write(sample).assertExact();
    }

    @Test
    void aWideRowThatMatchesManyIsNotStoredForEach() throws IOException {
        SampleResult sample = wide(2, MIB);
        sample.addPairs(new int[] {0, 1}, new int[] {0, 1});
        for (int output = 0; output < 4; output++) {
            sample.addPairs(new int[64], random.ints(64, 0, 2).toArray());
        }

        assertThat(write(sample).bytes()).isLessThan(5L * MIB);
    }

    @Test
    void norIsOneAmongManyNarrowRowsThatMatchOnce() throws IOException {
        List<String> values = new ArrayList<>(wide(1, MIB / 2).fields.get(0).values());
        random.longs(100_000).forEach(value -> values.add(HexFormat.of().toHexDigits(value)));
        SampleResult sample = new SampleResult(List.of(field(ColumnKind.BINARY, values)));
        for (int from = 1; from < 100_000; from += 4000) {
            int[] rows = IntStream.range(from, from + 4000).toArray();
            Arrays.fill(rows, 0, from > 96_000 ? 500 : 0, 0);
            sample.addPairs(rows, new int[rows.length]);
        }

        assertThat(write(sample).bytes()).isLessThan(3L * MIB);
    }

    @Test
    void thousandsOfColumnsReadBack() throws Exception {
        ColumnKind[] kinds = new ColumnKind[1000];
        Arrays.setAll(kinds, i -> ColumnKind.values()[i % ColumnKind.values().length]);
        SampleResult sample = distinct(20, kinds);
        sample.addPairs(
                random.ints(30, -1, 20).toArray(), random.ints(30, -1, 20).toArray());
        sample.addTile(3, 4, random);

        write(sample).assertExact();
    }

    @Test
    void anySchemaFitsInTheMinimumMemory() {
        for (int leaves : new int[] {1, 12, 500, 20_000}) {
            assertThat(WriterLimits.forLeaves(leaves, 1).within(0).memoryBytes())
                    .isLessThanOrEqualTo(ResultWriter.MIN_MEMORY_BYTES);
        }
    }

    @Test
    void noOutputWritesNoFileButAnEmptyResultCanHaveOne() throws Exception {
        SampleResult sample = distinct(1, ColumnKind.values());
        assertThat(write(sample).files()).isEmpty();
        assertThat(folder).isEmptyDirectory();

        DataFile empty = ResultWriter.writeEmpty(sample.layout(), SampleResult.filesIn(folder));

        new ReadBack(sample, folder, List.of(empty)).assertExact();
    }

    @Test
    void aFileThatCannotBeMadeDurableFailsTheAttempt() {
        SampleResult sample = distinct(10, ColumnKind.LONG);
        sample.addTile(2, 2, random);
        OutputStream failing = new OutputStream() {
            @Override
            public void write(int value) {}

            @Override
            public void close() throws IOException {
                throw new IOException("No space left on device");
            }
        };

        assertThatThrownBy(() -> {
                    try (ResultWriter writer = new ResultWriter(sample.layout(), () -> new NewFile("a", failing))) {
                        sample.outputs.forEach(writer::accept);
                        writer.finish();
                    }
                })
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("No space left");
    }

    private ReadBack write(SampleResult sample) throws IOException {
        return new ReadBack(sample, folder, sample.write(folder, sample.layout().limits()));
    }

    /** Each kind on both sides. */
    private static SampleResult distinct(int rows, ColumnKind... kinds) {
        return new SampleResult(Arrays.stream(Side.values())
                .flatMap(side -> Arrays.stream(kinds).map(kind -> SampleResult.distinct(kind, side, rows)))
                .toList());
    }

    private SampleResult wide(int rows, int valueBytes) {
        List<String> values = new ArrayList<>();
        byte[] value = new byte[valueBytes];
        for (int row = 0; row < rows; row++) {
            random.nextBytes(value);
            values.add(HexFormat.of().formatHex(value));
        }
        return new SampleResult(
                List.of(field(ColumnKind.BINARY, values), SampleResult.distinct(ColumnKind.INT, RIGHT, rows)));
    }

    private static SampleResult.Field field(ColumnKind kind, List<String> values) {
        return new SampleResult.Field(kind, LEFT, values);
    }
}
