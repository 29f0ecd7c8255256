package io.evenjoin.storage.parquet;

import java.util.List;
import org.apache.parquet.format.Encoding;

/** Encodes values as PLAIN, which is how they are buffered. */
final class PlainEncoder extends ExpandingEncoder {

    @Override
    public Encoding encoding() {
        return Encoding.PLAIN;
    }

    @Override
    public void write(List<RepeatedEntries> page, ByteList out) {
        for (RepeatedEntries range : page) {
            int start = out.size();
            out.write(values.array(), values.offset(range.firstValue()), values.bytesOf(range));
            out.repeatFrom(start, range.repeats());
        }
    }
}
