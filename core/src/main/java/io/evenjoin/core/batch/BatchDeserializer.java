package io.evenjoin.core.batch;

import io.evenjoin.core.batch.RowFormat.Fields;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Turns {@link SerializedRows} into a batch, which is valid until the next call. Its arrays are used again, and so stay
 * in the cache. If all text belongs to one column or to one row, it is not copied: the batch then points into the
 * serialised rows.
 */
public final class BatchDeserializer {
    private static final Column SKIPPED = new LongColumn(new long[0], null);

    private final Map<Integer, Dictionary> dictionaries;
    private final RecordReader reader = new RecordReader();
    private final List<ColumnArrays> arrays = new ArrayList<>();
    private HexPacker hex = new HexPacker(List.of());

    /** The offsets of every column without text. Its length is the room that other arrays are given. */
    private int[] zeros = {0};

    /** The values of bytes, column after column. */
    private byte[] text = new byte[BytesColumn.SLACK_BYTES];

    /** For each row, where its next value is in the serialised rows. */
    private int[] nextText = {};

    private int[] rowsWithText = {};

    private static final class ColumnArrays {
        long[] values = {};
        int[] offsets = {};
        int[] ids = {};
        boolean[] nulls = {};
    }

    /** @param dictionaries by column */
    public BatchDeserializer(Map<Integer, Dictionary> dictionaries) {
        this.dictionaries = dictionaries;
    }

    public Batch deserialize(SerializedRows rows) {
        List<HexPattern> patterns = reader.open(rows).format().patterns();
        if (!hex.patterns().equals(patterns)) {
            hex = new HexPacker(patterns);
        }
        return hex.unpack(deserializePacked(reader, column -> true), column -> true);
    }

    /** Deserialises the wanted columns, and leaves hexadecimal ids packed. The other columns must not be read. */
    public Batch deserializePacked(RecordReader source, IntPredicate isWanted) {
        RowFormat format = source.format();
        reserve(source.rows(), format.columns());
        int textColumns = 0;
        int lastWantedText = -1;
        for (int index = 0; index < format.columns() && source.textBytes() > 0; index++) {
            if (format.column(index).hasText()) {
                textColumns++;
                lastWantedText = isWanted.test(index) ? index : lastWantedText;
            }
        }
        boolean copiesText = lastWantedText >= 0 && textColumns > 1 && source.rows() > 1;
        if (copiesText) {
            findText(source);
        }
        Column[] columns = new Column[format.columns()];
        int textAt = copiesText ? 0 : source.textAt();
        for (int index = 0; index < columns.length; index++) {
            Fields fields = format.column(index);
            if (index <= lastWantedText && fields.hasText()) {
                columns[index] = withText(source, index, copiesText ? text : source.bytes(), textAt);
                int[] offsets = arrays.get(index).offsets;
                textAt = offsets[source.rows()];
                if (copiesText && isWanted.test(index)) {
                    copyText(source.bytes(), offsets, source.rows());
                } else if (copiesText) {
                    skipText(offsets, source.rows(), nextText);
                }
            } else if (isWanted.test(index)) {
                columns[index] = fields.isBytes() ? withoutText(source, index) : numbers(source, index);
            } else {
                columns[index] = SKIPPED;
            }
        }
        return new Batch(source.rows(), List.of(columns));
    }

    private void reserve(int rows, int columns) {
        if (zeros.length <= rows) {
            zeros = new int[rows + rows / 8 + 1];
        }
        while (arrays.size() < columns) {
            arrays.add(new ColumnArrays());
        }
    }

    private LongColumn numbers(RecordReader source, int index) {
        Fields fields = source.format().column(index);
        ColumnArrays own = arrays.get(index);
        if (own.values.length < source.rows()) {
            own.values = new long[zeros.length];
        }
        source.read(fields.values, 0, source.rows(), own.values);
        if (fields.nulls.bits() == 0) {
            return new LongColumn(own.values, null);
        }
        long[] nullBits = source.read(fields.nulls);
        zeroNulls(nullBits, source.rows(), own.values);
        return new LongColumn(own.values, nulls(nullBits, source.rows(), own));
    }

