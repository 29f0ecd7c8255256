package io.evenjoin.spark.differential;

import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.property.Dice;

/**
 * Makes up tables and joins on the types that do not fit a long: text, binary, wide decimals and times in nanoseconds. Many
 * values differ only in their last digits, so that their ranks tie.
 */
final class RandomRanks {
    private static final boolean HAS_NANOS = SparkLine.isAtLeast("4.3");

    private final Dice dice;

    RandomRanks(Dice dice) {
        this.dice = dice;
    }

    /** In a hostile table, a few rows hold the extremes of each type. */
    String table(boolean hostile) {
        String times = """
                , CAST(concat(%s, '-11-05 01:00:0', step div 8, '.00000', step %% 2, '00', step %% 8) AS TIMESTAMP_NTZ(9)) AS ns,
                  CAST(concat(%s, '-11-05 0', 6 + step div 6, ':30:00.00000000', step %% 3, 'Z') AS TIMESTAMP_LTZ(9)) AS nz""".formatted(year(), year());
        return """
                SELECT id, k, nullif(%s, 0) AS g, step %% 2 = 0 AS flag, step AS t,
                  concat(IF(bad, %s, 'https://example.org/'), step div 5, repeat('-', 50), step) AS s,
                  concat('https://example.org/', (step + 3) div 5, repeat('-', 50), step + 3) AS e,
                  CAST(concat(repeat('é', step %% 3), repeat('z', 50), step) AS BINARY) AS y,
                  CAST(IF(bad, %s, step * 0.25) AS DECIMAL(18, 2)) AS m,
                  CAST(IF(bad, %s, 9223372036854775800BD + step) AS DECIMAL(20, 0)) AS u,
                  CAST(step * 1000000 + step %% 3 * 0.000000000000000001 AS DECIMAL(38, 18)) AS w,
                  CAST(IF(bad, %s, 42540766411282592856903984951653826560BD + step) AS DECIMAL(38, 0)) AS ip%s
                FROM (SELECT id, IF(%s < 6, 1, nullif(%s, 0)) AS k, nullif(%s, 3) AS step, %s AS bad FROM range(0, %d, 1, %d))""".formatted(
                        below(4),
                        oneOf("'', 'é', 'https://example.org', 'https://example.org/~'"),
                        oneOf("9999999999999999.99, -9999999999999999.99"),
                        oneOf("0BD, 18446744073709551615BD, -99999999999999999999BD"),
                        oneOf("0BD, %1$sBD, -%1$sBD".formatted("9".repeat(38))),
                        HAS_NANOS ? times : "",
                        below(10),
                        below(6),
                        below(dice.pick(6, 24)),
                        hostile ? below(12) + " = 0" : "false",
                        dice.pick(1, 12, 50, 50, 90),
                        dice.pick(1, 2, 3));
    }

    String query() {
        String tables = dice.pick(
                "t0 l %s JOIN t1 r",
                "t0 l %s JOIN t1 r",
                "t0 l %s JOIN (SELECT DISTINCT * FROM t1) r",
                "(SELECT DISTINCT * FROM t0) l %s JOIN (SELECT DISTINCT * FROM t1) r");
        String from = " FROM " + tables + " ON l.k = r.k AND ";
        String outer = from.formatted(dice.pick("", "LEFT", "RIGHT", "FULL"));
        String column = column();
        return switch (dice.pick(0, 0, 0, 1, 2, 3, 3)) {
            case 0 -> "SELECT l.id AS a, r.id AS b, l.%1$s AS c, r.%1$s AS d".formatted(column) + outer + condition();
            case 1 -> "SELECT l.id" + from.formatted(dice.pick("SEMI", "ANTI")) + condition();
            case 2 -> "SELECT l.g, count(*) AS n, sum(r.id) AS b" + outer + window() + " GROUP BY 1";
            default -> asOf(from.formatted(dice.pick("", "LEFT")), column);
        };
    }

    private String asOf(String from, String column) {
        boolean backward = dice.oneIn(2);
        String value = column.equals("s") ? dice.pick("@.s", "upper(@.s)") : "@." + column;
        String right = value.replace("@", "r");
        return """
                SELECT a, b FROM (SELECT l.id AS a, r.id AS b, row_number() OVER (PARTITION BY l.id ORDER BY %s%s, r.id) AS n%s%s %s%s %s%s)
                WHERE n = 1""".formatted(
                        right,
                        backward ? " DESC" : "",
                        from,
                        right,
                        backward ? "<" : ">",
                        dice.pick("", "="),
                        value.replace("@", "l"),
                        dice.pick("", "", " AND l.g <> r.g", " AND " + window()));
    }

    private String condition() {
        return dice.pick(window(), window(), window() + " AND " + window(), "(" + window() + " OR " + window() + ")");
    }

    private String window() {
        String ofTimes = dice.pick(
                "@.ns|#.ns|#.ns + INTERVAL 1 SECOND",
                "@.nz|#.nz - INTERVAL 1 HOUR|#.nz + INTERVAL 1 DAY",
                "@.ns - #.ns|INTERVAL '0' SECOND|INTERVAL '0.000001' SECOND",
                "@.nz - #.nz|INTERVAL '0' HOUR|INTERVAL '1' HOUR",
                "CAST(@.ns AS TIMESTAMP_NTZ)|#.ns|#.ns + INTERVAL 1 SECOND");
        String[] parts = (HAS_NANOS && dice.oneIn(3)
                        ? ofTimes
                        : dice.pick(
                                "@.s|#.s|#.e",
                                "@.s|#.s|concat(#.s, '~')",
                                "@.y|#.y|#.y",
                                "@.flag|#.flag|#.flag",
                                "@.m|#.m|#.m + 1",
                                "@.m - #.m|-0.5|1",
                                "@.m - #.w|0|2",
                                "@.t|#.t - 0.5|#.t + 2.5",
                                "@.u|#.u|#.u + 5",
                                "@.u - #.u|-1|3",
                                "@.w|#.w - 1000000|#.w",
                                "@.w - #.w|0|1000000",
                                "abs(@.w - #.w) / 2|0|0.000000000000000001",
                                "@.ip|#.ip|#.ip",
                                "@.ip - #.ip|-2|2"))
                .split("\\|", -1);
        String comparison = dice.pick(" < ", " <= ", " > ", " >= ");
        String template = dice.pick(
                "%1$s BETWEEN %2$s AND %3$s",
                "%1$s > %2$s AND %1$s < %3$s", "%1$s" + comparison + "%2$s", "%3$s" + comparison + "%1$s");
        boolean leftFirst = dice.oneIn(2);
        return template.formatted((Object[]) parts)
                .replace("@", leftFirst ? "l" : "r")
                .replace("#", leftFirst ? "r" : "l");
    }

    private String column() {
        return HAS_NANOS && dice.oneIn(3) ? dice.pick("ns", "nz") : dice.pick("s", "s", "y", "u", "w", "ip");
    }

    /** Ranks are exact only up to 2111. */
    private String year() {
        return "IF(bad, " + oneOf("'1700', '1969', '2200'") + ", '" + dice.pick("2023", "2023", "2200") + "')";
    }

    private String oneOf(String values) {
        return "array(%1$s)[pmod(hash(id, %2$d), size(array(%1$s)))]".formatted(values, salt());
    }

    private String below(int limit) {
        return "pmod(hash(id, %d), %d)".formatted(salt(), limit);
    }

    private int salt() {
        return Math.floorMod(dice.number(), 1000);
    }
}
