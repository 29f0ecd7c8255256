package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Words;

/**
 * Writes those parts of a zstd frame (RFC 8878) that need no search, because the writer knows what the library would
 * find. Every zstd reader takes them.
 *
 * <pre>
 *   a body that does not shrink    header | raw block | raw block | ...
 *   a body with known matches      header | literals, sequences | literals, sequences | ...
 *   a body that ends in a cycle    header | the library's blocks, up to the first lap | copy | copy | ...
 * </pre>
 */
final class ZstdFrames {
    /** The fewest bytes for which {@link #extend} pays. A shorter tail is better compressed by the library. */
    static final int MIN_COPIED_BYTES = 32 << 10;

    private static final int MAGIC = 0xFD2FB528;

    /** The magic number, a descriptor, the window's size, and the content's. */
    private static final int HEADER_BYTES = 10;

    private static final int HAS_FOUR_BYTE_SIZE = 0x80;
    private static final int IS_SINGLE_SEGMENT = 0x20;
    private static final int MIN_WINDOW_BITS = 10;

    private static final int MAX_BLOCK_BYTES = 128 << 10;
    private static final int BLOCK_HEADER_BYTES = 3;
    private static final int RAW = 0;
    private static final int ONE_REPEATED_BYTE = 1;
    private static final int COMPRESSED = 2;

    /**
     * The most content of a compressed block. The margin keeps the block within the format's limit once its headers are
     * added.
     */
    private static final int MAX_CONTENT_BYTES = MAX_BLOCK_BYTES - 64;

    private final ZstdLiterals literals = new ZstdLiterals();
    private final ZstdSequences sequences = new ZstdSequences();
    private final HighBytes highBytes = new HighBytes();

    interface Target {
        void write(byte[] bytes, int from, int length);
    }

    static int storedSize(int bodyBytes) {
        return HEADER_BYTES + BLOCK_HEADER_BYTES * blocksOf(bodyBytes) + bodyBytes;
    }

    /** Writes the body as raw blocks, without copying it on the way. */
    static void store(ByteList body, ByteList scratch, Target out) {
        scratch.truncate(0);
        writeHeader(body.size(), MAX_BLOCK_BYTES, scratch);
        for (int from = 0, size; from < body.size(); from += size) {
            size = Math.min(MAX_BLOCK_BYTES, body.size() - from);
            writeBlockHeader(RAW, size, from + size == body.size(), scratch);
            out.write(scratch.array(), 0, scratch.size());
            out.write(body.array(), from, size);
            scratch.truncate(0);
        }
    }

    /**
     * Writes a body with its own matches.
     *
     * @param huffman whether the literals get a Huffman code
     */
    void write(PageBody body, boolean huffman, ByteList out) {
        writeHeader(body.size(), Math.max(MAX_BLOCK_BYTES, Math.min(PageBody.MAX_DISTANCE, body.size())), out);
        int[] places = body.places();
        int allLiterals = body.literals().size();
        for (int from = 0, first = 0, to, end; from < allLiterals || first < body.matches(); from = to, first = end) {
            boolean beforeValues = huffman && from < body.valuesStart();
            int limit = Math.min(MAX_CONTENT_BYTES, beforeValues ? body.valuesStart() - from : Integer.MAX_VALUE);
            int matched = 0;
            for (end = first;
                    end < body.matches() && places[end] - from <= limit - matched - body.lengths()[end];
                    end++) {
                matched += body.lengths()[end];
            }
            to = from + Math.min(limit - matched, (end < body.matches() ? places[end] : allLiterals) - from);
            int headerAt = out.extend(BLOCK_HEADER_BYTES);
            if (body.lowBytes() == 0 || !writeNumbers(body, from, to, first, end, huffman, out)) {
                literals.write(body.literals().array(), from, to, huffman, out);
                sequences.clear();
                for (int match = first, at = from; match < end; at = places[match++]) {
                    sequences.add(places[match] - at, body.lengths()[match], body.distances()[match], 1);
                }
                sequences.write(out);
            }
            endCompressedBlock(headerAt, to == allLiterals && end == body.matches(), out);
        }
    }

