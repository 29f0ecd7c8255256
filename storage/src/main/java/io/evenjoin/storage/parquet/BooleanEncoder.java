package io.evenjoin.storage.parquet;

import java.util.List;
import org.apache.parquet.format.Encoding;

/** Encodes booleans as RLE. Parquet has no dictionary encoding for them. */
final class BooleanEncoder implements ValueEncoder {
    private final IntList scratch;
    private int[] bits;

    BooleanEncoder(IntList scratch) {
        this.scratch = scratch;
    }

    @Override
    public Encoding encoding() {
        return Encoding.RLE;
    }

    @Override
    public void load(PlainValues values) {
        bits = scratch.scratch(values.count());
        for (int i = 0; i < values.count(); i++) {
            bits[i] = (int) values.number(i);
        }
    }

    @Override
    public long bytes(RepeatedEntries range) {
        return range.values() / Byte.SIZE;
    }

    @Override
    public boolean hasRuns() {
        return true;
    }

    @Override
    public void write(List<RepeatedEntries> page, ByteList out) {
        int lengthAt = out.extend(Integer.BYTES);
        RleBitPackingEncoder rle = new RleBitPackingEncoder(out, 1);
        for (RepeatedEntries range : page) {
            rle.write(bits, range.firstValue(), range.values(), range.repeats());
        }
        out.writeLengthAt(lengthAt);
    }
}
