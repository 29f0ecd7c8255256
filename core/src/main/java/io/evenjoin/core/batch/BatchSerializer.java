package io.evenjoin.core.batch;

import java.util.Arrays;

/**
 * Serialises rows for the shuffle. Integers use frame-of-reference encoding: each is stored as its distance from the
 * least, in as few whole bytes as the greatest distance needs. That has most of a general compressor's gain on such
 * data, at a tenth of its cost.
 *
 * <pre>
 *   column   = hasNulls:1 [one bit a row] integers [bytes]      integers: the values, or the lengths of the bytes
 *   integers = least:8 width:1 (value - least):width ...
 * </pre>
 */
public final class BatchSerializer {
    private static final int COLUMN_HEADER_BYTES = 2 + Long.BYTES;

    private byte[] output = new byte[0];
    private long[] lengths = new long[0];
    private int position;

    public byte[] serialize(Batch batch, int from, int to) {
        long perColumn = (long) COLUMN_HEADER_BYTES + (to - from) / Byte.SIZE + 1;
        long most = batch.sizeBytes(from, to) + perColumn * batch.columns().size() + Long.BYTES;
        if (output.length < most) {
            output = new byte[Math.toIntExact(most + most / 4)];
        }
        position = 0;
        for (Column column : batch.columns()) {
            nulls(column.nulls(), from, to);
            if (column instanceof BytesColumn values) {
                bytes(values, from, to);
            } else {
                integers(((LongColumn) column).values(), from, to);
            }
        }
        // The last integer is read back as a whole word. The slack is zeroed, so that equal rows give equal bytes.
        Words.put(output, position, 0);
        return Arrays.copyOf(output, position + Long.BYTES);
    }

    private void nulls(boolean[] nulls, int from, int to) {
        int flag = position++;
        output[flag] = 0;
        if (nulls == null) {
            return;
        }
        int at = position;
        for (int start = from; start < to; start += Byte.SIZE) {
            int bits = 0;
            for (int i = Math.min(start + Byte.SIZE, to) - 1; i >= start; i--) {
                bits = bits << 1 | (nulls[i] ? 1 : 0);
            }
            output[at++] = (byte) bits;
            output[flag] |= (byte) bits;
        }
        position = output[flag] == 0 ? position : at;
    }

    private void integers(long[] values, int from, int to) {
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int i = from; i < to; i++) {
            least = Math.min(least, values[i]);
            greatest = Math.max(greatest, values[i]);
        }
        int width = Long.BYTES - Long.numberOfLeadingZeros(greatest - least) / Byte.SIZE;
        byte[] out = output;
        Words.put(out, position, least);
        out[position + Long.BYTES] = (byte) width;
        int at = position + Long.BYTES + 1;
        if (width > 0) {
            for (int i = from; i < to; i++, at += width) {
                Words.put(out, at, values[i] - least);
            }
        }
        position = at;
    }

    private void bytes(BytesColumn column, int from, int to) {
        int[] offsets = column.offsets();
        if (lengths.length < to - from) {
            lengths = new long[2 * (to - from)];
        }
        for (int i = from; i < to; i++) {
            lengths[i - from] = column.length(i);
        }
        integers(lengths, 0, to - from);
        System.arraycopy(column.bytes(), offsets[from], output, position, offsets[to] - offsets[from]);
        position += offsets[to] - offsets[from];
    }
}
