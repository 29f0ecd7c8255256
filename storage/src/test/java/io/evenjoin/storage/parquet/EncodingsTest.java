package io.evenjoin.storage.parquet;

import static io.evenjoin.core.batch.Side.LEFT;
import static org.apache.parquet.column.Encoding.DELTA_BINARY_PACKED;
import static org.apache.parquet.column.Encoding.DELTA_BYTE_ARRAY;
import static org.apache.parquet.column.Encoding.DELTA_LENGTH_BYTE_ARRAY;
import static org.apache.parquet.column.Encoding.PLAIN;
import static org.apache.parquet.column.Encoding.RLE;
import static org.apache.parquet.column.Encoding.RLE_DICTIONARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile.Chunk;
import io.evenjoin.storage.parquet.EncodedRowGroup.ColumnChunk;
import io.evenjoin.storage.parquet.EncodingChooser.Candidate;
import io.evenjoin.storage.parquet.EncodingChooser.Choice;
import io.evenjoin.storage.parquet.PageCompressor.Effort;
import io.evenjoin.storage.parquet.SampleResult.Field;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridDecoder;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each encoding at its edges, and what decides between them. */
class EncodingsTest {
    private static final int MIB = 1 << 20;

    private final Random random = new Random(1);

    @TempDir
    Path folder;

    /** A trial would never pick most of these for the data, so they are forced. */
    @ParameterizedTest
    @EnumSource(ValueEncoding.class)
    void everyEncodingReadsBackAtEveryWidthAndLength(ValueEncoding encoding) throws Exception {
        int rows = 1100;
        List<Field> fields = new ArrayList<>();
        for (ColumnKind kind : ColumnKind.values()) {
            if (suits(encoding, kind)) {
                fields.add(SampleResult.distinct(kind, LEFT, rows));
                fields.add(field(kind, rows, row -> row < 600 || row % 3 == 0 ? null : kind.value(row / 5, false)));
            }
        }
        for (int bits = 1; bits <= Long.SIZE && suits(encoding, ColumnKind.LONG); bits++) {
            int shift = Long.SIZE - bits;
            fields.add(field(ColumnKind.LONG, rows, row -> "" + (random.nextLong() >> shift)));
            if (bits <= Integer.SIZE) {
                fields.add(field(ColumnKind.INT, rows, row -> "" + (random.nextLong() >> shift)));
            }
        }
        SampleResult sample = new SampleResult(fields);
        for (int count : new int[] {1, 2, 7, 8, 9, 129, 130, 512, 513, 514, rows}) {
            sample.addPairs(IntStream.range(rows - count, rows).toArray(), new int[count]);
        }
        sample.addPairs(IntStream.range(0, 600).toArray(), new int[600]);

        new ReadBack(sample, folder, writeAs(encoding, sample, Effort.values())).assertExact();
    }

    /** fastparquet misreads differences of more than 28 bits. Those of random numbers have one bit more than the numbers. */
    @ParameterizedTest
    @CsvSource({
        "DELTA, 27, true",
        "DELTA, 28, false",
        "DELTA_IN_WHOLE_BYTES, 23, true",
        "DELTA_IN_WHOLE_BYTES, 24, false"
    })
    void wideDifferencesAreNotDeltaEncoded(ValueEncoding encoding, int bits, boolean isDelta) throws Exception {
        int rows = 1100;
        SampleResult sample = new SampleResult(List.of(
                field(ColumnKind.INT, rows, row -> "" + random.nextInt(1 << bits)),
                field(ColumnKind.LONG, rows, row -> row % 9 == 0 ? null : "" + random.nextInt(1 << bits))));
        sample.addPairs(IntStream.range(0, rows).toArray(), new int[rows]);

        ReadBack result = new ReadBack(sample, folder, writeAs(encoding, sample, Effort.values()));

        assertThat(chunks(result))
                .extracting(chunk -> chunk.getEncodings().contains(DELTA_BINARY_PACKED))
                .containsExactly(isDelta, isDelta);
        result.assertExact();
    }

