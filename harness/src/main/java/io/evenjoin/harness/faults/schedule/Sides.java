package io.evenjoin.harness.faults.schedule;

/**
 * What a statement joins, in words that Spark and DuckDB share. All but the first come out of a shuffle, so a task that
 * runs again gets its rows in another order. All keep the tables' hot keys.
 */
public enum Sides {
    TABLES("clicks", "impressions", "cost"),
    DISTINCT("(SELECT DISTINCT * FROM clicks)", "(SELECT DISTINCT * FROM impressions)", "cost"),
    GROUPED("""
            (SELECT click_id, max(device_id) AS device_id, max(clicked_at) AS clicked_at, max(cost) AS cost
            FROM clicks GROUP BY click_id)""", "impressions", "cost"),
    /** The last digits of {@code total} depend on the order of the rows. */
    SUMMED("""
            (SELECT max(click_id) AS click_id, device_id, max(clicked_at) AS clicked_at, max(cost) AS cost,
              sum(CAST(cost AS DOUBLE)) AS total
            FROM clicks GROUP BY device_id, click_id % 1999)""", "impressions", "total"),
    RANKED("""
            (SELECT *, CAST(row_number() OVER (PARTITION BY device_id ORDER BY click_id) AS BIGINT) AS nth
            FROM clicks)""", "impressions", "nth"),
    REPARTITIONED(
            "(SELECT /*+ REPARTITION(7) */ * FROM clicks)",
            "(SELECT /*+ REPARTITION(5, slot) */ * FROM impressions)",
            "cost"),
    /** Which click gets which {@code row_id} depends on the order of the rows. Only our write keeps them unique. */
    NUMBERED(
            "(SELECT *, monotonically_increasing_id() AS row_id FROM (SELECT DISTINCT * FROM clicks))",
            "impressions",
            "cost"),
    ROW_NUMBER("""
            SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY click_id ORDER BY clicked_at) AS nth FROM %s)
            WHERE nth = 1"""),
    /** What {@code dropDuplicates("click_id")} stands for. */
    DROP_DUPLICATES("""
            SELECT click_id, first(device_id) AS device_id, first(clicked_at) AS clicked_at, first(cost) AS cost, first(feed) AS feed
            FROM %s GROUP BY click_id"""),
    MAX_BY("""
            SELECT click_id, max_by(device_id, clicked_at) AS device_id, max(clicked_at) AS clicked_at,
                max_by(cost, clicked_at) AS cost, max_by(feed, clicked_at) AS feed
            FROM %s GROUP BY click_id"""),
    LAG("""
            SELECT * FROM (SELECT *, lag(clicked_at) OVER (PARTITION BY click_id ORDER BY clicked_at) AS earlier FROM %s)
            WHERE earlier IS NULL""");

    /**
     * A tenth of the clicks come through a second feed too. The two rows tie in every order, and differ only in
     * {@code feed}.
     */
    private static final String FEEDS =
            "(SELECT *, 0 AS feed FROM clicks UNION ALL SELECT *, 1 AS feed FROM clicks WHERE click_id % 10 = 0)";

    final String left;
    final String right;

    /** A numeric column of the left side, which shows in the answer of a slow expression. */
    final String number;

    /**
     * A deduplication of the two feeds. Its number reads {@code feed}, so that Spark cannot prune it, and is the same
     * for both.
     */
    Sides(String deduplication) {
        this.left = "(SELECT click_id, device_id, clicked_at, cost, feed FROM (%s))"
                .formatted(deduplication.formatted(FEEDS));
        this.right = "impressions";
        this.number = "(cost + feed % 1)";
    }

    Sides(String left, String right, String number) {
        this.left = left;
        this.right = right;
        this.number = number;
    }
}
