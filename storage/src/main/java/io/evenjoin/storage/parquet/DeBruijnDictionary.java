package io.evenjoin.storage.parquet;

import java.util.Arrays;
import org.apache.parquet.schema.PrimitiveType;

/**
 * A Parquet dictionary whose ids are chosen so that a page of all of them compresses. It serves the inner side of a
 * tile, whose rows repeat in the same order for each outer row; {@link TileWriter} has the picture.
 *
 * <p>Every page of an inner column has to list all the rows once before the compressor can copy the list. The ids 0, 1,
 * 2, ... do not compress at all. But a de Bruijn cycle of 2^w bits contains every word of w bits once, and when w is
 * odd, cutting w laps of it into words yields each of them once too. Those ids, bit-packed, are one lap over and over,
 * so the list costs a bit a row instead of w:
 *
 * <pre>
 *   w = 3     laps   00011101 00011101 00011101
 *             ids    000 111 010 001 110 100 011 101
 * </pre>
 *
 * <p>Row {@code i} gets the {@code i}-th such id, whether or not its value is new, and spare entries repeat the first
 * value. That is only done to numbers: Arrow misreads a dictionary of strings that has duplicates, when asked to keep
 * it encoded.
 */
final class DeBruijnDictionary implements ChunkDictionary {
    private final Values entries;

    DeBruijnDictionary(PrimitiveType type) {
        entries = new Values(type);
    }

    /** Called once, for all of the chunk's values. */
    @Override
    public void lookUp(Values values, int[] indexes, int count, int[] ids) {
        int[] walk = walk(RleBitPackingEncoder.bitWidth(count - 1) | 1);
        long[] numbers = new long[walk.length];
        Arrays.fill(numbers, values.numbers()[indexes[0]]);
        for (int i = 0; i < count; i++) {
            ids[indexes[i]] = walk[i];
            numbers[walk[i]] = values.numbers()[indexes[i]];
        }
        for (long number : numbers) {
            entries.addNumber(number);
        }
    }

    @Override
    public Values entries() {
        return entries;
    }

    @Override
    public long heldBytes() {
        return entries.heldBytes();
    }

    private static int[] walk(int bitWidth) {
        int[] words = cycle(bitWidth);
        int[] walk = new int[words.length];
        Arrays.setAll(walk, step -> words[(step * bitWidth) & (words.length - 1)]);
        return walk;
    }

    /** The word at each bit of the cycle, lowest bit first: always shift in a one, unless that word has been seen. */
    private static int[] cycle(int bitWidth) {
        int[] words = new int[1 << bitWidth];
        boolean[] seen = new boolean[words.length];
        for (int i = 1; i < words.length; i++) {
            int withZero = words[i - 1] >>> 1;
            int withOne = withZero | 1 << (bitWidth - 1);
            words[i] = seen[withOne] ? withZero : withOne;
            seen[words[i]] = true;
        }
        return words;
    }
}
