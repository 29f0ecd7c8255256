package io.evenjoin.storage.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.result.ResultColumn;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.io.api.RecordConsumer;

/** The kinds of column that the tests write. Each value is handled as its text, and a null as {@code null}. */
enum ColumnKind {
    BOOLEAN("boolean %s;", "%s::INTEGER"),
    INT("int32 %s;", "%s"),
    LONG("int64 %s;", "%s"),
    FLOAT("float %s;", "%s"),
    DOUBLE("double %s;", "%s"),
    STRING("binary %s (STRING);", "%s"),
    BINARY("binary %s;", "lower(hex(%s))"),
    DECIMAL("fixed_len_byte_array(13) %s (DECIMAL(30,0));", "%s::VARCHAR"),
    LIST("group %s (LIST) { repeated group list { optional int32 element; } }", "%s::VARCHAR");

    private static final double[] ODD_DOUBLES = {0.0, -0.0, Double.NaN, Double.POSITIVE_INFINITY, -1e30};

    final String parquetType;
    final String duckDbText;

    ColumnKind(String parquetType, String duckDbText) {
        this.parquetType = "optional " + parquetType;
        this.duckDbText = duckDbText;
    }

    /** The same seed gives the same value, and when {@code rising} the integers rise with the seed and binaries have one length. */
    String value(long seed, boolean rising) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        double real = random.nextInt(50) == 0 ? ODD_DOUBLES[random.nextInt(5)] : random.nextGaussian();
        byte[] bytes = new byte[random.nextInt(random.nextInt(20) == 0 ? 200 : 12)];
        random.nextBytes(bytes);
        return switch (this) {
            case BOOLEAN -> String.valueOf(random.nextInt(2));
            case INT -> String.valueOf(rising ? (int) (Integer.MAX_VALUE - 500 + 3 * seed) : random.nextInt());
            case LONG -> String.valueOf(rising ? Long.MAX_VALUE - 500 + 3 * seed : random.nextLong());
            case FLOAT -> String.valueOf((float) real);
            case DOUBLE -> String.valueOf(real);
            case STRING -> List.of("", "é", "a long shared prefix ").get(random.nextInt(3)) + hex(bytes);
            case BINARY -> hex(rising ? Arrays.copyOf(bytes, 9) : bytes);
            case DECIMAL ->
                new BigInteger(random.nextInt(99), random)
                        .multiply(BigInteger.valueOf(random.nextBoolean() ? 1 : -1))
                        .toString();
            case LIST ->
                random.ints(random.nextInt(4), 0, 9)
                        .mapToObj(element -> element == 0 ? "NULL" : String.valueOf(element))
                        .collect(Collectors.joining(", ", "[", "]"));
        };
    }

    Column column(List<String> values) {
        boolean[] nulls = new boolean[values.size()];
        long[] numbers = new long[values.size()];
        int[] offsets = new int[values.size() + 1];
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.writeBytes(new byte[values.size() % 3]);
        offsets[0] = bytes.size();
        for (int row = 0; row < values.size(); row++) {
            String value = values.get(row);
            nulls[row] = value == null;
            if (value != null && isNumber()) {
                numbers[row] = bits(value);
            } else if (value != null) {
                bytes.writeBytes(bytes(value));
            }
            offsets[row + 1] = bytes.size();
        }
        bytes.writeBytes(new byte[BytesColumn.SLACK_BYTES]);
        boolean[] anyNulls = values.stream().anyMatch(value -> value == null) ? nulls : null;
        boolean fixed = IntStream.range(0, values.size())
                .allMatch(row -> offsets[row + 1] - offsets[row] == offsets[1] - offsets[0]);
        return isNumber()
                ? new LongColumn(numbers, anyNulls)
                : new BytesColumn(
                        offsets, bytes.toByteArray(), anyNulls, fixed ? offsets[1] - offsets[0] : BytesColumn.VARIABLE);
    }

    /** The same column of bytes, with a dictionary that has the values of some of its rows. */
    static DictionaryColumn withDictionary(BytesColumn plain, int rows, Random random) {
        int[] known = IntStream.range(0, rows)
                .filter(row -> !plain.isNull(row))
                .limit(random.nextInt(2 * rows))
                .toArray();
        Dictionary dictionary = new Dictionary(plain, known);
        int[] ids = new int[rows];
        int[] offsets = new int[rows + 1];
        ByteArrayOutputStream others = new ByteArrayOutputStream();
        for (int row = 0; row < rows; row++) {
            int from = plain.offsets()[row];
            ids[row] = plain.isNull(row) ? Dictionary.ABSENT : dictionary.idOf(plain.bytes(), from, plain.length(row));
            others.write(plain.bytes(), from, ids[row] == Dictionary.ABSENT ? plain.length(row) : 0);
            offsets[row + 1] = others.size();
        }
        others.writeBytes(new byte[BytesColumn.SLACK_BYTES]);
        return new DictionaryColumn(dictionary, ids, new BytesColumn(offsets, others.toByteArray(), plain.nulls()));
    }

    ResultField field(ResultColumn source, String name) {
        if (this != LIST) {
            return new ResultField.Flat(source);
        }
        return new ResultField.Shredded(source, (consumer, leaves) -> (column, row) -> {
            BytesColumn lists = (BytesColumn) column;
            shred(new String(lists.bytes(), lists.offsets()[row], lists.length(row), UTF_8), name, consumer);
        });
    }

    /** The text of a field that parquet-java has read. */
    String text(Group row, int field) {
        if (row.getFieldRepetitionCount(field) == 0) {
            return null;
        }
        return switch (this) {
            case BOOLEAN -> row.getBoolean(field, 0) ? "1" : "0";
            case INT, LONG, FLOAT, DOUBLE, STRING -> row.getValueToString(field, 0);
            case BINARY -> hex(row.getBinary(field, 0).getBytes());
            case DECIMAL -> new BigInteger(row.getBinary(field, 0).getBytes()).toString();
            case LIST -> listText(row.getGroup(field, 0));
        };
    }

    private boolean isNumber() {
        return compareTo(DOUBLE) <= 0;
    }

    private long bits(String value) {
        return switch (this) {
            case FLOAT -> Float.floatToRawIntBits(Float.parseFloat(value));
            case DOUBLE -> Double.doubleToRawLongBits(Double.parseDouble(value));
            default -> Long.parseLong(value);
        };
    }

    private byte[] bytes(String value) {
        return switch (this) {
            case BINARY -> HexFormat.of().parseHex(value);
            case DECIMAL -> new BigInteger(value).toByteArray();
            default -> value.getBytes(UTF_8);
        };
    }

    private static String hex(byte[] bytes) {
        return HexFormat.of().formatHex(bytes);
    }

    private static String listText(Group list) {
        String[] elements = new String[list.getFieldRepetitionCount(0)];
        for (int i = 0; i < elements.length; i++) {
            String element = INT.text(list.getGroup(0, i), 0);
            elements[i] = element == null ? "NULL" : element;
        }
        return Arrays.toString(elements);
    }

    private static void shred(String list, String name, RecordConsumer consumer) {
        consumer.startMessage();
        consumer.startField(name, 0);
        consumer.startGroup();
        if (!list.equals("[]")) {
            consumer.startField("list", 0);
            for (String element : list.substring(1, list.length() - 1).split(", ", -1)) {
                consumer.startGroup();
                if (!element.equals("NULL")) {
                    consumer.startField("element", 0);
                    consumer.addInteger(Integer.parseInt(element));
                    consumer.endField("element", 0);
                }
                consumer.endGroup();
            }
            consumer.endField("list", 0);
        }
        consumer.endGroup();
        consumer.endField(name, 0);
        consumer.endMessage();
    }
}