    /** Listed once, in stretches that repeat, and in a tile; with and without nulls. */
    @ParameterizedTest
    @CsvSource({"-3000000000, 33", "0, 35", "1798761600000000, 37", "1798761600000000, 41"})
    void wideIntegersAreSmallerWhereBytesAreDear(long min, int bits) throws Exception {
        int rows = 4000;
        SampleResult sample = new SampleResult(List.of(
                field(ColumnKind.LONG, rows, row -> "" + (min + random.nextLong(1L << bits))),
                field(ColumnKind.LONG, rows, row -> row % 9 == 0 ? null : "" + (min + random.nextLong(1L << bits)))));
        sample.addPairs(
                IntStream.range(0, rows).toArray(),
                IntStream.range(0, rows).map(row -> RowPairs.PADDING).toArray());
        sample.addPairs(
                IntStream.range(0, 2 * rows)
                        .map(i -> i / 128 * 64 + i % 64)
                        .map(row -> row % rows)
                        .toArray(),
                new int[2 * rows]);
        sample.addTile(rows, 3, random);
        ResultLayout dear = sample.layout().with(FileOptions.DEFAULT.savingBytes());
        Path other = folder.resolve("dear");

        ReadBack result = new ReadBack(sample, other, sample.write(other, dear, dear.limits()));

        result.assertExact();
        assertThat(result.bytes()).isLessThan(write(sample, dear.limits()).bytes() * 95 / 100);
    }

    /** Stretches of every length repeat from near and far, across the blocks of each encoding, and with nulls among them. */
    @ParameterizedTest
    @EnumSource(names = {"PLAIN", "DICTIONARY_IN_WHOLE_BYTES", "DELTA_IN_WHOLE_BYTES", "DELTA_LENGTHS"})
    void rowsThatRepeatBecomeMatches(ValueEncoding encoding) throws Exception {
        int rows = 3000;
        List<Field> fields = new ArrayList<>();
        for (ColumnKind kind : ColumnKind.values()) {
            if (suits(encoding, kind)) {
                fields.add(SampleResult.distinct(kind, LEFT, rows));
                fields.add(field(kind, rows, row -> random.nextInt(9) == 0 ? null : kind.value(row / 3 % 200, false)));
            }
        }
        SampleResult sample = new SampleResult(fields);
        for (int count : new int[] {2, 3, 2049, 2050, 8193, 17_000}) {
            int[] listed = new int[count];
            for (int at = 0, next = 0; at < count; ) {
                int distance = at == 0 || random.nextInt(3) == 0 ? 0 : 1 + random.nextInt(1 << random.nextInt(14)) % at;
                for (int end = Math.min(count, at + (1 << random.nextInt(10)) + random.nextInt(3)); at < end; at++) {
                    listed[at] = distance == 0 ? next++ % rows : listed[at - distance];
                }
            }
            sample.addPairs(listed, new int[count]);
        }

        new ReadBack(sample, folder, writeAs(encoding, sample, Effort.KNOWN_MATCHES, Effort.KNOWN_MATCHES_AND_HUFFMAN))
                .assertExact();
    }

    /** A search saves nothing on random digits, a little on words of them, and nearly everything on documents that are much alike. */
    @ParameterizedTest
    @ValueSource(ints = {1_000_000, 3000, 20})
    void longValuesAreHardlyLargerThanIfEveryPageWereSearched(int vocabulary) throws Exception {
        int rows = 6000;
        Field text = field(
                ColumnKind.STRING,
                rows,
                row -> random.ints(100, 0, vocabulary)
                        .mapToObj(word -> Integer.toUnsignedString((word + 1) * 0x9E3779B9))
                        .collect(Collectors.joining(" ")));
        SampleResult sample = new SampleResult(List.of(text));
        for (int from = 0; from < rows; from += 100) {
            sample.addPairs(IntStream.range(from, from + 100).toArray(), new int[100]);
        }
        long searched = writeAs(ValueEncoding.PLAIN, sample, Effort.SEARCH_AND_HUFFMAN)
                .get(0)
                .bytes();

        ReadBack result = write(sample, new WriterLimits(MIB / 8, MIB, MIB, 16 * MIB, MIB, MIB, 1 << 30));

        assertThat(result.bytes()).isLessThan((long) (1.07 * (double) searched));
        result.assertExact();
    }

