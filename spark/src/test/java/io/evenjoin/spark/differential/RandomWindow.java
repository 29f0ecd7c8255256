package io.evenjoin.spark.differential;

import io.evenjoin.spark.property.Dice;

/**
 * Makes up tables of events, and windows between two of them named {@code l} and {@code r}, in every spelling. The events lie around
 * the hour that Los Angeles has twice. In a template, {@code @} is one table and {@code #} the other.
 */
final class RandomWindow {
    private static final long CLOCKS_GO_BACK = 1_699_174_800;

    private final Dice dice;

    RandomWindow(Dice dice) {
        this.dice = dice;
    }

    /** In a hostile table, a few rows hold the extremes of each type. */
    String table(boolean hostile) {
        String step = "nullif(" + below(dice.pick(6, 24)) + ", 3)";
        return """
                SELECT id, k, nullif(%s, 0) AS g, IF(%s = 0, 0, id) AS twin, nullif(%s, 0) AS life,
                  IF(bad, %s, step - 4) AS t, int(IF(bad, %s, step - 4)) AS n, IF(bad, %s, step * 0.1D) AS d, CAST(step * 0.25 AS DECIMAL(9, 2)) AS m,
                  timestamp_seconds(%d + (step - 10) * 600) + %s AS ts, make_timestamp_ntz(2024, 1, 1, 0, 0, 0) + step * INTERVAL 1 SECOND AS nt,
                  date_from_unix_date(int(19000 + step)) AS dt, %s AS s, CAST(%s AS DECIMAL(30, 2)) AS w, %s AS f
                FROM (SELECT id, IF(%s < 6, 1, nullif(%s, 0)) AS k, %s AS step, %s AS bad FROM range(0, %d, 1, %d))""".formatted(
                        below(4),
                        below(12),
                        below(5),
                        oneOf("9223372036854775807, 9223372036854775805, -9223372036854775808, -9223372036854775806"),
                        oneOf("2147483647, 2147483645, -2147483648, -2147483646"),
                        oneOf("double('NaN'), double('Inf'), double('-Inf'), 1e308, -1e308, -0D"),
                        CLOCKS_GO_BACK,
                        oneOf("INTERVAL '0' SECOND, INTERVAL '0' SECOND, INTERVAL '0.5' SECOND"),
                        oneOf("'', 'a', 'B', 'é', NULL"),
                        oneOf("0, -1, 300, 1e25BD, -1e25BD, NULL"),
                        oneOf("1F, -1F, -2F, float('NaN'), NULL"),
                        below(10),
                        below(6),
                        step,
                        hostile ? below(12) + " = 0" : "false",
                        dice.pick(1, 12, 50, 50, 90),
                        dice.pick(1, 2, 3));
    }

    String condition() {
        return switch (dice.pick(0, 1, 2, 3, 4, 5, 6, 7)) {
            case 0 -> window() + " AND " + window();
            case 1 -> "(" + window() + " OR " + window() + ")";
            case 2 -> "(" + window() + " OR " + oneSided() + ")";
            case 3 -> "(" + oneSided() + " AND " + window() + " OR " + oneSided() + " OR " + window() + ")";
            default -> window();
        };
    }

    /** An OR of equalities, windows and tests of one side, or a box, with or without a band around it. */
    String branches() {
        String either = "(%s OR %s%s)".formatted(branch(), branch(), dice.pick("", " OR " + branch()));
        String box = sided("@.t BETWEEN #.t - 9 AND #.t + 9 AND @.g BETWEEN #.g AND #.life");
        return dice.pick(either, either, either + " AND " + plain(), box, box + " AND " + window());
    }

    private String branch() {
        String equality = sided(dice.pick(
                "@.s = #.s AND @.t = #.t",
                "@.s <=> #.s AND @.g = #.life",
                "@.d = #.d",
                "@.f = #.f AND @.w = #.w",
                "@.ts = #.ts",
                "@.t + 1 = #.n",
                "@.id IN (#.twin, #.life)"));
        return dice.pick(
                equality, equality, equality + " AND " + oneSided(), window(), oneSided() + " AND " + oneSided());
    }

