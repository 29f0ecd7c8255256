package io.evenjoin.harness.faults.schedule;

import io.evenjoin.harness.faults.history.Sink;
import java.util.List;
import java.util.stream.IntStream;

/** A planned statement, in words that Spark and DuckDB share. */
public record Sql(Sides sides, String how, Condition condition, Sink sink) {
    public enum Condition {
        NONE("true"),
        WINDOW("l.clicked_at BETWEEN r.shown_at AND r.shown_at + INTERVAL 20 MINUTE"),
        /** No range bounds it. */
        MODULO("(l.click_id + r.impression_id) % 3 = 0");

        private final String sql;

        Condition(String sql) {
            this.sql = sql;
        }
    }

    private static final int VERSIONS = 6;

    private static final String JOIN = """
            SELECT l.*, impression_id, r.device_id AS device_id_right, shown_at, bid, slot
            FROM %s l %s JOIN %s r ON l.device_id = r.device_id AND %s""";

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
        String join = JOIN.formatted(sides.left, how, sides.right, condition.sql);
        return switch (sink) {
            case WRITE, INSERT_OVERWRITE, NEW_PARTITION, DELTA_TABLE -> List.of(join);
            case AGGREGATE -> List.of(over(join, report(how)));
            case SLOW_EXPRESSION -> List.of(over(join, SLOW_SUM.formatted(sides.number)));
            case OVERWRITES, PARTITIONED_OVERWRITES, INSERT_OVERWRITES ->
                IntStream.rangeClosed(2, VERSIONS + 1)
                        .mapToObj(days -> VERSION.formatted(days))
                        .toList();
        };
    }

    /**
     * Whether the rows that reach the join may rightly differ in a rerun. docs/spark.md says that the other deduplications repeat, and
     * the report does not read the column in which they could differ.
     */
    public boolean mayDiffer() {
        return sides == Sides.LAG && sink != Sink.AGGREGATE;
    }

    @Override
    public String toString() {
        return "%s of a %s join of %s, condition %s".formatted(sink, how, sides, condition);
    }

    private static String over(String join, String query) {
        return "WITH joined AS (" + join + ") " + query;
    }
}
