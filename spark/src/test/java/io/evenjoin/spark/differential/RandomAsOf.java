package io.evenjoin.spark.differential;

import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.property.Dice;

/**
 * Makes up as-of joins of the tables of {@link RandomWindow}, in every spelling, and queries that only look like one. Each has one right
 * answer: either it breaks all ties, or it shows nothing in which tied rows differ.
 */
final class RandomAsOf {
    private final Dice dice;
    private final RandomWindow windows;
    private final String time;
    private final boolean backward;

    RandomAsOf(Dice dice) {
        this.dice = dice;
        windows = new RandomWindow(dice);
        time = dice.pick("t", "n", "d", "m", "ts", "ts", "nt", "dt");
        backward = !dice.oneIn(3);
    }

    String query() {
        return switch (dice.pick(0, 0, 1, 1, 2)) {
            case 0 -> rowNumber();
            case 1 -> aggregate();
            default -> SparkLine.isAtLeast("4.3") ? asOfJoin() : rowNumber();
        };
    }

    private String rowNumber() {
        String ties = dice.pick(
                "",
                "",
                "r.s DESC, ",
                "r.w NULLS LAST, ",
                "r.f DESC NULLS FIRST, ",
                "l.id DESC, ",
                "upper(r.s), ",
                "r.g + l.g, ");
        String first = dice.pick("", "", "", "", "l.n, ", "r.g, ");
        return """
                SELECT a, b, s, rn FROM (
                  SELECT l.id AS a, r.id AS b, r.s, %s OVER (PARTITION BY %s ORDER BY %s%s, %sr.id%s, l.id) AS rn%s
                  FROM %s)
                WHERE %s""".formatted(
                dice.oneIn(12) ? "rank()" : "row_number()",
                groups(),
                first,
                order(),
                ties,
                dice.pick("", " DESC"),
                dice.oneIn(10) ? ", count(*) OVER (PARTITION BY l.id) AS partners" : "",
                join(),
                dice.pick("rn = 1", "rn = 1", "rn <= 1", "2 > rn", "rn = 1 AND b % 2 = 0", "rn <= 2", "rn = 2"));
    }

    private String order() {
        String toward = backward == !dice.oneIn(10) ? " DESC" : "";
        String distance = backward ? "l.%1$s - r.%1$s" : "r.%1$s - l.%1$s";
        return dice.oneIn(4)
                ? distance.formatted(time) + dice.pick("", "", " DESC")
                : "r." + time + toward + dice.pick("", " NULLS FIRST", " NULLS LAST");
    }

    private String aggregate() {
        String pick = backward == !dice.oneIn(10) ? "max" : "min";
        // Adding zero makes the two zeros of a double alike.
        String shown = time.equals("d") ? " + 0D" : "";
        String calls = dice.pick(
                "%1$s(r.%2$s)%3$s",
                "%1$s(r.%2$s)%3$s, %1$s_by(r.%2$s%3$s, r.%2$s), %1$s_by(1, r.%2$s)",
                "%1$s_by(r.id, struct(r.%2$s, r.s, r.id))",
                "%1$s(struct(r.%2$s, r.id)).id, %1$s(r.%2$s)%3$s",
                "%1$s(r.%2$s)%3$s, count(*)",
                "%1$s(r.%2$s)%3$s, max(r.id)",
                "%1$s(r.%2$s) FILTER (WHERE r.g = 1)%3$s");
        String groups = groups();
        String[] columns = calls.formatted(pick, time, shown).split(", (?=(max|min|count))", -1);
        StringBuilder list = new StringBuilder(groups);
        for (int i = 0; i < columns.length; i++) {
            list.append(", ").append(columns[i]).append(" AS c").append(i);
        }
        return "SELECT %s FROM %s GROUP BY %s".formatted(list, join(), groups);
    }

    private String asOfJoin() {
        return "SELECT l.id, r.%s%s AS nearest FROM t0 l %s ASOF JOIN t1 r MATCH_CONDITION (%s)%s%s"
                .formatted(
                        time,
                        time.equals("d") ? " + 0D" : "",
                        dice.pick("", "LEFT"),
                        inequality(),
                        dice.oneIn(8) ? "" : " ON l.k = r.k" + further(),
                        dice.pick("", "", " WHERE l.g = 1", " WHERE r." + time + " IS NOT NULL"));
    }

    private String groups() {
        return dice.pick(
                "l.id", "l.id", "l.id, l.k", "l.s, l.id", "l.twin", "l.twin", "l.k, l.twin", "l.g", "l.id, r.g");
    }

    private String join() {
        String on = " ON l.k = r.k AND " + inequality() + further();
        return dice.pick(
                        "t0 l JOIN t1 r",
                        "t0 l LEFT JOIN t1 r",
                        "t0 l LEFT JOIN t0 r",
                        "t1 r JOIN t0 l",
                        "t1 r RIGHT JOIN t0 l",
                        "t0 l FULL JOIN t1 r",
                        "(SELECT * FROM t0 UNION ALL SELECT * FROM t0) l LEFT JOIN t1 r",
                        "t0 l RIGHT JOIN t1 r")
                + on;
    }

    private String inequality() {
        String strict = dice.pick("", "=");
        return dice.oneIn(2)
                ? "r." + time + (backward ? " <" : " >") + strict + " l." + time
                : "l." + time + (backward ? " >" : " <") + strict + " r." + time;
    }

    private String further() {
        return dice.pick(
                "",
                "",
                "",
                " AND r.g <> 1",
                " AND l.g > 1",
                " AND l.g <> r.g",
                " AND l.m <= r.m + 1",
                " AND " + windows.window());
    }
}
