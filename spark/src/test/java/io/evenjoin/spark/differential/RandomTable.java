package io.evenjoin.spark.differential;

import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.property.Dice;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Makes up the query that fills a table. All tables have the same columns, and {@code id} is unique. A few rows are bad:
 * they hold values that do not cast, that overflow, or that cannot divide. Often those rows have no partner, or a
 * {@code kind} that a condition can guard against.
 */
final class RandomTable {
    static final List<String> COLUMNS = List.of(
            "id", "k", "kind", "v", "n", "t", "ts", "e", "d", "f", "m", "w", "s", "c", "dt", "b", "st", "ar", "bin");

    private final Dice dice;

    private RandomTable(Dice dice) {
        this.dice = dice;
    }

    /** @param ownKey a value of {@code k} that no other table has */
    static String query(Dice dice, int ownKey) {
        return new RandomTable(dice).query(ownKey);
    }

    static String columnsBut(String column) {
        return COLUMNS.stream().filter(other -> !other.equals(column)).collect(Collectors.joining(", "));
    }

    private String query(int ownKey) {
        String hotOrSpread = "IF(%s < %s, 1, %s)".formatted(below(10), dice.pick(0, 3, 6), below(dice.pick(4, 25)));
        String key = "CASE %s WHEN 0 THEN NULL WHEN 1 THEN %d ELSE %s END".formatted(below(10), ownKey, hotOrSpread);
        String bad = dice.pick("false", "k IS NULL OR k = " + ownKey, "kind = 'x'", below(10) + " = 0");
        return """
                SELECT id, k, kind, %s
                FROM (SELECT *, coalesce(%s, false) AS bad FROM (
                  SELECT id, %s AS k, %s AS kind FROM range(0, %s, 1, %s)))""".formatted(
                        otherColumns(),
                        bad,
                        key,
                        oneOf("'n', 'n', 'n', 'x'"),
                        dice.oneIn(12) ? dice.pick(0, 1) : dice.pick(8, 30, 60, 90),
                        dice.pick(1, 2, 3));
    }

    private String otherColumns() {
        return List.of(
                        "IF(bad, 'x', " + oneOf("'1', '2', ' 3', '07', '-4', NULL") + ") AS v",
                        "IF(bad, 0, " + oneOf("1, 2, 3, 5, 8, -2, NULL") + ") AS n",
                        "IF(bad, 9223372036854775807, nullif(" + below(30) + ", 7)) AS t",
                        "timestamp_micros(IF(bad, 9223372036854775807, 400000 * nullif(" + below(20) + ", 7))) AS ts",
                        oneOf("0, 1, -1, 9223372036854775807, -9223372036854775808, NULL") + " AS e",
                        oneOf("0D, -0D, 1.5D, -2D, double('NaN'), double('Inf'), double('-Inf'), NULL") + " AS d",
                        oneOf("0F, -0F, 1.5F, -2F, 3F, float('NaN'), NULL") + " AS f",
                        "CAST(" + oneOf("0, 1, 1.5, -2, 99999999.99, NULL") + " AS DECIMAL(10, 2)) AS m",
                        "CAST(" + oneOf("0, 1, 1.5, -2, 1e25BD, -1e25BD, NULL") + " AS DECIMAL(30, 4)) AS w",
                        oneOf("'', 'a', 'A', 'a ', 'é', '1', repeat('long', 40), NULL") + " AS s",
                        SparkLine.collate(oneOf("'', 'a', 'A', 'b', 'É', 'é', NULL"), "UTF8_LCASE") + " AS c",
                        oneOf("DATE'1970-01-01', DATE'1970-01-02', DATE'2024-02-29', DATE'9999-12-31', NULL")
                                + " AS dt",
                        oneOf("true, false, NULL") + " AS b",
                        "IF(%s = 0, NULL, named_struct('a', %s, 'd', %s)) AS st"
                                .formatted(below(6), oneOf("1, 2, NULL"), oneOf("0D, -0D, double('NaN')")),
                        oneOf("array(), array(0D), array(-0D), array(NULL), array(1D, double('NaN')), NULL") + " AS ar",
                        oneOf("x'', x'00', x'0000', x'ff', NULL") + " AS bin")
                .stream()
                .collect(Collectors.joining(",\n  "));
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
