package io.evenjoin.core.batch;

/** Reads what {@link BatchSerializer} wrote, part by part. */
final class BatchDeserializer {
    private static final int HEADER_BYTES = Long.BYTES + 1;

    private final byte[] input;
    private int position;

    BatchDeserializer(byte[] input) {
        this.input = input;
    }

    boolean hasNulls() {
        return input[position++] != 0;
    }

    void nulls(boolean[] target, int to, int count) {
        for (int i = 0; i < count; i++) {
            target[to + i] = (input[position + (i >>> 3)] >> (i & 7) & 1) != 0;
        }
        position += (count + 7) / Byte.SIZE;
    }

    void longs(long[] target, int to, int count) {
        long least = Words.get(input, position);
        int width = input[position + Long.BYTES];
        long mask = Words.mask(width);
        int at = position + HEADER_BYTES;
        for (int i = 0; i < count; i++, at += width) {
            target[to + i] = least + (Words.get(input, at) & mask);
        }
        position = at;
    }

    /** Reads lengths, and turns them into offsets that continue from {@code target[to]}. */
    void offsets(int[] target, int to, int count) {
        int least = (int) Words.get(input, position);
        int width = input[position + Long.BYTES];
        long mask = Words.mask(width);
        int at = position + HEADER_BYTES;
        int end = target[to];
        for (int i = 1; i <= count; i++, at += width) {
            end += least + (int) (Words.get(input, at) & mask);
            target[to + i] = end;
        }
        position = at;
    }

    void bytes(byte[] target, int to, int length) {
        System.arraycopy(input, position, target, to, length);
        position += length;
    }
}
