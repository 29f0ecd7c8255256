package io.evenjoin.core.filter;

import io.evenjoin.core.batch.Words;
import io.evenjoin.core.spec.Tuning;

/**
 * The entries that a task has seen lately, which it need not list again. So a hot key is listed a few times by each
 * task, and overloads nobody. What is recent depends only on the sequence of entries, so a second pass can follow it.
 */
final class RecentEntries {
    private static final int SLOTS_PER_BATCH_ROW = 4;

    private final long[] entries;
    private long checksum;

    RecentEntries(Tuning tuning) {
        entries = new long[Integer.highestOneBit(SLOTS_PER_BATCH_ROW * tuning.batchRows())];
        // Zero belongs in this slot, and so marks only the others as empty.
        entries[0] = 1;
    }

    int slots() {
        return entries.length;
    }

    int slotOf(long entry) {
        return (int) entry & (entries.length - 1);
    }

    /** Returns whether the entry is new. */
    boolean add(long entry) {
        int slot = slotOf(entry);
        if (entries[slot] == entry) {
            return false;
        }
        entries[slot] = entry;
        checksum = (Long.rotateLeft(checksum, 29) + entry + 1) * Words.GOLDEN_RATIO;
        return true;
    }

    /** A checksum of the entries that were new, and of their order. */
    long checksum() {
        return checksum;
    }
}
