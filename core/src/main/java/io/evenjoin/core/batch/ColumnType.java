package io.evenjoin.core.batch;

/** Which kind of {@link Column} holds a type. */
public enum ColumnType {
    LONG,
    BYTES
}
