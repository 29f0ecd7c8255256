package io.evenjoin.storage.parquet;

import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.Encoding;

/** Each value as its id in the chunk's dictionary. */
final class DictionaryEncoder implements ValueEncoder {
    private final Dictionary dictionary;
    private final IntSink scratch;
    private int[] ids;
    private int bitWidth;

    DictionaryEncoder(Dictionary dictionary, IntSink scratch) {
        this.dictionary = dictionary;
        this.scratch = scratch;
    }

    @Override
    public Encoding encoding() {
        return Encoding.RLE_DICTIONARY;
    }

    @Override
    public void load(Values values) {
        ids = scratch.scratch(values.count());
        dictionary.lookUp(values, ids);
        bitWidth = Hybrid.bitWidth(dictionary.entries().count() - 1);
    }

    @Override
    public long bytes(Stretch stretch) {
        return (long) stretch.values() * bitWidth / Byte.SIZE;
    }

    @Override
    public boolean hasRuns() {
        return true;
    }

    @Override
    public void write(List<Stretch> page, ByteSink out) {
        out.write(bitWidth);
        Hybrid hybrid = new Hybrid(out, bitWidth);
        for (Stretch stretch : page) {
            hybrid.write(ids, stretch.firstValue(), stretch.values(), stretch.repeats());
        }
    }

    @Override
    public Optional<Dictionary> dictionary() {
        return Optional.of(dictionary);
    }
}
