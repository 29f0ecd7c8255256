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

    /** The time that a byte of a result is worth, on a local disk and elsewhere. A page is then at most a tenth larger than it could be. */
    private static final double NANOS_PER_BYTE = 20;

    private static final double NANOS_PER_REMOTE_BYTE = 30;

    /** The time that zstd takes for a byte of ids. The writer's own Huffman encoder takes over twice that on such bytes. */
    private static final double ZSTD_NANOS = 2;

    /** @param isAligned whether the ids are widened so that they lie alike in all bytes, which a Huffman code favours */
    record Form(boolean isAligned, Effort effort) {}

    private final PageEncoder encoder;
    private final RleBitPackingEncoder rle = new RleBitPackingEncoder();
    private final PageBody body = new PageBody();
    private final IndexList inOrder = new IndexList();
    private final IntList repetitions = new IntList();

    // The levels of the first entries, of a flat column or of any other. All later ones have a value.
    private final BitList present = new BitList();
    private final IntList definitions = new IntList();

    private final IdList ids = new IdList();
    private ColumnDescriptor column;
    private int entries;
    private int idBits;

    IdPage(PageEncoder encoder) {
        this.encoder = encoder;
    }

    void open(ColumnDescriptor next) {
        column = next;
        setDictionarySize(0);
    }

    int entries() {
        return entries;
    }

    boolean hasIds() {
        return ids.size() > 0;
    }

    /** See {@link InputChunks.Entries#addIds}. */
    IdList add(Levels levels) {
        if (levels.repetitions() != null) {
            repetitions.addAll(levels.repetitions(), 0, levels.entries());
        }
        if (levels.definitions() != null) {
            definitions.fillUpTo(entries, column.getMaxDefinitionLevel());
            definitions.addAll(levels.definitions(), 0, levels.entries());
        } else if (levels.present() != null) {
            present.fillUpTo(entries);
            present.addAll(levels.present());
        }
        entries += levels.entries();
        return ids;
    }

    void setDictionarySize(int size) {
        idBits = RleBitPackingEncoder.bitWidth(Math.max(0, size - 1));
    }

    /** Tries each form on the first entries, and returns the one whose bytes and time cost least. */
    Form cheapestForm() {
        double nanosPerByte = encoder.savesBytes() ? NANOS_PER_REMOTE_BYTE : NANOS_PER_BYTE;
        Form best = null;
        double least = Double.POSITIVE_INFINITY;
        for (boolean isAligned : aligned(idBits) == idBits ? List.of(false) : List.of(false, true)) {
            encode(Math.min(entries, SAMPLE_ENTRIES), true, isAligned);
            for (Effort effort : List.of(Effort.NONE, Effort.SEARCH_AND_HUFFMAN)) {
                double nanos = effort == Effort.NONE ? 0 : ZSTD_NANOS * body.size();
                double cost = nanos + nanosPerByte * encoder.compressor().compress(body, effort);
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
        encode(entries, hasDictionary, form.isAligned());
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
        present.clear();
        ids.clear();
        entries = 0;
        return page;
    }

    /** Encodes the first entries. Unless those are all, it gives them only about their ids. */
    private void encode(int count, boolean hasDictionary, boolean isAligned) {
        body.clear();
        ByteList out = body.literals();
        int defined = column.getMaxDefinitionLevel();
        if (column.getMaxRepetitionLevel() > 0) {
            rle.writeWithLength(repetitions.array(), first(count), column.getMaxRepetitionLevel(), out);
        }
        if (ids.size() == entries) {
            RleBitPackingEncoder.writeRunWithLength(defined, count, out);
        } else if (present.size() > 0) {
            present.fillUpTo(entries);
            RleBitPackingEncoder.writeBitsWithLength(present.words(), count, out);
        } else {
            definitions.fillUpTo(entries, defined);
            rle.writeWithLength(definitions.array(), first(count), defined, out);
        }

        if (hasDictionary) {
            int width = isAligned ? aligned(idBits) : idBits;
            out.write(width);
            ids.write((int) ((long) ids.size() * count / entries), width, out);
        }
    }

    private IndexList first(int count) {
        inOrder.clear();
        inOrder.addSpan(encoder.identity(count), 0, count, 1);
        return inOrder;
    }

    private static int aligned(int bits) {
        return bits > Byte.SIZE ? (bits + Byte.SIZE - 1) & -Byte.SIZE : Integer.highestOneBit(2 * bits - 1);
    }
}