    @Test
    void boundsAreExactForValuesThatBeginAlike() throws Exception {
        int rows = 4000;
        SampleResult sample = new SampleResult(IntStream.of(0, 3, 8, 21)
                .mapToObj(common -> field(
                        ColumnKind.STRING,
                        rows,
                        row -> "m".repeat(random.nextInt(300) == 0 ? random.nextInt(common + 1) : common)
                                + Long.toString(
                                        random.nextLong(1L << random.nextInt(1, 60)), random.nextBoolean() ? 2 : 36)))
                .toList());
        for (int from = 0; from < rows; from += 100) {
            sample.addPairs(IntStream.range(from, from + 100).toArray(), new int[100]);
        }

        new ReadBack(sample, folder, writeAs(ValueEncoding.PLAIN, sample, Effort.NONE)).assertExact();
    }

    @ParameterizedTest
    @CsvSource({"22, 3, DELTA_BINARY_PACKED", "38, 5, PLAIN"})
    void stretchesOfRowsThatRepeatAreStoredOnce(int bits, int bytes, Encoding ofNumbers) throws Exception {
        int rows = 8192;
        SampleResult sample = new SampleResult(List.of(
                field(ColumnKind.LONG, rows, row -> "" + random.nextLong(1L << bits)),
                field(ColumnKind.BINARY, rows, row -> HexFormat.of().toHexDigits(random.nextLong()))));
        int[] fourTimesEach = IntStream.range(0, 4 * rows)
                .map(row -> row / 256 * 64 + row % 64)
                .toArray();
        sample.addPairs(fourTimesEach, new int[4 * rows]);

        ReadBack result = write(sample, sample.layout().limits());

        assertThat(result.bytes()).isLessThan((long) (1.2 * rows * (bytes + 8)));
        assertThat(chunks(result).get(0).getEncodings()).contains(ofNumbers);
        assertThat(chunks(result).get(1).getEncodings()).containsAnyOf(DELTA_LENGTH_BYTE_ARRAY, DELTA_BYTE_ARRAY);
        result.assertExact();
    }

    /** Some values are only the start of the prefix. */
    @Test
    void aShortPrefixOfAllValuesIsStoredOnce() throws Exception {
        int rows = 8192;
        SampleResult sample = new SampleResult(List.of(field(
                ColumnKind.STRING,
                rows,
                row -> row % 1000 == 0
                        ? "USER_".substring(0, row / 1000 % 6)
                        : "USER_" + HexFormat.of().toHexDigits(random.nextLong()))));
        sample.addPairs(IntStream.range(0, rows).toArray(), new int[rows]);

        ReadBack result = new ReadBack(
                sample, folder, writeAs(ValueEncoding.DELTA_STRINGS, sample, Effort.KNOWN_MATCHES_AND_HUFFMAN));

        assertThat(result.bytes()).isLessThan(9L * rows);
        result.assertExact();
    }

    /** The sample's windows are far apart, and the steps between them too wide. */
    @Test
    void sortedNumbersOfAWideRangeAreDeltaEncoded() throws Exception {
        int rows = 30_000;
        SampleResult sample = new SampleResult(List.of(
                field(ColumnKind.LONG, rows, row -> "" + (((long) row << 22) + random.nextInt(1 << 16)))));
        sample.addPairs(IntStream.range(0, rows).toArray(), new int[rows]);

        ReadBack result = write(sample, sample.layout().limits());

        assertThat(chunks(result).get(0).getEncodings()).contains(DELTA_BINARY_PACKED);
        result.assertExact();
    }

