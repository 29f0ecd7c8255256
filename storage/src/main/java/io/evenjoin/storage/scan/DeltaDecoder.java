package io.evenjoin.storage.scan;

import io.evenjoin.core.batch.BitUnpacking;
import io.evenjoin.core.batch.Words;

/**
 * Decodes DELTA_BINARY_PACKED, which stores numbers as the differences between neighbours.
 *
 * <pre>
 *   header:  values in a block, miniblocks in a block, values in all, first value
 *   block:   min delta, a bit width for each miniblock, the miniblocks' bit-packed (delta - min delta)
 * </pre>
 */
final class DeltaDecoder implements Decoder {
    private final ByteCursor input;
    private final int unusedBits;
    private final int miniblocks;
    private final int miniblockValues;
    private final int total;
    private int valuesRead;
    private long value;
    private long minDelta;
    private int widthsAt;
    private int miniblocksLeft;
    private int leftInMiniblock;
    private int widthBits;
    private long nextBit;

    /** @param valueBits the width of the column's type, at which sums wrap around */
    DeltaDecoder(ByteCursor input, int valueBits) {
        this.input = input;
        unusedBits = Long.SIZE - valueBits;
        int blockValues = Math.toIntExact(input.readVarint());
        miniblocks = Math.toIntExact(input.readVarint());
        MalformedFileException.check(miniblocks > 0 && blockValues >= miniblocks, "a block of deltas is empty");
        miniblockValues = blockValues / miniblocks;
        total = Math.toIntExact(input.readVarint());
        value = input.readZigZag();
    }

    /** Moves the cursor past a whole sequence of 32-bit numbers, and returns a decoder for them. */
    static DeltaDecoder take(ByteCursor input) {
        ByteCursor start = input.fork();
        DeltaDecoder skipper = new DeltaDecoder(input, Integer.SIZE);
        for (long left = skipper.total - 1L; left > 0; left -= skipper.miniblockValues) {
            skipper.startMiniblock(left);
        }
        return new DeltaDecoder(start, Integer.SIZE);
    }

    @Override
    public void read(long[] values, int count) {
        MalformedFileException.check(count <= (long) total - valuesRead, "a page has too few deltas");
        int done = 0;
        while (done < count) {
            // This starts a miniblock if need be, whose rest is then read at once.
            values[done++] = next();
            int taken = widthBits > BitUnpacking.MAX_BITS ? 0 : Math.min(leftInMiniblock, count - done);
            BitUnpacking.unpack(input.bytes(), nextBit, widthBits, values, done, done + taken);
            addUp(values, done, done + taken);
            nextBit += (long) taken * widthBits;
            leftInMiniblock -= taken;
            valuesRead += taken;
            done += taken;
        }
    }

    private void addUp(long[] deltas, int from, int to) {
        long sum = value;
        for (int i = from; i < to; i++) {
            sum += minDelta + deltas[i];
            deltas[i] = sum << unusedBits >> unusedBits;
        }
        value = sum;
    }

    /**
     * The largest remaining value. Reads no more than a page's rows, because a few bytes can claim billions of values.
     */
    long largest(int rows) {
        long largest = 0;
        while (valuesRead < Math.min(total, rows)) {
            largest = Math.max(largest, next());
        }
        return largest;
    }

    long next() {
        MalformedFileException.check(valuesRead < total, "a page has too few deltas");
        if (valuesRead > 0) {
            if (leftInMiniblock == 0) {
                startMiniblock(total - valuesRead);
            }
            value += minDelta + nextPacked();
            leftInMiniblock--;
        }
        valuesRead++;
        return value << unusedBits >> unusedBits;
    }

    private void startMiniblock(long valuesLeft) {
        if (miniblocksLeft == 0) {
            minDelta = input.readZigZag();
            widthsAt = input.advance(miniblocks);
            miniblocksLeft = miniblocks;
        }
        widthBits = input.bytes()[widthsAt + miniblocks - miniblocksLeft--];
        MalformedFileException.check(widthBits >= 0 && widthBits <= Long.SIZE, "deltas are wider than 64 bits");
        // Some writers leave out the padding of a page's last miniblock.
        long usedBytes = (Math.min(valuesLeft, miniblockValues) * widthBits + 7) / Byte.SIZE;
        long paddedBytes = (long) miniblockValues * widthBits / Byte.SIZE;
        nextBit = (long) input.advance(Math.max(usedBytes, Math.min(paddedBytes, input.remaining()))) * Byte.SIZE;
        leftInMiniblock = miniblockValues;
    }

    private long nextPacked() {
        int at = (int) (nextBit >>> 3);
        int shift = (int) (nextBit & 7);
        nextBit += widthBits;
        long word =
                Words.get(input.bytes(), at) >>> shift | Words.get(input.bytes(), at + Long.BYTES) << 1 << (63 - shift);
        return widthBits == 0 ? 0 : word & (-1L >>> (Long.SIZE - widthBits));
    }
}
