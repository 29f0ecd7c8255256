package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Words;
import io.evenjoin.core.result.Tile.Chunk;
import io.evenjoin.storage.nested.EntryFormat;
import java.util.stream.IntStream;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Copies the columns of a {@link ResultField.Leaves} into the buffers of its leaves, a block of entries at a time. One
 * serves all fields of a side, so that its scratch space stays in the CPU cache.
 */
final class LeafGatherer {
    /** How many times its size in a batch a row of a list may take in a buffer: a byte can become a long and two levels. */
    static final int MAX_GROWTH = Long.BYTES + 2 * Integer.BYTES;

    private static final int BLOCK = 512;
    private static final int[] IN_ORDER = IntStream.range(0, BLOCK).toArray();

    private final int[] repetitions = new int[BLOCK];
    private final int[] definitions = new int[BLOCK];
    private final boolean[] nulls = new boolean[BLOCK];
    private final long[] numbers = new long[BLOCK];
    private final int[] offsets = new int[BLOCK + 1];
    private final ByteList entries = new ByteList();
    private final ByteList contents = new ByteList();

    /** The next entry to decode. */
    private int position;

    /** @param index of the leaf among the field's */
    void gather(ResultField.Leaves field, int index, LeafBuffer leaf, Chunk rows) {
        Column column = rows.batch().column(field.column(index));
        if (leaf.isRepeated()) {
            gatherLists(leaf, column, rows);
        } else if (column.nulls() == null) {
            leaf.gather(column, rows.positions(), rows.from(), rows.to());
        } else {
            gatherFields(leaf, column, (LongColumn) rows.batch().column(field.presenceColumn(index)), rows);
        }
    }

    /** Padding has a null in the column of presence too. Its value is zero, which is the level that padding needs. */
    private void gatherFields(LeafBuffer leaf, Column column, LongColumn presence, Chunk rows) {
        int defined = leaf.descriptor().getMaxDefinitionLevel();
        int[] positions = rows.positions();
        boolean[] isNull = column.nulls();
        long[] levels = presence.values();
        for (int from = rows.from(); from < rows.to(); from += BLOCK) {
            int to = Math.min(rows.to(), from + BLOCK);
            for (int i = from; i < to; i++) {
                int ofNull = Math.min((int) levels[positions[i]], defined - 1);
                definitions[i - from] = isNull[positions[i]] ? ofNull : defined;
            }
            leaf.gatherEntries(column, positions, from, to, null, definitions);
        }
    }

    private void gatherLists(LeafBuffer leaf, Column column, Chunk rows) {
        int defined = leaf.descriptor().getMaxDefinitionLevel();
        EntryFormat format = new EntryFormat(leaf.descriptor().getMaxRepetitionLevel(), defined);
        boolean areNumbers = leaf.values().areNumbers() || leaf.values().is(PrimitiveTypeName.INT96);
        concatenate(column, rows);
        contents.extend(areNumbers ? 0 : entries.size());
        for (position = 0; position < entries.size(); ) {
            int count = areNumbers ? decodeNumbers(format) : decodeBytes(format);
            boolean[] isNull = markNulls(defined, count) ? nulls : null;
            Column values =
                    areNumbers ? new LongColumn(numbers, isNull) : new BytesColumn(offsets, contents.array(), isNull);
            leaf.gatherEntries(values, IN_ORDER, 0, count, repetitions, definitions);
        }
        entries.truncate(0);
        contents.truncate(0);
    }

    /** Puts the rows' entries one after another, so that one loop decodes them all. */
    private void concatenate(Column column, Chunk rows) {
        entries.extend(column.sizeBytes(rows.positions(), rows.from(), rows.to()));
        entries.truncate(
                column instanceof DictionaryColumn coded
                        ? copyRows(coded, rows, entries.array())
                        : copyRows((BytesColumn) column, rows, entries.array()));
    }

    private static int copyRows(DictionaryColumn column, Chunk rows, byte[] target) {
        BytesColumn known = column.dictionary().entries();
        int at = 0;
        for (int i = rows.from(); i < rows.to(); i++) {
            int row = rows.positions()[i];
            int id = column.ids()[row];
            boolean absent = id == Dictionary.ABSENT;
            at = copyRow(absent ? column.others() : known, absent ? row : id, target, at);
        }
        return at;
    }

    private static int copyRows(BytesColumn column, Chunk rows, byte[] target) {
        int at = 0;
        for (int i = rows.from(); i < rows.to(); i++) {
            at = copyRow(column, rows.positions()[i], target, at);
        }
        return at;
    }

    /** Only padding has no bytes. */
    private static int copyRow(BytesColumn source, int row, byte[] target, int at) {
        int length = source.length(row);
        if (length == 0) {
            target[at] = EntryFormat.NULL_ROW;
            return at + 1;
        }
        Words.copyWithSlack(source.bytes(), source.offsets()[row], target, at, length);
        return at + length;
    }

    private int decodeNumbers(EntryFormat format) {
        byte[] bytes = entries.array();
        int at = position;
        int count = 0;
        for (int end = entries.size(); count < BLOCK && at < end; count++) {
            int header = readLevels(format, bytes[at], count);
            numbers[count] = format.number(header, bytes, at);
            at = format.start(header, at) + format.length(header, bytes, at);
        }
        position = at;
        return count;
    }

    private int decodeBytes(EntryFormat format) {
        byte[] bytes = entries.array();
        byte[] target = contents.array();
        int at = position;
        int filled = 0;
        int count = 0;
        for (int end = entries.size(); count < BLOCK && at < end; count++) {
            int header = readLevels(format, bytes[at], count);
            int start = format.start(header, at);
            int length = format.length(header, bytes, at);
            Words.copyWithSlack(bytes, start, target, filled, length);
            filled += length;
            offsets[count + 1] = filled;
            at = start + length;
        }
        position = at;
        return count;
    }

    private int readLevels(EntryFormat format, byte stored, int index) {
        int header = Byte.toUnsignedInt(stored);
        repetitions[index] = format.repetition(header);
        definitions[index] = format.definition(header);
        return header;
    }

    /** Returns whether any of the block's entries is null. */
    private boolean markNulls(int defined, int count) {
        int missing = 0;
        for (int i = 0; i < count; i++) {
            missing |= defined - definitions[i];
        }
        for (int i = 0; missing != 0 && i < count; i++) {
            nulls[i] = definitions[i] < defined;
        }
        return missing != 0;
    }
}
