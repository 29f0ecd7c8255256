package io.evenjoin.harness.faults.history;

import java.util.List;

/** Identifies a multiset of whole rows: a dropped, doubled or altered row changes the sum of the rows' hashes. */
public record Fingerprint(long rows, String columns, String hashSum) {
    /** For a report, whose few rows can be kept whole. */
    public static Fingerprint ofReport(List<String> rows) {
        return new Fingerprint(
                rows.size(), "report", rows.stream().sorted().toList().toString());
    }

    @Override
    public String toString() {
        return "%d rows (%s) with hash sum %s".formatted(rows, columns, hashSum);
    }
}
