package io.evenjoin.cluster.store;

import java.util.Arrays;
import java.util.List;

/** What one coordinator holds of one {@link Part}. Progress compares from its first number to its last. */
record Listing(List<String> files, long[] progress, long promise) {
    static final Listing EMPTY = new Listing(List.of(), new long[0], 0);

    boolean isAheadOf(Listing other) {
        return Arrays.compare(progress, other.progress) > 0;
    }
}
