package io.evenjoin.harness.faults.schedule;

import io.evenjoin.harness.faults.history.Sink;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A planned statement, in words that Spark and DuckDB share.
 *
 * @param computed whether expressions stand between the join and its sink
 */
public record Sql(Sides sides, String how, Condition condition, Sink sink, boolean computed) {
    /** The rows that the table {@code target} has beforehand, in the days 0 to 2. */
    public static final String OLD_ROWS =
            "SELECT click_id, CAST(-1 AS BIGINT) AS impression_id, cost, click_id % 3 AS day FROM clicks WHERE click_id < 50000";

    /** The rows of the target of {@link #MERGE} beforehand. */
    public static final String UNMERGED = "SELECT *, CAST(-1 AS BIGINT) AS impression_id FROM clicks";

    private static final String MERGE_SOURCE = """
        (SELECT device_id, shown_at, max(impression_id) AS id FROM impressions GROUP BY ALL) s
        ON t.device_id = s.device_id AND clicked_at >= shown_at AND clicked_at < shown_at + INTERVAL 1 SECOND""";

    /**
     * Takes the table's folder. A click meets at most the one source row of its second. An update that is applied twice
     * would show.
     */
    public static final String MERGE = "MERGE INTO delta.`%s` t USING " + MERGE_SOURCE + """

        WHEN MATCHED AND id %% 5 = 0 THEN DELETE
        WHEN MATCHED THEN UPDATE SET impression_id = impression_id + id
        WHEN NOT MATCHED THEN INSERT (click_id, device_id, clicked_at, cost, impression_id) VALUES (-1, s.device_id, shown_at, NULL, id)""";

    private static final String MERGED = """
        SELECT coalesce(click_id, -1) AS click_id, coalesce(t.device_id, s.device_id) AS device_id, coalesce(clicked_at, shown_at) AS clicked_at,
          cost, coalesce(impression_id, 0) + coalesce(id, 0) AS impression_id
        FROM (%s) t FULL JOIN %s WHERE (click_id IS NOT NULL AND id %% 5 = 0) IS NOT TRUE""".formatted(UNMERGED, MERGE_SOURCE);

    public enum Condition {
        NONE("true"),
        WINDOW("l.clicked_at BETWEEN r.shown_at AND r.shown_at + INTERVAL 20 MINUTE"),
        /** No range bounds it. */
        MODULO("(l.click_id + r.impression_id) % 3 = 0"),
        /** Each click's last impression, by {@code row_number}. Only {@link Sql#asOf} gives this. */
        LAST_TOUCH("r.shown_at <= l.clicked_at");

        private final String sql;

        Condition(String sql) {
            this.sql = sql;
        }
    }

    private static final int VERSIONS = 6;

    private static final String JOIN = """
            SELECT l.*, impression_id, r.device_id AS device_id_right, shown_at, bid, slot
            FROM %s l %s JOIN %s r ON l.device_id = r.device_id AND %s""";

    private static final String LAST_TOUCH = """
        SELECT click_id, device_id, clicked_at, cost, impression_id, device_id_right, shown_at, bid, slot FROM (
          SELECT *, row_number() OVER (PARTITION BY click_id ORDER BY shown_at DESC, impression_id) AS nth FROM (%s))
        WHERE nth = 1""";

    /** Clicks whose ids are unique; or, for an inner join, all but one, which takes our write another way. */
    private static final String UNIQUE_CLICKS = "(SELECT * FROM clicks WHERE click_id %% 50 <> 0 OR click_id = %d)";

    /** Columns of one side, of both and of chance, a lookup in a broadcast table, and a filter on both sides. */
    private static final String COMPUTED = """
            SELECT /*+ BROADCAST(places) */ coalesce(click_id, -1) %% 24 AS hour_of_click, click_id - impression_id AS gap,
              random() < 2 AS drawn, place, pairs.*
            FROM (%s) pairs LEFT JOIN (VALUES (0, 'top'), (1, 'side')) AS places(number, place) ON slot = number
            WHERE coalesce(click_id + impression_id, 1) %% 7 <> 0""";

    /** In the days 1 to 4, so that some partitions are new and one is left alone. */
    private static final String NEW_ROWS =
            "SELECT click_id, impression_id, cost, coalesce(slot, 3) + 1 AS day FROM joined WHERE %s";

    private static final String UPDATED_ROWS = """
            SELECT click_id, t.impression_id + coalesce(slot, 3) + 1 AS impression_id, cost, day
            FROM target t LEFT JOIN impressions r ON click_id = r.impression_id WHERE %s""";

