package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Words;
import java.util.Arrays;

/**
 * Writes the literals of a zstd block, which are the bytes that no match copies (RFC 8878, section 3.1.1.3.1).
 *
 * <pre>
 *   as they are           header | bytes
 *   with a Huffman code   header | the code | the sizes of three streams | four streams, each of a quarter of the bytes
 * </pre>
 */
final class ZstdLiterals {
    /** The one byte that says that a block has no literals. */
    static final int NONE = 0;

    /** The fewest literals that get a Huffman code. With fewer, describing the code costs as much as it saves. */
    private static final int MIN_CODED_BYTES = 256;

    private static final int RAW_HEADER = 0b11_00;
    private static final int RAW_HEADER_BYTES = 3;
    private static final int CODED_HEADER = 0b11_10;
    private static final int CODED_HEADER_BYTES = 5;
    private static final int TYPE_BITS = 4;
    private static final int CODED_SIZE_BITS = 18;
    private static final int STREAMS = 4;

    private static final int SAMPLE_WINDOWS = 16;
    private static final int WINDOW_BYTES = 256;

    /**
     * Four tables of byte counts, used in turn, so that in a run of equal bytes no increment waits for the previous
     * one.
     */
    private final int[] counts = new int[4 * HuffmanCode.SYMBOLS];

    private final HuffmanEncoder encoder = new HuffmanEncoder();

    /**
     * Writes a block's literals, in a Huffman code if that is wanted and makes them smaller. The code is first built
     * from a sample, because counting all the bytes takes nearly as long as encoding them.
     */
    void write(byte[] bytes, int from, int to, boolean huffman, ByteList out) {
        int start = out.size();
        if (huffman && to - from >= MIN_CODED_BYTES) {
            if (!countSample(bytes, from, to) || !encode(bytes, from, to, out)) {
                out.truncate(start);
                Arrays.fill(counts, 0);
                count(bytes, from, to);
                mergeCounts();
                encode(bytes, from, to, out);
            }
            if (out.size() - start < to - from) {
                return;
            }
        }
        out.truncate(start);
        out.writeNumber((to - from) << TYPE_BITS | RAW_HEADER, RAW_HEADER_BYTES);
        out.write(bytes, from, to - from);
    }

    /**
     * Counts the bytes of a sample, and returns whether it probably has every byte that occurs. A byte that it has just
     * once suggests that it has missed others.
     */
    private boolean countSample(byte[] bytes, int from, int to) {
        int stride = (to - from) / SAMPLE_WINDOWS;
        if (stride < 2 * WINDOW_BYTES) {
            return false;
        }
        Arrays.fill(counts, 0);
        for (int window = 0; window < SAMPLE_WINDOWS; window++) {
            count(bytes, from + window * stride, from + window * stride + WINDOW_BYTES);
        }
        return mergeCounts() == 0;
    }

    private void count(byte[] bytes, int from, int to) {
        int[] table = counts;
        int at = from;
        for (; at < to - 3; at += 4) {
            int word = (int) Words.get(bytes, at);
            table[word & 0xFF]++;
            table[HuffmanCode.SYMBOLS + (word >>> 8 & 0xFF)]++;
            table[2 * HuffmanCode.SYMBOLS + (word >>> 16 & 0xFF)]++;
            table[3 * HuffmanCode.SYMBOLS + (word >>> 24)]++;
        }
        for (; at < to; at++) {
            table[bytes[at] & 0xFF]++;
        }
    }

    /** Adds each byte's counts to its first, and returns how many bytes occur once. */
    private int mergeCounts() {
        int once = 0;
        for (int symbol = 0; symbol < HuffmanCode.SYMBOLS; symbol++) {
            for (int at = symbol + HuffmanCode.SYMBOLS; at < counts.length; at += HuffmanCode.SYMBOLS) {
                counts[symbol] += counts[at];
            }
            once += counts[symbol] == 1 ? 1 : 0;
        }
        return once;
    }

    /** Returns false if it meets a byte that was not counted. */
    private boolean encode(byte[] bytes, int from, int to, ByteList out) {
        HuffmanCode code = new HuffmanCode(counts);
        int headerAt = out.extend(CODED_HEADER_BYTES);
        code.describe(out);
        encoder.use(code, to - from);
        int sizesAt = out.extend((STREAMS - 1) * Short.BYTES);
        int quarter = (to - from + STREAMS - 1) / STREAMS;
        for (int stream = 0, first = from; stream < STREAMS; stream++, first += quarter) {
            int start = out.size();
            if (!encoder.write(bytes, first, Math.min(to, first + quarter), out)) {
                return false;
            }
            if (stream < STREAMS - 1) {
                out.setNumber(sizesAt + stream * Short.BYTES, out.size() - start, Short.BYTES);
            }
        }
        long sizes = (long) (out.size() - headerAt - CODED_HEADER_BYTES) << CODED_SIZE_BITS | (to - from);
        out.setNumber(headerAt, sizes << TYPE_BITS | CODED_HEADER, CODED_HEADER_BYTES);
        return true;
    }
}