    @Test
    void idsOfEveryWidthReadBack() throws Exception {
        int count = 20_003;
        IndexList order = new IndexList();
        order.addSpan(IntStream.range(0, count).toArray(), 0, count, 1);
        for (int width = 1; width <= 24; width++) {
            int[] ids = new int[count];
            for (int i = 1; i < count; i++) {
                ids[i] = i / 1500 == 7 && i % 50 > 0 ? ids[i - 1] : random.nextInt(1 << width);
            }
            ByteList out = new ByteList();
            new RleBitPackingEncoder().write(ids, order, width, out);

            var decoder = new RunLengthBitPackingHybridDecoder(width, new ByteArrayInputStream(out.toArray()));
            int[] read = new int[count];
            for (int i = 0; i < count; i++) {
                read[i] = decoder.readInt();
            }
            assertThat(read).as("%d bits", width).isEqualTo(ids);
        }
    }

    @Test
    void aDictionaryThatOutgrowsItsEstimateIsLeftAndNotBegunInTheNextChunk() throws Exception {
        int rows = 60_000;
        SampleResult sample = new SampleResult(
                List.of(field(ColumnKind.STRING, rows, row -> "name " + (row < 10_000 ? random.nextInt(40) : row))));
        for (int lap = 0; lap < 2; lap++) {
            sample.addPairs(IntStream.range(0, rows).toArray(), new int[rows]);
        }

        ReadBack result = write(sample, new WriterLimits(MIB / 16, MIB, MIB, 16 * MIB, rows, rows, 1 << 30));

        assertThat(chunks(result)).hasSize(2);
        assertThat(chunks(result).get(0).getEncodings())
                .contains(RLE_DICTIONARY)
                .containsAnyOf(DELTA_LENGTH_BYTE_ARRAY, DELTA_BYTE_ARRAY);
        assertThat(chunks(result).get(1).getEncodings()).doesNotContain(RLE_DICTIONARY);
        result.assertExact();
    }

    @Test
    void rowsThatBeginToRepeatGetAnotherEncoding() throws Exception {
        int rows = 20_000;
        SampleResult sample =
                new SampleResult(List.of(field(ColumnKind.LONG, rows, row -> "" + random.nextLong(1L << 38))));
        sample.addPairs(IntStream.range(0, rows).toArray(), new int[rows]);
        for (int from = 0; from < 20 * rows; from += 4000) {
            sample.addPairs(
                    IntStream.range(from, from + 4000).map(row -> row / 20).toArray(), new int[4000]);
        }

        assertThat(write(sample, new WriterLimits(MIB / 8, MIB, MIB, 16 * MIB, MIB, MIB, 1 << 30))
                        .bytes())
                .isLessThan(20L * rows);
    }

    /** A band lists a window of rows again and again. */
    @Test
    void aCycleThatIsLongerThanTheSampleIsStillCompressed() throws Exception {
        int rows = 1300;
        SampleResult sample = new SampleResult(List.of(
                SampleResult.distinct(ColumnKind.DOUBLE, LEFT, 20 * rows),
                field(ColumnKind.LONG, 20 * rows, row -> "" + random.nextLong(1L << 38))));
        for (int window = 0; window < 20; window++) {
            int first = window * rows;
            sample.addPairs(
                    IntStream.range(0, 3 * rows).map(row -> first + row % rows).toArray(), new int[3 * rows]);
        }

        assertThat(write(sample, sample.layout().limits()).bytes()).isLessThan((long) (1.2 * 20 * rows * (8 + 5)));
    }

    @Test
    void version1HasOnlyPlainValuesAndDictionaries() throws Exception {
        SampleResult sample = new SampleResult(Arrays.stream(ColumnKind.values())
                .map(kind -> field(kind, 3000, row -> kind.value(row, true)))
                .toList());
        sample.addPairs(IntStream.range(0, 3000).toArray(), new int[3000]);
        sample.addTile(100, 50, random);
        ResultLayout layout = sample.layout().withVersion1Encodings();

        ReadBack result = new ReadBack(sample, folder, sample.write(folder, layout, layout.limits()));

        assertThat(chunks(result))
                .allSatisfy(chunk ->
                        assertThat(chunk.getEncodings()).contains(PLAIN).isSubsetOf(PLAIN, RLE, RLE_DICTIONARY));
        result.assertExact();
    }

