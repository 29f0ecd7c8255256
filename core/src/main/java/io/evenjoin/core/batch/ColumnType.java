package io.evenjoin.core.batch;

/** The physical type of a column: {@link LongColumn} or {@link BytesColumn}. */
public enum ColumnType {
    LONG,
    BYTES
}