    /** Returns a column whose values are, or will be, at this index of the array. */
    private Column withText(RecordReader source, int index, byte[] bytes, int at) {
        Fields fields = source.format().column(index);
        ColumnArrays own = arrays.get(index);
        int rows = source.rows();
        if (own.offsets.length <= rows) {
            own.offsets = new int[zeros.length];
        }
        own.offsets[0] = at;
        int fixedLength;
        if (fields.hasIds()) {
            splitCodes(source.read(fields.values), rows, ids(own, rows), own.offsets);
            fixedLength = own.offsets[rows] == at ? 0 : BytesColumn.VARIABLE;
        } else if (fields.values.bits() == 0) {
            fixedLength = (int) fields.values.least();
            BytesColumn.countUp(own.offsets, 0, rows, fixedLength);
        } else {
            fixedLength = sumUp(source.read(fields.values), rows, own.offsets);
        }
        return ofBytes(source, index, own.offsets, bytes, fixedLength);
    }

    private Column withoutText(RecordReader source, int index) {
        Fields fields = source.format().column(index);
        if (fields.hasIds()) {
            narrow(source.read(fields.values), source.rows(), ids(arrays.get(index), source.rows()));
        }
        return ofBytes(source, index, zeros, text, 0);
    }

    /** Completes a column whose offsets and ids have been read. */
    private Column ofBytes(RecordReader source, int index, int[] offsets, byte[] bytes, int fixedLength) {
        Fields fields = source.format().column(index);
        ColumnArrays own = arrays.get(index);
        boolean[] nulls = fields.nulls.bits() == 0 ? null : nulls(source.read(fields.nulls), source.rows(), own);
        BytesColumn values = new BytesColumn(offsets, bytes, nulls, fixedLength);
        return fields.hasIds() ? new DictionaryColumn(dictionaries.get(index), own.ids, values) : values;
    }

    private void findText(RecordReader source) {
        if (text.length - BytesColumn.SLACK_BYTES < source.textBytes()) {
            long room = source.textBytes() + source.textBytes() / 8L + BytesColumn.SLACK_BYTES;
            text = new byte[(int) Math.min(room, Integer.MAX_VALUE - Long.BYTES)];
        }
        if (nextText.length < source.rows()) {
            nextText = new int[zeros.length];
            rowsWithText = new int[zeros.length];
        }
        BatchSerializer.startsOf(source.textLengths(), 0, source.rows(), source.textAt(), nextText);
    }

    private void copyText(byte[] source, int[] offsets, int rows) {
        int[] listed = rowsWithText;
        int[] next = nextText;
        byte[] target = text;
        for (int i = 0, count = BatchSerializer.listNonEmpty(offsets, 0, rows, listed); i < count; i++) {
            int row = listed[i];
            int length = offsets[row + 1] - offsets[row];
            Words.copyWithSlack(source, next[row], target, offsets[row], length);
            next[row] += length;
        }
    }

    private static void skipText(int[] offsets, int rows, int[] next) {
        for (int row = 0; row < rows; row++) {
            next[row] += offsets[row + 1] - offsets[row];
        }
    }

    private boolean[] nulls(long[] bits, int rows, ColumnArrays own) {
        if (own.nulls.length < rows) {
            own.nulls = new boolean[zeros.length];
        }
        return Words.putBits(bits, rows, own.nulls) ? own.nulls : null;
    }

    private int[] ids(ColumnArrays own, int rows) {
        if (own.ids.length < rows) {
            own.ids = new int[zeros.length];
        }
        return own.ids;
    }

    private static void narrow(long[] codes, int rows, int[] ids) {
        for (int row = 0; row < rows; row++) {
            ids[row] = (int) codes[row];
        }
    }

    /** Turns codes into ids, and into offsets that start from {@code offsets[0]}. */
    private static void splitCodes(long[] codes, int rows, int[] ids, int[] offsets) {
        int end = offsets[0];
        for (int row = 0; row < rows; row++) {
            int code = (int) codes[row];
            int id = code | code >> (Integer.SIZE - 1);
            end += id - code;
            ids[row] = id;
            offsets[row + 1] = end;
        }
    }

    private static void zeroNulls(long[] nullBits, int rows, long[] values) {
        for (int row = 0; row < rows; row++) {
            values[row] &= nullBits[row] - 1;
        }
    }

    /**
     * Turns lengths into offsets, starting from {@code offsets[0]}. Returns the {@link BytesColumn#fixedLength}: these
     * rows may all have one length even though others that share their format do not.
     */
    private static int sumUp(long[] lengths, int rows, int[] offsets) {
        int end = offsets[0];
        long first = lengths[0];
        long differences = 0;
        for (int row = 0; row < rows; row++) {
            end += (int) lengths[row];
            offsets[row + 1] = end;
            differences |= lengths[row] ^ first;
        }
        return differences == 0 ? (int) first : BytesColumn.VARIABLE;
    }
}