    String window() {
        String[] parts = dice.pick(
                        "@.t - #.t|%d",
                        "@.n - #.n|%d",
                        "@.t - #.n|%d",
                        "bigint(@.n) - #.n|%d",
                        "@.d - #.d|%d * 0.1D",
                        "@.m - #.m|%d * 0.25",
                        "@.m - #.n|%d",
                        "(@.t - #.t) / 2|%d",
                        "(@.n - #.n) div -2|%d",
                        "(@.t - #.t) / 0.5|%d",
                        "floor((@.t - #.t) / 3)|%d",
                        "-(@.n - #.n)|%d",
                        "@.t - #.t|#.life",
                        "@.n - #.n|@.life",
                        "@.n - #.n|-@.life",
                        "@.ts - #.ts|INTERVAL 10 MINUTES * %d",
                        "@.ts - #.ts|INTERVAL 10 MINUTES * #.life",
                        "@.nt - #.nt|INTERVAL 1 SECOND * %d",
                        "bigint(@.ts - #.ts)|%d * 600",
                        "@.dt - #.dt|INTERVAL 1 DAY * %d",
                        "datediff(@.dt, #.dt)|%d",
                        "datediff(@.ts, #.ts)|%d",
                        "datediff(@.dt, #.dt)|#.life",
                        "unix_timestamp(@.ts) - unix_timestamp(#.ts)|%d * 600",
                        "(unix_timestamp(@.ts) - unix_timestamp(#.ts)) / 60|%d * 10",
                        "bigint(@.ts) - bigint(#.ts)|%d * 600",
                        "double(@.ts) - double(#.ts)|%d * 600",
                        "unix_millis(@.ts) - unix_millis(#.ts)|%d * 600000",
                        "timestampdiff(MINUTE, @.ts, #.ts)|%d * 10",
                        "timestampdiff(HOUR, @.ts, #.ts)|%d",
                        "timestampdiff(SECOND, @.nt, #.nt)|%d",
                        "@.t|#.n + %d",
                        "@.ts|#.ts + INTERVAL 10 MINUTES * %d",
                        "@.d|#.d")
                .split("\\|", -1);
        String value = parts[0];
        String low = parts[1].replace("%d", "(" + dice.pick(-3, -1, 0, 0, 1) + ")");
        String high = parts[1].replace("%d", String.valueOf(dice.pick(0, 1, 2, 5)));
        return sided(dice.pick(
                value + " BETWEEN " + low + " AND " + high,
                value + " > " + low + " AND " + high + " > " + value,
                value + comparison() + dice.pick(low, high),
                dice.pick(low, high) + comparison() + value,
                value + " = " + dice.pick(low, high),
                value + " NOT BETWEEN " + low + " AND " + high,
                value.equals("@.ts")
                        ? value + " < " + high
                        : "abs(" + value + ")" + dice.pick(" < ", " <= ", " <= ", " > ") + high));
    }

    /** An inequality or a window that a band can decide alone. */
    String plain() {
        return sided(dice.pick(
                "@.t" + comparison() + "#.t",
                "@.d" + comparison() + "#.d",
                "@.ts" + comparison() + "#.ts AND @.g > 1",
                "@.m - #.m BETWEEN -1 AND 3",
                "@.m BETWEEN #.m AND #.m + #.life"));
    }

    private String comparison() {
        return dice.pick(" < ", " <= ", " > ", " >= ");
    }

    private String oneSided() {
        return sided(dice.pick("@.t IS NULL", "@.ts IS NULL", "@.g = 1", "@.n > 15", "@.s = 'a'"));
    }

    private String sided(String template) {
        boolean leftFirst = dice.oneIn(2);
        return template.replace("@", leftFirst ? "l" : "r").replace("#", leftFirst ? "r" : "l");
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