    private static final String SLOW_SUM = """
            SELECT concat_ws(' ', count(*), sum(ascii(md5(repeat(
              concat_ws(' ', click_id, impression_id, CAST(round(%s * 100) AS BIGINT)), 40)))))
            FROM joined""";

    /** Few rows, in as many days as the version's number. The last column is the one that a partitioned write uses. */
    private static final String VERSION = """
            SELECT click_id, impression_id, day
            FROM (SELECT *, click_id %% %d AS day FROM clicks WHERE click_id < 20000) l
            JOIN (SELECT * FROM impressions WHERE impression_id < 20000) r ON l.device_id = r.device_id""";

    /** Counts and sums over {@code joined}. Groups that read one side take another path than those that read both. */
    public static String report(String how) {
        return """
                SELECT concat_ws(' ', minute, band, pairs, costs, bids, newest) FROM (
                  SELECT minute(clicked_at) %% 3 AS minute, %s AS band, count(*) AS pairs, sum(cost) AS costs,
                    count(bid) AS bids, max(click_id) AS newest
                  FROM joined GROUP BY ALL)""".formatted(how.equals("full") ? "click_id % 2" : "slot");
    }

    public List<String> queries() {
        String plain = condition == Condition.LAST_TOUCH
                ? lastTouch()
                : JOIN.formatted(sides.left, how, sides.right, condition.sql);
        String join = computed ? COMPUTED.formatted(plain) : plain;
        String always = computed ? "random() < 2" : "true";
        return switch (sink) {
            case WRITE, INSERT_OVERWRITE, NEW_PARTITION, DELTA_TABLE, ICEBERG_TABLE, ICEBERG_APPEND, S3_APPEND ->
                List.of(join);
            case APPEND, REPLACE_TABLE, REPLACE_PARTITIONS -> List.of(over(join, NEW_ROWS.formatted(always)));
            case DELTA_MERGE -> List.of(MERGED);
            case UPDATE -> List.of(UPDATED_ROWS.formatted(always));
            case SPARKS_APPEND -> List.of(OLD_ROWS + " AND click_id < 100");
            case AGGREGATE -> List.of(over(join, report(how)));
            case SLOW_EXPRESSION -> List.of(over(join, SLOW_SUM.formatted(sides.number)));
            case OVERWRITES, PARTITIONED_OVERWRITES, INSERT_OVERWRITES ->
                IntStream.rangeClosed(2, VERSIONS + 1)
                        .mapToObj(days -> VERSION.formatted(days))
                        .toList();
        };
    }

    /** The rows of {@code target} after the statement, in DuckDB's words. */
    public String target() {
        String kept = switch (sink) {
            case REPLACE_TABLE -> "false";
            case APPEND, SPARKS_APPEND -> "true";
            default -> "day NOT IN (SELECT day FROM written)";
        };
        return "WITH written AS (%s) FROM written UNION ALL FROM target WHERE %s"
                .formatted(queries().get(0), kept);
    }

    /**
     * The same sink under an as-of join, unless it takes a statement of its own. Our write needs sides that are files.
     */
    Sql asOf() {
        return sink.overwrites() || sink == Sink.UPDATE || sink == Sink.DELTA_MERGE
                ? this
                : new Sql(
                        sink.ourWrite() || sides != Sides.DISTINCT ? Sides.TABLES : sides,
                        how.equals("full") ? "left" : "inner",
                        Condition.LAST_TOUCH,
                        sink,
                        computed);
    }

    private String lastTouch() {
        String left = sides == Sides.TABLES ? UNIQUE_CLICKS.formatted(how.equals("inner") ? 100_000 : -1) : sides.left;
        return LAST_TOUCH.formatted(JOIN.formatted(left, how, sides.right, condition.sql));
    }

    Sql into(Sink other) {
        return new Sql(sides, how, condition, other, computed);
    }

    /**
     * Whether the rows that reach the join may rightly differ in a rerun. docs/spark.md says that the other
     * deduplications repeat, and the report does not read the column in which they could differ.
     */
    public boolean mayDiffer() {
        return sides == Sides.LAG && sink != Sink.AGGREGATE;
    }

    @Override
    public String toString() {
        return "%s of a %s join of %s, condition %s%s"
                .formatted(sink, how, sides, condition, computed ? ", computed" : "");
    }

    private static String over(String join, String query) {
        return "WITH joined AS (" + join + ") " + query;
    }
}
