package io.evenjoin.storage.parquet;

import io.evenjoin.storage.parquet.InputChunks.Levels;
import io.evenjoin.storage.parquet.PageCompressor.Effort;
import io.evenjoin.storage.parquet.PageEncoder.DataPage;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.Encoding;

/** Collects levels and dictionary ids that are already known, and makes pages of them. It serves one column at a time. */
final class IdPage {
    private static final int SAMPLE_ENTRIES = 8192;

    /** The time that a byte of a result is worth, on a local disk and elsewhere. */
    private static final double NANOS_PER_BYTE = Double.parseDouble(System.getProperty("ids.price", "12"));

    private static final double NANOS_PER_REMOTE_BYTE = 30;

    /** The time to compress a byte. */
    private static final double HUFFMAN_NANOS = 1;

    private static final double SEARCH_NANOS = 2.5;

    /** @param isAligned whether the ids are widened so that they lie alike in all bytes, which a Huffman code favours */
    record Form(boolean isAligned, Effort effort) {}

    private final PageEncoder encoder;
    private final RleBitPackingEncoder rle = new RleBitPackingEncoder();
    private final PageBody body = new PageBody();
    private final IndexList inOrder = new IndexList();
    private final IntList repetitions = new IntList();

    /** The levels of the first entries. All later ones have a value. */
    private final IntList definitions = new IntList();

    private final IntList ids = new IntList();
    private ColumnDescriptor column;
    private int entries;
    private int idBits;

    IdPage(PageEncoder encoder) {
        this.encoder = encoder;
    }

    void open(ColumnDescriptor next) {
        column = next;
    }

    int entries() {
        return entries;
    }

    boolean hasIds() {
        return ids.size() > 0;
    }

    void add(Levels levels, int[] source, int from, int to, int dictionarySize) {
        if (levels.repetitions() != null) {
            repetitions.addAll(levels.repetitions(), 0, levels.entries());
        }
        if (to - from < levels.entries()) {
            definitions.fillUpTo(entries, column.getMaxDefinitionLevel());
            definitions.addAll(levels.definitions(), 0, levels.entries());
        }
        ids.addAll(source, from, to);
        entries += levels.entries();
        idBits = RleBitPackingEncoder.bitWidth(Math.max(0, dictionarySize - 1));
    }

    /** Tries each form on the latest entries, and returns the one whose bytes and time cost least. */
    Form cheapestForm() {
        double nanosPerByte = encoder.savesBytes() ? NANOS_PER_REMOTE_BYTE : NANOS_PER_BYTE;
        int first = Math.max(0, entries - SAMPLE_ENTRIES);
        int firstId = ids.size() - valuesAmong(definitions(), first, entries);
        Form best = null;
        double least = Double.POSITIVE_INFINITY;
        for (boolean isAligned : aligned(idBits) == idBits ? List.of(false) : List.of(false, true)) {
            encode(first, firstId, true, isAligned);
            for (Effort effort : List.of(Effort.NONE, Effort.KNOWN_MATCHES_AND_HUFFMAN, Effort.SEARCH_AND_HUFFMAN)) {
                double nanos = effort == Effort.NONE ? 0 : effort.knowsMatches() ? HUFFMAN_NANOS : SEARCH_NANOS;
                double cost = nanos * body.size()
                        + nanosPerByte * encoder.compressor().compress(body, effort);
                if (cost < least) {
                    least = cost;
                    best = new Form(isAligned, effort);
                }
            }
        }
        return best;
    }

    /**
     * Makes a page of all the entries, and forgets them.
     *
     * @param hasDictionary false only if there are no ids
     */
    DataPage finish(Form form, boolean hasDictionary, PageMemory memory) {
        encode(0, 0, hasDictionary, form.isAligned());
        Encoding encoding = hasDictionary ? Encoding.RLE_DICTIONARY : Encoding.PLAIN;
        int rows = entries;
        for (int i = 0; i < repetitions.size(); i++) {
            rows -= -repetitions.array()[i] >>> (Integer.SIZE - 1);
        }
        DataPage page = new DataPage(
                encoder.compressor().dataPage(body, 0, 0, entries, encoding, form.effort(), memory),
                encoding,
                rows,
                entries,
                entries - ids.size());
        repetitions.truncate(0);
        definitions.truncate(0);
        ids.truncate(0);
        entries = 0;
        return page;
    }

    /** How many of some entries have a value. */
    int valuesAmong(int[] levels, int from, int to) {
        int values = to - from;
        for (int i = from; levels != null && i < to; i++) {
            values -= (levels[i] - column.getMaxDefinitionLevel()) >>> (Integer.SIZE - 1);
        }
        return values;
    }

    /** Null if all entries have a value. */
    private int[] definitions() {
        if (ids.size() == entries) {
            return null;
        }
        definitions.fillUpTo(entries, column.getMaxDefinitionLevel());
        return definitions.array();
    }

    private void encode(int first, int firstId, boolean hasDictionary, boolean isAligned) {
        body.clear();
        ByteList out = body.literals();
        if (column.getMaxRepetitionLevel() > 0) {
            rle.writeWithLength(repetitions.array(), range(first, entries), column.getMaxRepetitionLevel(), out);
        }
        if (definitions() == null) {
            RleBitPackingEncoder.writeRunWithLength(column.getMaxDefinitionLevel(), entries - first, out);
        } else {
            rle.writeWithLength(definitions(), range(first, entries), column.getMaxDefinitionLevel(), out);
            body.startValues();
        }
        if (hasDictionary) {
            int width = isAligned ? aligned(idBits) : idBits;
            out.write(width);
            if (firstId < ids.size()) {
                rle.write(ids.array(), range(firstId, ids.size()), width, out);
            }
        }
    }

    private IndexList range(int from, int to) {
        inOrder.clear();
        inOrder.addSpan(encoder.identity(to), from, to, 1);
        return inOrder;
    }

    private static int aligned(int bits) {
        return bits > Byte.SIZE ? (bits + Byte.SIZE - 1) & -Byte.SIZE : Integer.highestOneBit(2 * bits - 1);
    }
}
