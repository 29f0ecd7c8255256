package io.evenjoin.core.batch;

import java.util.List;

/** Some rows of one side, a column at a time. */
public record Batch(int rows, List<Column> columns) {
    public Column column(int index) {
        return columns.get(index);
    }
}
