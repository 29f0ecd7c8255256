package io.evenjoin.harness.faults.history;

/** Identifies a multiset of whole rows: a dropped, doubled or altered row changes the sum of the rows' hashes. */
public record Fingerprint(long rows, String columns, String hashSum) {
    @Override
    public String toString() {
        return "%d rows (%s) with hash sum %s".formatted(rows, columns, hashSum);
    }
}
