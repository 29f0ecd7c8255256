package io.evenjoin.storage.parquet;

import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.Encoding;

/** Encodes each value as its id in the column chunk's dictionary (RLE_DICTIONARY). */
final class DictionaryEncoder implements ValueEncoder {
    private final ColumnDictionary dictionary;
    private final IntList scratch;
    private int[] ids;
    private int bitWidth;

    DictionaryEncoder(ColumnDictionary dictionary, IntList scratch) {
        this.dictionary = dictionary;
        this.scratch = scratch;
    }

    @Override
    public Encoding encoding() {
        return Encoding.RLE_DICTIONARY;
    }

    @Override
    public void load(PlainValues values) {
        ids = scratch.scratch(values.count());
        dictionary.lookUp(values, ids);
        bitWidth = RleBitPackingEncoder.bitWidth(dictionary.entries().count() - 1);
    }

    @Override
    public long bytes(RepeatedEntries range) {
        return (long) range.values() * bitWidth / Byte.SIZE;
    }

    @Override
    public boolean hasRuns() {
        return true;
    }

    @Override
    public void write(List<RepeatedEntries> page, ByteList out) {
        out.write(bitWidth);
        RleBitPackingEncoder rle = new RleBitPackingEncoder(out, bitWidth);
        for (RepeatedEntries range : page) {
            rle.write(ids, range.firstValue(), range.values(), range.repeats());
        }
    }

    @Override
    public Optional<ColumnDictionary> dictionary() {
        return Optional.of(dictionary);
    }
}
