package io.evenjoin.reference.verify;

import io.evenjoin.reference.duckdb.DuckDb;
import java.io.Serializable;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Joins one hash partition of the two sides' groups; see {@link ReferenceJoin}. It holds only SQL text, so any DuckDB
 * can run it.
 *
 * @param keys the key columns, which both sides' groups name alike
 * @param equals the operator that compares them
 * @param where the rest of the ON clause, or nothing
 * @param bounds {@link TimeWindow#conjuncts} that follow from it, or nothing
 * @param asOf null unless a left row gets only its nearest partner
 * @param sums the three sums of a {@link Fingerprint}
 */
record GroupJoin(String how, List<String> keys, String equals, String where, String bounds, AsOfJoin asOf, String sums)
        implements Serializable {
    static final String MATCHABLE = "\"#matchable\"";

    /**
     * A hash join tests every pair of a key. A key with more pairs than this is joined by itself, so that DuckDB can
     * use an inequality join.
     */
    private static final long MAX_TESTED_PAIRS = 100_000_000;

    /** This join with the bin of {@link RangeBins} as one more key. */
    GroupJoin withBins() {
        return new GroupJoin(
                how,
                Stream.concat(keys.stream(), Stream.of(RangeBins.BIN)).toList(),
                equals,
                where,
                bounds,
                asOf,
                sums);
    }

    /** The SQL of a hash of the key, which is equal for groups that may match. */
    String keyHash() {
        return "hash(hash(" + String.join(", ", keys) + "))";
    }

    Fingerprint fingerprint(DuckDb duckDb, String left, String right) throws SQLException {
        String sameKeys = sameKeys("\"left\"", "\"right\"");
        if (where.isEmpty()) {
            return join(duckDb, left, right, sameKeys);
        }
        String whole = sameKeys + " AND (" + where + "\n)";
        if (keys.contains(RangeBins.BIN)) {
            // Many of a bin's pairs match, so testing all is cheap. Sorting by bin keeps them in the CPU cache.
            return join(duckDb, left + " ORDER BY " + RangeBins.BIN, right + " ORDER BY " + RangeBins.BIN, whole);
        }
        duckDb.execute("CREATE OR REPLACE TABLE left_groups AS " + left);
        duckDb.execute("CREATE OR REPLACE TABLE right_groups AS " + right);
        long heavyKeys = setHeavyKeysAside(duckDb);
        Fingerprint total = join(
                duckDb,
                "FROM left_groups ANTI JOIN heavy ON " + sameKeys("left_groups", "heavy"),
                "FROM right_groups ANTI JOIN heavy ON " + sameKeys("right_groups", "heavy"),
                whole);
        for (long heavy = 1; heavy <= heavyKeys; heavy++) {
            String ofKey = "_heavy WHERE \"#heavy\" = " + heavy;
            total = total.plus(join(duckDb, "FROM left" + ofKey, "FROM right" + ofKey, bounds + "(" + where + "\n)"));
        }
        return total;
    }

    /**
     * Lists the heavy keys in the table heavy, copies their groups to left_heavy and right_heavy, and returns their
     * number.
     */
    private long setHeavyKeysAside(DuckDb duckDb) throws SQLException {
        duckDb.execute("""
                CREATE OR REPLACE TABLE heavy AS SELECT row_number() OVER () AS "#heavy", l.* EXCLUDE (n)
                FROM (SELECT %1$s, count(*) AS n FROM left_groups GROUP BY ALL HAVING n > 100) l
                JOIN (SELECT %1$s, count(*) AS n FROM right_groups GROUP BY ALL HAVING n > 100) r ON %2$s
                WHERE l.n * r.n > %3$d""".formatted(String.join(", ", keys) + ", " + MATCHABLE, sameKeys("l", "r"), MAX_TESTED_PAIRS));
        for (String side : List.of("left", "right")) {
            duckDb.execute("""
                    CREATE OR REPLACE TABLE %1$s_heavy AS SELECT "#heavy", g.*
                    FROM %1$s_groups g JOIN heavy ON %2$s ORDER BY 1""".formatted(side, sameKeys("g", "heavy")));
        }
        return duckDb.queryLong("SELECT count(*) FROM heavy");
    }

    private Fingerprint join(DuckDb duckDb, String left, String right, String on) throws SQLException {
        return Fingerprint.of(duckDb.query(
                asOf != null
                        ? asOf.query(this, left, right, on)
                        : "SELECT %s FROM (%s) \"left\" %s JOIN (%s) \"right\" ON %s"
                                .formatted(sums, left, how, right, on)));
    }

    String sameKeys(String one, String other) {
        return keys.stream()
                        .map(key -> one + "." + key + equals + other + "." + key + " AND ")
                        .collect(Collectors.joining())
                + one + "." + MATCHABLE + " = " + other + "." + MATCHABLE;
    }
}
