package io.evenjoin.storage.parquet;

import java.util.List;
import org.apache.parquet.format.Encoding;

/** Booleans have no dictionary in Parquet, but they have runs. */
final class BooleanEncoder implements ValueEncoder {
    private final IntSink scratch;
    private int[] bits;

    BooleanEncoder(IntSink scratch) {
        this.scratch = scratch;
    }

    @Override
    public Encoding encoding() {
        return Encoding.RLE;
    }

    @Override
    public void load(Values values) {
        bits = scratch.scratch(values.count());
        for (int i = 0; i < values.count(); i++) {
            bits[i] = (int) values.number(i);
        }
    }

    @Override
    public long bytes(Stretch stretch) {
        return stretch.values() / Byte.SIZE;
    }

    @Override
    public boolean hasRuns() {
        return true;
    }

    @Override
    public void write(List<Stretch> page, ByteSink out) {
        int lengthAt = out.extend(Integer.BYTES);
        Hybrid hybrid = new Hybrid(out, 1);
        for (Stretch stretch : page) {
            hybrid.write(bits, stretch.firstValue(), stretch.values(), stretch.repeats());
        }
        out.writeLengthAt(lengthAt);
    }
}
