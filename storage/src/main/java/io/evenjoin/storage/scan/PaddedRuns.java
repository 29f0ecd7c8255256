package io.evenjoin.storage.scan;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;

/**
 * Gives the bit-packed runs of a copied page the padding that every reader accepts. Spark 3.5 refuses a run with more
 * groups of eight than its page needs, as DuckDB writes for under 256 values, and a run whose last group is cut short.
 *
 * <pre>
 *   length, runs of repetitions | length, runs of definitions | width, runs of indexes
 * </pre>
 */
record PaddedRuns(int maxRepetition, int maxDefinition) {
    /** The runs of one part, and what must replace them from the first wrong one on, which can only be the last. */
    private record Runs(ByteCursor kept, byte[] end) {
        static Runs of(ByteCursor all, int widthBits, int values) throws IOException {
            long neededGroups = (values + 7L) / Byte.SIZE;
            for (ByteCursor rest = all.fork(); rest.remaining() > 0; ) {
                int keptBytes = rest.position() - all.position();
                long header = rest.readVarint() & 0xffffffffL;
                boolean isPacked = (header & 1) == 1;
                long bytes = isPacked ? (header >>> 1) * widthBits : (widthBits + 7) / Byte.SIZE;
                if (isPacked && (header >>> 1 > neededGroups || bytes > rest.remaining())) {
                    return new Runs(
                            all.slice(keptBytes), packed(Math.min(header >>> 1, neededGroups), widthBits, rest));
                }
                rest.advance(Math.min(bytes, rest.remaining()));
            }
            return new Runs(all, new byte[0]);
        }

        private static byte[] packed(long groups, int widthBits, ByteCursor bits) throws IOException {
            byte[] padded = new byte[Math.toIntExact(groups * widthBits)];
            System.arraycopy(bits.bytes(), bits.position(), padded, 0, Math.min(padded.length, bits.remaining()));
            ByteArrayOutputStream run = new ByteArrayOutputStream();
            BytesUtils.writeUnsignedVarLong(2 * groups + 1, run);
            run.write(padded);
            return run.toByteArray();
        }
    }

    private record Part(byte[] prefix, Runs runs) {
        static Part withLength(ByteCursor page, int widthBits, int values) throws IOException {
            Runs runs = Runs.of(page.slice(page.readInt()), widthBits, values);
            return new Part(BytesUtils.intToBytes(runs.kept.remaining() + runs.end.length), runs);
        }
    }

    /** The page's new content, unless it can stay as it is. */
    Optional<byte[]> mend(DataPageHeader header, ByteCursor content) throws IOException {
        ByteCursor page = content.fork();
        int values = header.getNum_values();
        List<Part> parts = new ArrayList<>();
        for (int maxLevel : new int[] {maxRepetition, maxDefinition}) {
            if (maxLevel > 0) {
                parts.add(Part.withLength(page, BytesUtils.getWidthFromMaxInt(maxLevel), values));
            }
        }
        Encoding encoding = page.remaining() == 0 ? Encoding.PLAIN : header.getEncoding();
        if (encoding == Encoding.RLE) {
            parts.add(Part.withLength(page, 1, values));
        } else if (encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY) {
            int widthBits = (int) page.readNumber(1) & 0xff;
            parts.add(
                    new Part(new byte[] {(byte) widthBits}, Runs.of(page.slice(page.remaining()), widthBits, values)));
        }
        if (parts.stream().allMatch(part -> part.runs.end.length == 0)) {
            return Optional.empty();
        }
        ByteArrayOutputStream mended = new ByteArrayOutputStream();
        for (Part part : parts) {
            mended.write(part.prefix);
            mended.write(part.runs.kept.bytes(), part.runs.kept.position(), part.runs.kept.remaining());
            mended.write(part.runs.end);
        }
        mended.write(page.bytes(), page.position(), page.remaining());
        return Optional.of(mended.toByteArray());
    }
}
