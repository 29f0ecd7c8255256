package io.evenjoin.spark.warmup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.storage.parquet.ResultField;
import io.evenjoin.storage.parquet.ResultLayout;
import io.evenjoin.storage.scan.ScanColumn;
import io.evenjoin.storage.scan.ScanColumn.Kind;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.schema.MessageTypeParser;

/**
 * Rows that take the usual branches: hot and cold keys, numbers of small and large ranges, long and short text, and
 * nulls.
 */
final class SyntheticTable {
    static final int ROWS = 40_000;
    static final List<ScanColumn> COLUMNS = List.of(
            new ScanColumn("LEFT_key", Kind.STRING),
            new ScanColumn("LEFT_number_key", Kind.BIGINT),
            new ScanColumn("LEFT_serial", Kind.BIGINT),
            new ScanColumn("LEFT_noise", Kind.BIGINT),
            new ScanColumn("LEFT_small", Kind.INT),
            new ScanColumn("LEFT_real", Kind.DOUBLE),
            new ScanColumn("LEFT_label", Kind.STRING),
            new ScanColumn("LEFT_fixed_key", Kind.STRING));

    /** The column whose values repeat enough for a dictionary. The right side has some that the left side's lacks. */
    static final int LABEL = 6;

    /** The column that numbers the rows. */
    static final int SERIAL = 2;

    static final List<ColumnType> COLUMN_TYPES = COLUMNS.stream()
            .map(column -> column.kind() == Kind.STRING ? ColumnType.BYTES : ColumnType.LONG)
            .toList();
    static final List<Key> KEYS = Stream.of(7, 0, 1)
            .map(column -> new Key(List.of(new Key.Part(column, false))))
            .toList();

    private static final String FIELDS = """
            optional binary SIDE_key (STRING); optional int64 SIDE_number_key; optional int64 SIDE_serial;
            optional int64 SIDE_noise; optional int32 SIDE_small; optional double SIDE_real;
            optional binary SIDE_label (STRING); optional binary SIDE_fixed_key (STRING);""";

    private final int rows;

    private SyntheticTable(int rows) {
        this.rows = rows;
    }

    /** The layout of a file with this table's columns, once for each of the sides. */
    static ResultLayout layout(Side... sides) {
        StringBuilder schema = new StringBuilder();
        List<ResultField> fields = new ArrayList<>();
        for (Side side : sides) {
            schema.append(FIELDS.replace("SIDE", side.name()));
            IntStream.range(0, COLUMNS.size())
                    .forEach(i -> fields.add(new ResultField.Flat(new ResultColumn(side, i))));
        }
        return new ResultLayout(MessageTypeParser.parseMessageType("message m {" + schema + "}"), Map.of(), fields);
    }

    static Batch rows(Side side, int count) {
        return new SyntheticTable(count).rows(side);
    }

    private Batch rows(Side side) {
        SplittableRandom random = new SplittableRandom(side.ordinal());
        long[] keys =
                IntStream.range(0, rows).mapToLong(row -> key(side, random)).toArray();
        return new Batch(
                rows,
                List.of(
                        text(row -> keys[row] == 0 ? null : Long.toHexString(Key.mix(keys[row]) >>> keys[row] % 32)),
                        numbers(row -> keys[row]),
                        numbers(row -> row),
                        numbers(row -> random.nextLong(1L << 30) * 1000),
                        zerosAsNulls(numbers(row -> random.nextInt(1 + random.nextInt(5000)))),
                        numbers(row -> Double.doubleToLongBits(random.nextInt(1000) / 8.0)),
                        text(row -> side == Side.LEFT && row % 19 == 0
                                ? null
                                : "label ".repeat(row % 5) + random.nextInt(side.of(99, 110))),
                        text(row -> HexFormat.of().toHexDigits(Key.mix(keys[row])))));
    }

    /** Keys 1 and 2 are hot in one side each, those from 3 on are hot in both less and less, and 0 stands for null. */
    private long key(Side side, SplittableRandom random) {
        int draw = random.nextInt(rows);
        if (draw < 4) {
            return side.of(2, 1);
        }
        if (draw < rows / 20) {
            return draw % 8 == 0 ? 0 : side.of(1, 2);
        }
        return 3 + (draw < rows / 10 ? (long) (200 * Math.pow(random.nextDouble(), 4)) : random.nextInt(rows / 2));
    }

    private Column zerosAsNulls(LongColumn numbers) {
        boolean[] nulls = new boolean[rows];
        IntStream.range(0, rows).forEach(row -> nulls[row] = numbers.values()[row] == 0);
        return new LongColumn(numbers.values(), nulls);
    }

    private LongColumn numbers(IntToLongFunction value) {
        return new LongColumn(IntStream.range(0, rows).mapToLong(value).toArray(), null);
    }

    private Column text(IntFunction<String> value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        int[] offsets = new int[rows + 1];
        boolean[] nulls = new boolean[rows];
        for (int row = 0; row < rows; row++) {
            String text = value.apply(row);
            nulls[row] = text == null;
            bytes.writeBytes(nulls[row] ? new byte[0] : text.getBytes(US_ASCII));
            offsets[row + 1] = bytes.size();
        }
        bytes.writeBytes(new byte[BytesColumn.SLACK_BYTES]);
        return new BytesColumn(offsets, bytes.toByteArray(), nulls);
    }
}
