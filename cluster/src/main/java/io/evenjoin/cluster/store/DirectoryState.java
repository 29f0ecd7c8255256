package io.evenjoin.cluster.store;

import java.util.Arrays;
import java.util.List;

/**
 * The state of one coordinator's replica of a {@link StoreDirectory}.
 *
 * @param progress how recent the replica is; compared lexicographically
 * @param promise the epoch below which this voter has promised to accept no leader
 */
record DirectoryState(List<String> files, long[] progress, long promise) {
    static final DirectoryState EMPTY = new DirectoryState(List.of(), new long[0], 0);

    boolean isAheadOf(DirectoryState other) {
        return Arrays.compare(progress, other.progress) > 0;
    }
}
