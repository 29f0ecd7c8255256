package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Words;
import java.util.Arrays;

/**
 * Makes a match of the high bytes of each plain 64-bit integer, if an earlier one has the same. Times and large ids are
 * too wide for {@link DeltaEncoder}, and the zstd library takes no match as short as their three equal bytes. But nearly
 * all such matches are alike, so they take next to no bits. See journal/high-bytes.md.
 *
 * <pre>
 *   numbers     a a a a a X Y Z   b b b b b X Y Z   c c c c c X Y Z
 *   literals    a a a a a X Y Z   b b b b b         c c c c c
 *   matches                                 3 from 8 back     3 from 8 back
 * </pre>
 */
final class HighBytes {
    /** What is left of a number beside zstd's shortest match. */
    private static final int MAX_LOW_BYTES = 5;

    /** With more kinds of high bytes than this, a match's distance takes about as many bits as a Huffman code of them. */
    private static final int KINDS = 32;

    private final ByteList literals = new ByteList();

    // For each kind, the high bytes of the latest number and its place in the content.
    private final long[] highs = new long[KINDS];
    private final int[] places = new int[KINDS];

    /** How many of the literals come before the latest match. */
    private int assigned;

    private int kindsSeen;

    /** How many bytes of each number in this range stay literals, or zero if matching the others would not pay. */
    static int lowBytes(long min, long max) {
        // Once distances vary, each wastes the three bits of a multiple of eight, and a longer match costs little more.
        int mostKinds = kinds(min, max, MAX_LOW_BYTES) == 1 ? 1 : KINDS;
        for (int bytes = 1; bytes <= MAX_LOW_BYTES; bytes++) {
            if (kinds(min, max, bytes) <= mostKinds) {
                return bytes;
            }
        }
        return 0;
    }

    private static long kinds(long min, long max, int lowBytes) {
        return (max >> (Byte.SIZE * lowBytes)) - (min >> (Byte.SIZE * lowBytes)) + 1;
    }

    /**
     * Adds the sequences of the block that has the body's literals {@code [from, to)} and its matches
     * {@code [first, end)}. Returns the literals that remain, which are valid until the next call.
     */
    ByteList match(PageBody body, int from, int to, int first, int end, ZstdSequences sequences) {
        literals.truncate(0);
        assigned = 0;
        kindsSeen = 0;
        Arrays.fill(highs, -1);
        byte[] source = body.literals().array();
        for (int match = first, at = from, matchedBytes = 0; match <= end; match++) {
            int stop = match < end ? body.places()[match] : to;
            int aligned = at + Math.floorMod(body.numbersStart() - at, Long.BYTES);
            int numbersFrom = Math.min(stop, Math.max(body.numbersStart(), aligned));
            int numbersTo = stop - (stop - numbersFrom) % Long.BYTES;
            literals.write(source, at, numbersFrom - at);
            matchNumbers(source, numbersFrom, numbersTo, matchedBytes, body.lowBytes(), sequences);
            literals.write(source, numbersTo, stop - numbersTo);
            if (match < end) {
                sequences.add(literals.size() - assigned, body.lengths()[match], body.distances()[match], 1);
                assigned = literals.size();
                matchedBytes += body.lengths()[match];
            }
            at = stop;
        }
        return literals;
    }

    /** @param matchedBytes those of the block's known matches so far, which the source lacks */
    private void matchNumbers(
            byte[] source, int from, int to, int matchedBytes, int lowBytes, ZstdSequences sequences) {
        int size = literals.extend(to - from);
        byte[] target = literals.array();
        int lowBits = Byte.SIZE * lowBytes;
        for (int at = from, distance = Long.BYTES; at < to; at += Long.BYTES) {
            long number = Words.get(source, at);
            long high = number >>> lowBits;
            int kind = (int) high & (KINDS - 1);
            Words.put(target, size, number);
            if (highs[kind] != high) {
                highs[kind] = high;
                kindsSeen++;
                size += Long.BYTES;
            } else {
                // The previous distance takes fewer bits than the nearest. Whether it serves cannot be predicted.
                int earlier = at - distance;
                long differs = (Words.get(source, Math.max(from, earlier)) ^ number) >>> lowBits;
                int fails = (int) (-differs >> (Long.SIZE - 1)) | (earlier - from) >> (Integer.SIZE - 1);
                distance += (at + matchedBytes - places[kind] - distance) & fails;
                size += lowBytes;
                sequences.add(size - assigned, Long.BYTES - lowBytes, distance, 1);
                if (kindsSeen == 1 && distance == Long.BYTES) {
                    int more = copyWhileAlike(source, at + Long.BYTES, to, high, lowBytes, target, size);
                    sequences.add(lowBytes, Long.BYTES - lowBytes, Long.BYTES, more);
                    at += more * Long.BYTES;
                    size += more * lowBytes;
                }
                assigned = size;
            }
            places[kind] = at + matchedBytes;
        }
        literals.truncate(size);
    }

    /** Copies the low bytes of the next numbers that have these high bytes, and returns how many those are. */
    private static int copyWhileAlike(
            byte[] source, int from, int to, long high, int lowBytes, byte[] target, int start) {
        int at = from;
        for (int size = start; at < to; at += Long.BYTES, size += lowBytes) {
            long number = Words.get(source, at);
            if (number >>> (Byte.SIZE * lowBytes) != high) {
                break;
            }
            Words.put(target, size, number);
        }
        return (at - from) / Long.BYTES;
    }
}
