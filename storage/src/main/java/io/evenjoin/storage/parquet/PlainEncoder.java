package io.evenjoin.storage.parquet;

import java.util.List;
import org.apache.parquet.format.Encoding;

/** The values as they are staged. The compressor finds what repeats nearby. */
final class PlainEncoder implements ValueEncoder {
    private Values values;

    @Override
    public Encoding encoding() {
        return Encoding.PLAIN;
    }

    @Override
    public void load(Values staged) {
        values = staged;
    }

    @Override
    public long bytes(Stretch stretch) {
        return values.bytesOf(stretch);
    }

    @Override
    public boolean hasRuns() {
        return false;
    }

    @Override
    public void write(List<Stretch> page, ByteSink out) {
        for (Stretch stretch : page) {
            int start = out.size();
            out.write(values.array(), values.offset(stretch.firstValue()), values.bytesOf(stretch));
            out.repeatFrom(start, stretch.repeats());
        }
    }
}
