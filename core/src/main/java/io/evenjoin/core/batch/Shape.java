package io.evenjoin.core.batch;

/** Which kind of {@link Column} holds a type. */
public enum Shape {
    LONG,
    BYTES
}
