package io.evenjoin.core.report;

/** How a key's rows meet. */
public enum KeyPath {
    /** The tree join: both sides are cut into chunks, and each tile goes to one task. */
    HOT_IN_BOTH,
    /** One side is cut, and its few partners travel to every chunk. */
    HOT_IN_ONE,
    /** The hash shuffle. */
    COLD
}
