package io.evenjoin.storage.parquet;

import java.util.List;
import org.apache.parquet.format.Encoding;

/** The values as they are staged. */
final class PlainEncoder extends ExpandingEncoder {

    @Override
    public Encoding encoding() {
        return Encoding.PLAIN;
    }

    @Override
    public void write(List<RepeatedEntries> page, ByteList out) {
        for (RepeatedEntries stretch : page) {
            int start = out.size();
            out.write(values.array(), values.offset(stretch.firstValue()), values.bytesOf(stretch));
            out.repeatFrom(start, stretch.repeats());
        }
    }
}
