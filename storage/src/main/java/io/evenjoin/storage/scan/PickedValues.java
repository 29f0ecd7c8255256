package io.evenjoin.storage.scan;

import static io.evenjoin.core.batch.BytesColumn.SLACK_BYTES;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.storage.parquet.InputChunks.Levels;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/** Hands on a block of decoded values as columns of bounded size, in the form that a batch has them. */
final class PickedValues {
    private static final int MAX_COLUMN_BYTES = 256 << 10;

    private final long[] spread;
    private final boolean[] nulls;
    private final int[] offsets;
    private byte[] bytes = new byte[SLACK_BYTES];

    PickedValues(int maxEntries) {
        spread = new long[maxEntries];
        nulls = new boolean[maxEntries];
        offsets = new int[maxEntries + 1];
    }

    /** @param source what the values are ranges of, or null if they are numbers */
    void handOn(long[] values, int count, byte[] source, ObjIntConsumer<Column> target) {
        handOnInParts(values, null, count, source, target);
    }

    /**
     * The same with a null for each entry whose level is less than {@code defined}.
     *
     */
    void handOn(long[] values, Levels levels, int defined, byte[] source, ObjIntConsumer<Column> target) {
        Arrays.fill(spread, 0, levels.entries(), 0);
        Arrays.fill(nulls, 0, levels.entries(), true);
        int next = 0;
        for (int first = 0; first < levels.entries(); first += Long.SIZE) {
            for (long left = levels.valueBits(first, defined); left != 0; left &= left - 1) {
                int entry = first + Long.numberOfTrailingZeros(left);
                spread[entry] = values[next++];
                nulls[entry] = false;
            }
        }
        handOnInParts(spread, nulls, levels.entries(), source, target);
    }

    private void handOnInParts(
            long[] values, boolean[] areNull, int entries, byte[] source, ObjIntConsumer<Column> target) {
        if (source == null) {
            target.accept(new LongColumn(values, areNull), entries);
            return;
        }
        for (int from = 0, count; from < entries; from += count) {
            count = entries - from;
            long length = ColumnReader.totalLength(values, from, from + count);
            while (count > 1 && length > MAX_COLUMN_BYTES) {
                count /= 2;
                length = ColumnReader.totalLength(values, from, from + count);
            }
            if (length + SLACK_BYTES > bytes.length) {
                bytes = new byte[PageReader.capacityFor(Math.toIntExact(length + SLACK_BYTES))];
            }
            long[] ranges = from == 0 ? values : Arrays.copyOfRange(values, from, from + count);
            int fixedLength = ColumnReader.copyValues(source, ranges, count, bytes, offsets);
            boolean[] ofPart = areNull == null || from == 0 ? areNull : Arrays.copyOfRange(areNull, from, from + count);
            target.accept(new BytesColumn(offsets, bytes, ofPart, fixedLength), count);
        }
    }
}