    /** Writes a block by {@link HighBytes}. Returns false, and writes nothing, unless that is smaller than its literals. */
    private boolean writeNumbers(PageBody body, int from, int to, int first, int end, boolean huffman, ByteList out) {
        int start = out.size();
        sequences.clear();
        ByteList rest = highBytes.match(body, from, to, first, end, sequences);
        literals.write(rest.array(), 0, rest.size(), huffman, out);
        sequences.writeFitted(out);
        if (out.size() - start >= to - from) {
            out.truncate(start);
        }
        return out.size() > start;
    }

    /**
     * Writes a frame whose content is that of another, followed by further bytes that each repeat the one a period
     * before.
     *
     * @param frame as the library writes it, without a checksum, from {@code bodyBytes} bytes
     */
    static void extend(ByteList frame, int bodyBytes, int period, int copiedBytes, ByteList out) {
        writeHeader(Math.addExact(bodyBytes, copiedBytes), Math.max(MAX_BLOCK_BYTES, bodyBytes), out);
        for (int at = headerBytes(frame.array()), size; at < frame.size(); at += size) {
            int header = (int) (Words.get(frame.array(), at) & Words.mask(BLOCK_HEADER_BYTES));
            int type = header >>> 1 & 3;
            size = type == ONE_REPEATED_BYTE ? 1 : header >>> 3;
            at += BLOCK_HEADER_BYTES;
            writeBlockHeader(type, header >>> 3, false, out);
            out.write(frame.array(), at, size);
        }
        ZstdSequences copy = new ZstdSequences();
        for (int blocks = blocksOf(copiedBytes), left = copiedBytes; blocks > 0; blocks--) {
            int length = left / blocks;
            writeCopy(copy, period, length, blocks == 1, out);
            left -= length;
        }
    }

    private static void writeCopy(ZstdSequences copy, int distance, int length, boolean last, ByteList out) {
        int headerAt = out.extend(BLOCK_HEADER_BYTES);
        out.write(ZstdLiterals.NONE);
        copy.clear();
        copy.add(0, length, distance, 1);
        copy.write(out);
        endCompressedBlock(headerAt, last, out);
    }

    private static void endCompressedBlock(int headerAt, boolean last, ByteList out) {
        int size = out.size() - headerAt - BLOCK_HEADER_BYTES;
        out.setNumber(headerAt, blockHeader(COMPRESSED, size, last), BLOCK_HEADER_BYTES);
    }

    private static void writeHeader(int contentBytes, int windowBytes, ByteList out) {
        out.writeNumber(MAGIC, Integer.BYTES);
        out.write(HAS_FOUR_BYTE_SIZE);
        out.write((highestBit(windowBytes - 1) + 1 - MIN_WINDOW_BITS) << 3);
        out.writeNumber(contentBytes, Integer.BYTES);
    }

    /**
     * Returns the size of a frame's header. A single-segment frame omits the window size, and always has a content
     * size.
     */
    private static int headerBytes(byte[] frame) {
        int descriptor = Byte.toUnsignedInt(frame[Integer.BYTES]);
        int sizeCode = descriptor >>> 6;
        boolean singleSegment = (descriptor & IS_SINGLE_SEGMENT) != 0;
        return Integer.BYTES + 1 + (singleSegment ? 0 : 1) + (sizeCode > 0 || singleSegment ? 1 << sizeCode : 0);
    }

    private static void writeBlockHeader(int type, int size, boolean last, ByteList out) {
        out.writeNumber(blockHeader(type, size, last), BLOCK_HEADER_BYTES);
    }

    private static int blockHeader(int type, int size, boolean last) {
        return size << 3 | type << 1 | (last ? 1 : 0);
    }

    private static int blocksOf(int bytes) {
        return (bytes - 1) / MAX_BLOCK_BYTES + 1;
    }

    static int highestBit(int value) {
        return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(value);
    }
}
