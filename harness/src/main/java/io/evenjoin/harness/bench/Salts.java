package io.evenjoin.harness.bench;

/**
 * Salting by hand, as an expert with the keys' counts at hand would do it. The larger side's rows of a heavy key each
 * take one of several salts, and the smaller side's rows are copied to every salt. Finding the keys is not timed.
 *
 * <pre>
 *   left   k k k k k k  ->  (k,0) (k,0) (k,1) (k,1) (k,2) (k,2)
 *   right  k            ->  (k,0) (k,1) (k,2)
 * </pre>
 */
final class Salts {
    private static final int SHARES_PER_CORE = 32;
    /** With this many rows expected, no salt stays empty, which would pad the other side's copies wrongly. */
    private static final int MIN_ROWS_PER_SALT = 50;

    private Salts() {}

    /** DuckDB's query for the table of heavy keys and their numbers of salts. */
    static String heavyKeys(Job job, int cores) {
        // Under an extra condition, a copy that matches nothing would be padded although another copy matched.
        boolean mayCopyLeft = job.where().isEmpty() || !job.how().padsLeftRows();
        boolean mayCopyRight = job.where().isEmpty() || !job.how().padsRightRows();
        return """
                WITH counts AS (SELECT %1$s, coalesce(left_rows, 0) AS l, coalesce(right_rows, 0) AS r FROM (%2$s)),
                salts AS (
                  SELECT *, least(ceil((l + r + l * r) * %3$d / sum(l + r + l * r) OVER ()), greatest(l, r) // %4$d)::INT AS n
                  FROM counts)
                SELECT %1$s, if(l >= r, n, 1) AS left_salts, if(l >= r, 1, n) AS right_salts
                FROM salts WHERE n > 1 AND if(l >= r, %5$b, %6$b)
                """.formatted(
                job.keyList(), job.keyCounts(), cores * SHARES_PER_CORE, MIN_ROWS_PER_SALT, mayCopyRight, mayCopyLeft);
    }

    /** Spark's query for the salted join. */
    static String query(Job job, String left, String right, String heavyKeys) {
        return job.query(
                        salted(job, left, heavyKeys, "left_salts", "right_salts"),
                        salted(job, right, heavyKeys, "right_salts", "left_salts"))
                + " AND l.salt = r.salt";
    }

    private static String salted(Job job, String table, String heavyKeys, String ownSalts, String otherSalts) {
        return """
                (SELECT /*+ BROADCAST(h) */ t.*, explode(CASE
                   WHEN h.%1$s > 1 THEN array(pmod(hash(t.*), h.%1$s))
                   WHEN h.%2$s > 1 THEN sequence(0, h.%2$s - 1)
                   ELSE array(0) END) AS salt
                 FROM %3$s t LEFT JOIN %4$s h ON %5$s)
                """.formatted(ownSalts, otherSalts, table, heavyKeys, job.keysEqual("t", "h"));
    }
}
