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
            "cost");

    final String left;
    final String right;

    /** A numeric column of the left side, which shows in the answer of a slow expression. */
    final String number;

    Sides(String left, String right, String number) {
        this.left = left;
        this.right = right;
        this.number = number;
    }
}
