package io.evenjoin.storage.scan;

import io.evenjoin.core.batch.BitUnpacking;
import io.evenjoin.core.batch.PackedIds;
import io.evenjoin.storage.parquet.IdList;
import io.evenjoin.storage.parquet.PickedRows;
import java.util.Arrays;
import java.util.Objects;

/**
 * Decodes Parquet's hybrid of RLE and bit packing, for levels, dictionary ids and booleans. Each run starts with a
 * varint:
 *
 * <pre>
 *   count  &lt;&lt; 1 | 0    then one value, which is repeated
 *   groups &lt;&lt; 1 | 1    then 8 packed values for each group
 * </pre>
 */
final class RleBitPackingDecoder implements Decoder {
    private static final int STEP = 8;

    private final ByteCursor input;
    private final int widthBits;
    private long leftInRun;
    private boolean packed;
    private long repeatedValue;
    private long nextBit;
    private long takenBit;

    RleBitPackingDecoder(ByteCursor input, int widthBits) {
        MalformedFileException.check(widthBits <= Integer.SIZE, "packed values are wider than 32 bits");
        this.input = input;
        this.widthBits = widthBits;
    }

    /** Decodes that many packed bits, which have no header. */
    static RleBitPackingDecoder ofBits(byte[] bits, int count) {
        RleBitPackingDecoder decoder = new RleBitPackingDecoder(new ByteCursor(bits, 0, 0), 1);
        decoder.packed = true;
        decoder.leftInRun = count;
        return decoder;
    }

    @Override
    public void read(long[] values, int count) {
        for (int done = 0, end; done < count; done = end) {
            end = done + take(count - done);
            if (packed) {
                BitUnpacking.unpack(input.bytes(), takenBit, widthBits, values, done, end);
            } else {
                Arrays.fill(values, done, end, repeatedValue);
            }
        }
    }

    /** Reads indexes into the first {@code size} entries, and puts the entries in their place. */
    void readEntries(long[] entries, int size, long[] values, int count) {
        for (int done = 0, end; done < count; done = end) {
            end = done + take(count - done);
            if (packed) {
                BitUnpacking.unpackEntries(input.bytes(), takenBit, widthBits, entries, size, values, done, end);
            } else {
                Arrays.fill(values, done, end, entries[Objects.checkIndex((int) repeatedValue, size)]);
            }
        }
    }

    /** Like {@link #readAt}, but puts entries in the place of the indexes, as {@link #readEntries} does. */
    void readEntriesAt(long[] entries, int size, long[] values, int count, int[] positions, int kept) {
        for (int done = 0, from = 0, end, to; done < count; done = end, from = to) {
            end = done + take(count - done);
            to = from;
            if (packed) {
                while (to + STEP <= kept && positions[to + STEP - 1] < end) {
                    to += STEP;
                }
                while (to < kept && positions[to] < end) {
                    to++;
                }
                PackedIds.pickEntries(
                        input.bytes(),
                        takenBit - (long) done * widthBits,
                        widthBits,
                        positions,
                        from,
                        to,
                        entries,
                        size,
                        values);
            } else {
                long entry = entries[Objects.checkIndex((int) repeatedValue, size)];
                while (to < kept && positions[to] < end) {
                    values[to++] = entry;
                }
            }
        }
    }

    /**
     * Moves past the next ids, and appends the new ones of some to a list. A run stays a run.
     *
     * @param positions from index {@code first} on, they ascend and are followed by {@link PickedRows#SENTINELS}
     * @param shift the position of the next id
     */
    void pickIds(int count, int[] positions, int first, int shift, UsedEntries used, IdList target) {
        for (int done = 0, from = first, end, to; done < count; done = end, from = to) {
            end = done + take(count - done);
            to = PickedRows.endOf(positions, from, shift + end);
            if (packed) {
                int at = target.extend(to - from);
                long zeroBit = takenBit - ((long) shift + done) * widthBits;
                used.renumber(input.bytes(), zeroBit, widthBits, positions, from, to, target.singles(), at);
            } else if (to > from) {
                target.addRun(used.renumber((int) repeatedValue), to - from, widthBits);
            }
        }
    }

    /** Reads values of one bit as the bits of words. The array has one word more than they fill. */
    void readBits(long[] words, int count) {
        Arrays.fill(words, 0, count / Long.SIZE + 1, 0);
        for (int done = 0, taken; done < count; done += taken) {
            taken = take(Math.min(count - done, BitUnpacking.MAX_BITS));
            MalformedFileException.check(
                    packed ? widthBits == 1 : repeatedValue <= 1, "a flat column has a nested level");
            long bits = (packed ? BitUnpacking.wordAt(input.bytes(), takenBit) : -repeatedValue) & ~(-1L << taken);
            words[done >>> 6] |= bits << done;
            words[(done >>> 6) + 1] |= bits >>> 1 >>> ~done;
        }
    }

    /** Skips the next values if one run says that they all equal this one. */
    boolean skipIfAll(long value, int count) {
        ensureRun();
        boolean all = !packed && repeatedValue == value && leftInRun >= count;
        if (all) {
            leftInRun -= count;
        }
        return all;
    }

    /** Whether a repeated value has not been read to its end. A packed run may be padded, but this kind never is. */
    boolean isInsideRepeatedRun() {
        return !packed && leftInRun > 0;
    }

    /** Moves past at most that many values of one run, and returns how many. Packed ones start at {@link #takenBit}. */
    private int take(int most) {
        ensureRun();
        int taken = (int) Math.min(leftInRun, most);
        leftInRun -= taken;
        takenBit = nextBit;
        nextBit += (long) taken * widthBits;
        return taken;
    }

    private void ensureRun() {
        while (leftInRun == 0) {
            long header = input.readVarint();
            long length = (header & 0xffffffffL) >>> 1;
            packed = (header & 1) == 1;
            if (packed) {
                // Some writers leave out the padding of the last group.
                long bytes = Math.min(length * widthBits, input.remaining());
                nextBit = (long) input.advance(bytes) * Byte.SIZE;
                leftInRun = widthBits == 0 ? length * Byte.SIZE : bytes * Byte.SIZE / widthBits;
            } else {
                repeatedValue = input.readNumber((widthBits + 7) / Byte.SIZE);
                leftInRun = length;
            }
        }
    }
}
