package io.evenjoin.core.batch;

import java.util.List;

/** Some rows of one side, a column at a time. */
public record Batch(int rows, List<Column> columns) {
    public Column column(int index) {
        return columns.get(index);
    }

    /** The memory that rows {@code [from, to)} take. */
    public long sizeBytes(int from, int to) {
        long bytes = 0;
        for (Column column : columns) {
            bytes += column instanceof BytesColumn values
                    ? (long) (to - from) * Integer.BYTES + values.offsets()[to] - values.offsets()[from]
                    : (long) (to - from) * Long.BYTES;
        }
        return bytes;
    }
}
