package io.evenjoin.spark.projection;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.spark.rows.ColumnFiller;
import io.evenjoin.spark.rows.TextIds;
import io.evenjoin.spark.rows.ValueEncoding;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.types.DataType;

/**
 * A function's results, in an array for each column. They can be set in any order, because all have a fixed width: a
 * text is stored as its id in {@link TextIds}.
 */
final class ResultArrays {
    /** @param texts null for a column of numbers */
    private record Field(DataType type, ValueEncoding encoding, TextIds texts) {
        static Field of(Attribute column) {
            DataType type = column.dataType();
            return new Field(ValueEncoding.stored(type), ValueEncoding.of(type), isText(column) ? new TextIds() : null);
        }
    }

    private final Field[] fields;
    private final long[][] numbers;
    private final int[][] ids;
    private final boolean[][] nulls;
    private final boolean[] dropped;
    private final List<Column> columns;

    ResultArrays(List<Attribute> columns, int capacity) {
        this(columns.stream().map(Field::of).toArray(Field[]::new), capacity);
    }

    private ResultArrays(Field[] fields, int capacity) {
        this.fields = fields;
        numbers = new long[fields.length][];
        ids = new int[fields.length][];
        nulls = new boolean[fields.length][capacity];
        dropped = new boolean[capacity];
        for (int i = 0; i < fields.length; i++) {
            if (fields[i].texts() == null) {
                numbers[i] = new long[capacity];
            } else {
                ids[i] = new int[capacity];
            }
        }
        columns = IntStream.range(0, fields.length).mapToObj(this::column).toList();
    }

    static boolean canHold(List<Attribute> columns) {
        return columns.stream()
                .allMatch(column ->
                        isText(column) || ValueEncoding.of(column.dataType()).columnType() == ColumnType.LONG);
    }

    static long rowBytes(List<Attribute> columns) {
        return 1 + (Long.BYTES + 1L) * columns.size();
    }

    static long memoryBytes(List<Attribute> columns, int capacity) {
        return capacity * rowBytes(columns)
                + TextIds.MEMORY_BYTES
                        * columns.stream().filter(ResultArrays::isText).count();
    }

    /** New, empty arrays that share these dictionaries, so that results can be copied between the two. */
    ResultArrays another(int capacity) {
        return new ResultArrays(fields, capacity);
    }

    int capacity() {
        return dropped.length;
    }

    /**
     * Returns false if one of the texts can get no id.
     *
     * @param result null if the row has none, and is dropped
     */
    boolean set(int index, InternalRow result) {
        dropped[index] = result == null;
        for (int i = 0; i < fields.length; i++) {
            Field field = fields[i];
            boolean isNull = result == null || result.isNullAt(i);
            nulls[i][index] = isNull;
            if (field.texts() == null) {
                numbers[i][index] = isNull ? 0 : ColumnFiller.longOf(result, i, field.type(), field.encoding());
            } else {
                ids[i][index] = isNull ? Dictionary.ABSENT : field.texts().idOf(result.getUTF8String(i));
                if (!isNull && ids[i][index] == Dictionary.ABSENT) {
                    return false;
                }
            }
        }
        return true;
    }

    void copy(int index, ResultArrays source, int sourceIndex) {
        dropped[index] = source.dropped[sourceIndex];
        for (int i = 0; i < fields.length; i++) {
            nulls[i][index] = source.nulls[i][sourceIndex];
            if (ids[i] == null) {
                numbers[i][index] = source.numbers[i][sourceIndex];
            } else {
                ids[i][index] = source.ids[i][sourceIndex];
            }
        }
    }

    boolean isDropped(int index) {
        return dropped[index];
    }

    /** Views of the arrays, which show later changes too. */
    List<Column> columns() {
        return columns;
    }

    private Column column(int i) {
        if (ids[i] == null) {
            return new LongColumn(numbers[i], nulls[i]);
        }
        BytesColumn none = new BytesColumn(new int[capacity() + 1], new byte[BytesColumn.SLACK_BYTES], nulls[i], 0);
        return new DictionaryColumn(fields[i].texts().dictionary(), ids[i], none);
    }

    private static boolean isText(Attribute column) {
        return ValueEncoding.of(column.dataType()) == ValueEncoding.STRING;
    }
}
