package io.evenjoin.core.report;

/** The algorithm by which a key is joined. */
public enum KeyPath {
    /** The tree join: both sides are divided into chunks, and each tile goes to one task. */
    HOT_IN_BOTH,
    /** Broadcast or partial replication: one side is divided into chunks, and its few partners are sent to each. */
    HOT_IN_ONE,
    /** The hash shuffle. */
    COLD
}
