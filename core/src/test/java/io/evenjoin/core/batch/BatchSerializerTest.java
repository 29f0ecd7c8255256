package io.evenjoin.core.batch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchSerializerTest {
    private static final Dictionary WORDS = Texts.dictionary(List.of("a", "", "bbb", "c".repeat(50)));
    private static final long[] EXTREMES = {Long.MIN_VALUE, Long.MIN_VALUE + 1, -1, 0, 1, Long.MAX_VALUE, 1L << 62};

    /** Rows are partitioned, and one partition of several batches then again, as by a mapper and by a bucket's task. */
    @Test
    void rowsOfAnyWidthSurviveTwoPartitionings() {
        for (int seed = 0; seed < 3000; seed++) {
            Random random = new Random(seed);
            int[] kinds = random.ints(1 + random.nextInt(seed % 20 == 0 ? 70 : 9), 0, 3)
                    .toArray();
            BatchDeserializer deserializer = new BatchDeserializer(dictionaries(kinds));
            List<SerializedRows> frames = new ArrayList<>();
            List<List<Object>> expected = new ArrayList<>();
            for (int mapper = random.nextInt(4); mapper >= 0; mapper--) {
                Batch batch = batch(kinds, random.nextInt(random.nextBoolean() ? 4 : 700), random);
                int[] outputs = random.ints(batch.rows(), 0, 2).toArray();
                RowPartitioner first = inTwo(batch, outputs);
                frames.add(first.output(0).alone());
                assertThat(first.output(0).alone().bytes())
                        .as("the bytes of equal rows, seed %d", seed)
                        .isEqualTo(inTwo(batch, outputs).output(0).alone().bytes());
                expected.addAll(rowsOf(rows(batch), outputs, 0));
                assertThat(rows(deserializer.deserialize(first.output(1))))
                        .as("seed %d", seed)
                        .isEqualTo(rowsOf(rows(batch), outputs, 1));
            }
            int[] parts = random.ints(expected.size(), 0, 3).toArray();
            RowPartitioner second = partition(frames, deserializer, parts);
            for (int part = 0; part < 3; part++) {
                assertThat(rows(deserializer.deserialize(second.output(part))))
                        .as("seed %d", seed)
                        .isEqualTo(rowsOf(expected, parts, part));
            }
        }
    }

    /** A mapper packs each batch in a format that holds all its rows so far, and then moves all to the last one. */
    @Test
    void rowsSurviveAFormatThatWidensFromBatchToBatch() {
        for (int seed = 0; seed < 1000; seed++) {
            Random random = new Random(seed);
            int[] kinds = random.ints(random.nextInt(12), 0, 3).toArray();
            RowFormat.Builder format = new RowFormat.Builder();
            List<SerializedRows> batches = new ArrayList<>();
            List<List<Object>> expected = new ArrayList<>();
            for (int left = random.nextInt(5); left >= 0; left--) {
                int rows = 1 + random.nextInt(seed % 50 == 0 ? 3000 : random.nextBoolean() ? 3 : 100);
                Batch batch = batch(kinds, rows, random).plus(List.of(decimals(rows, random)));
                batches.add(serialized(batch, format.add(batch).build()));
                expected.addAll(rows(batch));
            }
            int[] outputs = random.ints(expected.size(), 0, 2).toArray();
            RowPartitioner frames = partition(batches, format.build(), outputs, 2);

            BatchDeserializer deserializer = new BatchDeserializer(dictionaries(kinds));
            for (int output = 0; output < 2; output++) {
                assertThat(rows(deserializer.deserialize(frames.output(output))))
                        .as("seed %d", seed)
                        .isEqualTo(rowsOf(expected, outputs, output));
            }
        }
    }

    @Test
    void anyColumnCanBeReadByItself() {
        for (int seed = 0; seed < 500; seed++) {
            Random random = new Random(seed);
            int[] kinds = random.ints(1 + random.nextInt(9), 0, 3).toArray();
            Batch batch = batch(kinds, random.nextInt(random.nextBoolean() ? 3 : 50), random);
            int wanted = random.nextInt(kinds.length);
            RecordReader reader = new RecordReader().open(SerializedRows.of(BatchSerializer.serialize(batch)));

            Batch read = new BatchDeserializer(dictionaries(kinds)).deserializePacked(reader, index -> index == wanted);

            assertThat(rows(new Batch(read.rows(), List.of(read.column(wanted)))))
                    .as("seed %d", seed)
                    .isEqualTo(rows(new Batch(batch.rows(), List.of(batch.column(wanted)))));
        }
    }

    @Test
    void mappersWhoseValuesDifferALittleChooseTheSameFormat() {
        Stream<String> formats = LongStream.range(0, 10)
                .mapToObj(by -> new LongColumn(new long[] {4_000_000 + by, 4_000_300 - by, 4_000_101, 4_000_102}, null))
                .map(column -> new RowFormat.Builder().add(new Batch(4, List.of(column))))
                .map(format -> Arrays.toString(format.build().toBytes()));

        assertThat(formats.distinct()).hasSize(1);
    }

    /** The ids of each mapper have another shape, and some differ from it in their length or in any one byte. */
    @Test
    void hexadecimalIdsSurviveTwoPartitionings() {
        int packedBatches = 0;
        for (int seed = 0; seed < 3000; seed++) {
            Random random = new Random(seed);
            BatchDeserializer deserializer = new BatchDeserializer(Map.of());
            List<SerializedRows> frames = new ArrayList<>();
            List<List<String>> expected = new ArrayList<>();
            for (int mapper = random.nextInt(3); mapper >= 0; mapper--) {
                int rows = 1 + random.nextInt(random.nextBoolean() ? 4 : 600);
                Batch batch = new Batch(rows, List.of(ids(rows, random), numbers(rows, 0, random), ids(rows, random)));
                HexPacker hex = new HexPacker(batch);
                Batch packed = hex.pack(batch);
                packedBatches += packed.columns().size() > 3 ? 1 : 0;
                int[] outputs = random.ints(rows, 0, 2).toArray();
                frames.add(inTwo(packed, hex.newFormat(), outputs).output(0).alone());
                expected.addAll(rowsOf(idsOf(batch), outputs, 0));
            }
            int[] parts = random.ints(expected.size(), 0, 3).toArray();
            RowPartitioner second = partition(frames, deserializer, parts);
            for (int part = 0; part < 3; part++) {
                assertThat(idsOf(deserializer.deserialize(second.output(part))))
                        .as("seed %d", seed)
                        .isEqualTo(rowsOf(expected, parts, part));
            }
        }
        assertThat(packedBatches).isGreaterThan(4000);
    }

    @Test
    void aUuidTakesEighteenBytesInEitherCase() {
        for (UnaryOperator<String> inCase :
                List.<UnaryOperator<String>>of(id -> id, id -> id.toUpperCase(Locale.ROOT))) {
            List<String> ids = Stream.generate(
                            () -> inCase.apply(UUID.randomUUID().toString()))
                    .limit(1000)
                    .toList();
            Batch batch = new Batch(1000, List.of(Texts.column(ids)));
            HexPacker hex = new HexPacker(batch);

            assertThat(hex.newFormat().add(hex.pack(batch)).build().recordBytes())
                    .isEqualTo(18);
        }
    }

    @Test
    void numbersTakeOnlyTheBitsInWhichTheyDiffer() {
        long midnight = 1_798_761_600_000_000L;
        Column ids =
                new LongColumn(LongStream.range(1L << 40, (1L << 40) + 1024).toArray(), null);
        Column millis = new LongColumn(
                LongStream.range(0, 1024).map(i -> midnight + i * 16_000).toArray(), null);
        boolean[] nulls = new boolean[1024];
        nulls[0] = true;
        Column constant = new LongColumn(
                LongStream.range(0, 1024).map(i -> i == 0 ? 0 : midnight).toArray(), nulls);

        RowFormat format = new RowFormat.Builder()
                .add(new Batch(1024, List.of(ids, millis, constant)))
                .build();

        assertThat(IntStream.range(0, 3).map(index -> format.column(index).endBit()))
                .containsExactly(10, 20, 21);
    }

    /** Each mapper's decimals have other places and sizes, and some have a value that is no short decimal. */
    @Test
    void everyBitOfADoubleSurvivesTwoPartitionings() {
        int packedFrames = 0;
        for (int seed = 0; seed < 3000; seed++) {
            Random random = new Random(seed);
            BatchDeserializer deserializer = new BatchDeserializer(Map.of());
            List<SerializedRows> frames = new ArrayList<>();
            List<List<Object>> expected = new ArrayList<>();
            for (int mapper = random.nextInt(3); mapper >= 0; mapper--) {
                int rows = 1 + random.nextInt(random.nextBoolean() ? 4 : 1500);
                Batch batch = new Batch(rows, List.of(decimals(rows, random)));
                int[] outputs = random.ints(rows, 0, 2).toArray();
                SerializedRows frame = inTwo(batch, outputs).output(0).alone();
                packedFrames +=
                        new RecordReader().open(frame).format().column(0).values.places() >= 0 ? 1 : 0;
                frames.add(frame);
                expected.addAll(rowsOf(rows(batch), outputs, 0));
            }
            int[] parts = random.ints(expected.size(), 0, 3).toArray();
            RowPartitioner second = partition(frames, deserializer, parts);
            for (int part = 0; part < 3; part++) {
                assertThat(rows(deserializer.deserialize(second.output(part))))
                        .as("seed %d", seed)
                        .isEqualTo(rowsOf(expected, parts, part));
            }
        }
        assertThat(packedFrames).isGreaterThan(1500);
    }

    @Test
    void aPriceTakesTheBitsOfItsDigits() {
        long[] prices = LongStream.range(0, 1024)
                .map(cents -> Double.doubleToRawLongBits((cents - 500) / 100.0))
                .toArray();

        RowFormat format = new RowFormat.Builder()
                .add(new Batch(1024, List.of(new LongColumn(prices, null))))
                .build();

        assertThat(format.column(0).endBit()).isEqualTo(10);
    }

    private static Column decimals(int rows, Random random) {
        double[] odd = {-0.0, Double.NaN, Double.NEGATIVE_INFINITY, Double.MIN_VALUE, 0x1p63, -0x1p63, 0.1 + 0.2, 1e300
        };
        int shift = 5 + random.nextInt(58);
        int places = random.nextInt(11);
        boolean varies = random.nextBoolean();
        double oddShare = random.nextInt(4) == 0 ? 1.0 / rows : 0;
        double nullShare = random.nextInt(2) / 4.0;
        LongColumn.Builder builder = new LongColumn.Builder(rows);
        for (int row = 0; row < rows; row++) {
            double value = (double) (random.nextLong() >> shift)
                    / Math.pow(10, varies ? Math.floorDiv(places * (row + 1), rows) : places);
            if (random.nextDouble() < nullShare) {
                builder.appendNull();
            } else {
                builder.appendValue(Double.doubleToRawLongBits(
                        random.nextDouble() < oddShare ? odd[random.nextInt(odd.length)] : value));
            }
        }
        return builder.build();
    }

    private static RowPartitioner inTwo(Batch batch, int[] outputs) {
        return inTwo(batch, new RowFormat.Builder(), outputs);
    }

    private static RowPartitioner inTwo(Batch batch, RowFormat.Builder format, int[] outputs) {
        RowFormat built = format.add(batch).build();
        return partition(List.of(serialized(batch, built)), built, outputs, 2);
    }

    private static SerializedRows serialized(Batch batch, RowFormat format) {
        return new BatchSerializer().write(batch, format, BatchSerializerTest::usedArray, 3);
    }

    private static RowPartitioner partition(List<SerializedRows> frames, BatchDeserializer deserializer, int[] parts) {
        List<SerializedRows> alike = frames.stream()
                .map(frame -> frame.patterns().isEmpty()
                        ? frame
                        : SerializedRows.of(BatchSerializer.serialize(deserializer.deserialize(frame))))
                .toList();
        RowFormat.Builder format = new RowFormat.Builder();
        RecordReader reader = new RecordReader();
        alike.forEach(frame -> format.add(reader.open(frame).format()));
        return partition(alike, format.build(), parts, 3);
    }

    private static RowPartitioner partition(List<SerializedRows> sources, RowFormat format, int[] outputs, int count) {
        RowPartitioner partitioner = new RowPartitioner();
        RecordReader reader = new RecordReader();
        partitioner.growTo(count);
        int first = 0;
        for (SerializedRows source : sources) {
            partitioner.count(reader.open(source), outputs, first);
            first += reader.rows();
        }
        partitioner.allocate(format, BatchSerializerTest::usedArray);
        first = 0;
        for (SerializedRows source : sources) {
            partitioner.write(reader.open(source), outputs, first, null);
            first += reader.rows();
        }
        return partitioner;
    }

    private static byte[] usedArray(int size) {
        byte[] array = new byte[size];
        ThreadLocalRandom.current().nextBytes(array);
        return array;
    }

    private static Map<Integer, Dictionary> dictionaries(int[] kinds) {
        return IntStream.range(0, kinds.length).boxed().collect(Collectors.toMap(column -> column, column -> WORDS));
    }

    private static Batch batch(int[] kinds, int rows, Random random) {
        List<Column> columns = new ArrayList<>();
        for (int kind : kinds) {
            double nullShare = random.nextInt(3) * random.nextInt(2) / 2.0;
            if (kind == 0) {
                columns.add(numbers(rows, nullShare, random));
            } else {
                int least = random.nextInt(50);
                int spread = 1 + random.nextInt(2) * random.nextInt(60);
                List<String> texts = Stream.generate(() -> random.nextDouble() < nullShare
                                ? null
                                : Character.toString('a' + random.nextInt(3))
                                        .repeat(random.nextInt(spread) + least / 25 * least))
                        .limit(rows)
                        .toList();
                columns.add(kind == 1 ? Texts.column(texts) : Texts.encoded(WORDS, texts));
            }
        }
        return new Batch(rows, columns);
    }

    private static Column ids(int rows, Random random) {
        String digits = random.nextBoolean() ? "0123456789abcdef" : "0123456789ABCDEF";
        int[] fixed = IntStream.generate(() -> random.nextInt(6) == 0 ? random.nextInt(256) : -1)
                .limit(6 + random.nextInt(62))
                .toArray();
        double oddShare = random.nextInt(3) / 20.0;
        BytesColumn.Builder builder = new BytesColumn.Builder(rows);
        for (int row = 0; row < rows; row++) {
            if (random.nextDouble() < oddShare / 2) {
                builder.appendNull();
                continue;
            }
            int length = random.nextDouble() < oddShare ? random.nextInt(100) : fixed.length;
            int at = builder.appendValue(length);
            for (int i = 0; i < length; i++) {
                int character = fixed[i % fixed.length];
                builder.bytes()[at + i] = (byte) (character < 0 ? digits.charAt(random.nextInt(16)) : character);
            }
            if (length > 0 && random.nextDouble() < oddShare) {
                builder.bytes()[at + random.nextInt(length)] = (byte) random.nextInt();
            }
        }
        return builder.build();
    }

    /** Lists the bytes of the first and last columns, which need not be UTF-8. */
    private static List<List<String>> idsOf(Batch batch) {
        return IntStream.range(0, batch.rows())
                .mapToObj(row -> Stream.of((BytesColumn) batch.column(0), (BytesColumn) batch.column(2))
                        .map(ids -> ids.isNull(row)
                                + new String(ids.bytes(), ids.offsets()[row], ids.length(row), ISO_8859_1))
                        .toList())
                .toList();
    }

    private static Column numbers(int rows, double nullShare, Random random) {
        int shift = random.nextInt(Long.SIZE);
        long step = random.nextBoolean() ? 1 : 1 + (random.nextLong() >>> 1 >>> random.nextInt(Long.SIZE));
        long base = random.nextInt(3) == 0 ? EXTREMES[random.nextInt(EXTREMES.length)] : random.nextInt() * step;
        LongSupplier value = random.nextInt(8) == 0
                ? () -> EXTREMES[random.nextInt(EXTREMES.length)]
                : () -> base + (random.nextLong() >> shift) * step;
        LongColumn.Builder builder = new LongColumn.Builder(rows);
        for (int row = 0; row < rows; row++) {
            if (random.nextDouble() < nullShare) {
                builder.appendNull();
            } else {
                builder.appendValue(value.getAsLong());
            }
        }
        return builder.build();
    }

    /** A number is listed with its null flag, since a null's stored value must be zero. */
    private static List<List<Object>> rows(Batch batch) {
        List<List<?>> columns = batch.columns().stream()
                .<List<?>>map(column -> column instanceof LongColumn numbers
                        ? IntStream.range(0, batch.rows())
                                .mapToObj(row -> Arrays.asList(numbers.values()[row], numbers.isNull(row)))
                                .toList()
                        : Texts.of(column, batch.rows()))
                .toList();
        return IntStream.range(0, batch.rows())
                .mapToObj(row ->
                        columns.stream().<Object>map(column -> column.get(row)).toList())
                .toList();
    }

    private static <T> List<T> rowsOf(List<T> rows, int[] outputs, int output) {
        return IntStream.range(0, outputs.length)
                .filter(row -> outputs[row] == output)
                .mapToObj(rows::get)
                .toList();
    }
}
