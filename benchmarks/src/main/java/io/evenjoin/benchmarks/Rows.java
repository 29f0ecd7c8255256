package io.evenjoin.benchmarks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.storage.parquet.ResultField;
import io.evenjoin.storage.parquet.ResultLayout;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.apache.parquet.schema.MessageTypeParser;

/** The benchmarks' input, shaped like a log of clicks: a key as a number and as text, a time, a campaign and a country. */
final class Rows {
    static final int NUMBER_KEY = 0;
    static final int TEXT_KEY = 1;
    static final int TIME = 2;
    static final List<ColumnType> TYPES =
            List.of(ColumnType.LONG, ColumnType.BYTES, ColumnType.LONG, ColumnType.LONG, ColumnType.BYTES);

    /** Times are drawn evenly from a day of microseconds. */
    static final long DAY = 86_400_000_000L;

    private static final String FIELDS = """
            optional int64 SIDE_number; optional binary SIDE_text (STRING); optional int64 SIDE_time;
            optional int32 SIDE_campaign; optional binary SIDE_country (STRING);""";

    private Rows() {}

    /** The same arguments give the same rows. Rows to which {@code keyOfRow} gives the same number have equal keys. */
    static Batch of(Side side, int rows, IntUnaryOperator keyOfRow) {
        Random random = new Random(side.ordinal());
        BatchBuilder batch = new BatchBuilder(TYPES, rows);
        for (int row = 0; row < rows; row++) {
            long key = Key.mix(keyOfRow.applyAsInt(row));
            append(batch.column(NUMBER_KEY), key);
            append(batch.column(TEXT_KEY), HexFormat.of().toHexDigits(key));
            append(batch.column(TIME), random.nextLong(DAY));
            append(batch.column(3), random.nextInt(5000));
            append(batch.column(4), "country " + random.nextInt(40));
        }
        return batch.build();
    }

    static Key key(int column) {
        return new Key(List.of(new Key.Part(column, false)));
    }

    /** The layout of a Parquet file that has all the columns of each of the sides. */
    static ResultLayout layout(Side... sides) {
        StringBuilder schema = new StringBuilder();
        List<ResultField> fields = new ArrayList<>();
        for (Side side : sides) {
            schema.append(FIELDS.replace("SIDE", side.name()));
            for (int column = 0; column < TYPES.size(); column++) {
                fields.add(new ResultField.Flat(new ResultColumn(side, column)));
            }
        }
        return new ResultLayout(MessageTypeParser.parseMessageType("message m {" + schema + "}"), Map.of(), fields);
    }

    private static void append(Column.Builder column, long value) {
        ((LongColumn.Builder) column).appendValue(value);
    }

    private static void append(Column.Builder column, String value) {
        BytesColumn.Builder text = (BytesColumn.Builder) column;
        int start = text.appendValue(value.length());
        System.arraycopy(value.getBytes(US_ASCII), 0, text.bytes(), start, value.length());
    }
}