    @Test
    void theSpareBytesGoWhereTheySaveTheMostTime() {
        Candidate savesMuch = new Candidate(Choice.PLAIN, 110, 10);
        Candidate savesLittle = new Candidate(Choice.PLAIN, 110, 80);
        Candidate small = new Candidate(Choice.PLAIN, 100, 100);
        Candidate tooLarge = new Candidate(Choice.PLAIN, 125, 0);

        assertThat(EncodingChooser.fastestWithinSize(
                        List.of(List.of(small, savesLittle), List.of(tooLarge, savesMuch, small)), 0))
                .containsExactly(small, savesMuch);
    }

    @Test
    void aByteIsSpentOnlyIfItSavesMoreThanItsPrice() {
        Candidate small = new Candidate(Choice.PLAIN, 1000, 1000);
        Candidate savesLittle = new Candidate(Choice.PLAIN, 1010, 900);
        Candidate savesMuch = new Candidate(Choice.PLAIN, 1010, 100);
        List<List<Candidate>> columns = List.of(List.of(small, savesLittle), List.of(small, savesMuch));

        assertThat(EncodingChooser.fastestWithinSize(columns, 0)).containsExactly(savesLittle, savesMuch);
        assertThat(EncodingChooser.fastestWithinSize(columns, 20)).containsExactly(small, savesMuch);
    }

    private static boolean suits(ValueEncoding encoding, ColumnKind kind) {
        return switch (encoding) {
            case PLAIN -> true;
            case DICTIONARY, DICTIONARY_IN_WHOLE_BYTES -> kind != ColumnKind.BOOLEAN;
            case BOOLEAN_RUNS -> kind == ColumnKind.BOOLEAN;
            case DELTA, DELTA_IN_WHOLE_BYTES ->
                kind == ColumnKind.INT || kind == ColumnKind.LONG || kind == ColumnKind.LIST;
            case DELTA_LENGTHS, DELTA_STRINGS -> kind == ColumnKind.STRING || kind == ColumnKind.BINARY;
        };
    }

    /** Writes each list of left rows as a row group, with any of these efforts. */
    private List<DataFile> writeAs(ValueEncoding encoding, SampleResult sample, Effort... efforts) throws IOException {
        ResultLayout layout = sample.layout().withStatistics();
        try (FileWriter files = new FileWriter(layout, SampleResult.filesIn(folder), layout.limits())) {
            RowGroups groups = new RowGroups(new WriterPool(layout, layout.limits(), 1), files);
            SideEncoder side = new SideEncoder(LEFT, groups, MIB);
            for (OutputBatch output : sample.outputs) {
                RowPairs pairs = (RowPairs) output;
                int[] distinct =
                        Arrays.stream(pairs.leftRows()).distinct().sorted().toArray();
                int[] order = Arrays.stream(pairs.leftRows())
                        .map(row -> Arrays.binarySearch(distinct, row))
                        .toArray();
                side.addListed(new Chunk(pairs.left(), distinct, 0, distinct.length), order, pairs.count());
                for (ChunkEncoder chunk : side.chunks()) {
                    if (!chunk.keepsOrResumesChoice(true)) {
                        chunk.use(new Choice(encoding, efforts[random.nextInt(efforts.length)], 0), true);
                    }
                }
                PageMemory memory = new PageMemory();
                side.encodeBuffer(memory);
                ColumnChunk[] columns = groups.newColumns();
                side.finishChunks(columns, memory);
                groups.expect(pairs.count());
                groups.write(pairs.count(), columns);
            }
            groups.flush();
            return files.finish();
        }
    }

    private ReadBack write(SampleResult sample, WriterLimits limits) throws IOException {
        return new ReadBack(sample, folder, sample.write(folder, limits));
    }

    private static List<ColumnChunkMetaData> chunks(ReadBack result) throws IOException {
        return result.rowGroups().stream()
                .flatMap(group -> group.getColumns().stream())
                .toList();
    }

    private static Field field(ColumnKind kind, int rows, IntFunction<String> value) {
        return new Field(kind, LEFT, IntStream.range(0, rows).mapToObj(value).toList());
    }
}
