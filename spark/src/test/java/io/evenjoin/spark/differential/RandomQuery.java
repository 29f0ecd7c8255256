package io.evenjoin.spark.differential;

import io.evenjoin.spark.property.Dice;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Makes up a query over the tables {@code t0} and {@code t1} that has one right answer. Every relation in it has the
 * tables' columns and a unique {@code id}, so that any can be the side of any join.
 */
final class RandomQuery {
    private final Dice dice;
    private final RandomCondition conditions;

    /** Only one side is itself a join, which keeps the result small. */
    private boolean hasNestedJoin;

    RandomQuery(Dice dice) {
        this.dice = dice;
        conditions = new RandomCondition(dice);
    }

    /** Columns straight from a join, as our Parquet write takes them. */
    String selection() {
        if (dice.oneIn(4)) {
            String key = dice.pick("k", "k", "d", "c", "w", "st");
            return "SELECT %s, l.id AS l_id, r.id AS r_id FROM %s l %s JOIN %s r USING (%1$s%s)"
                    .formatted(key, side(0), pairType(), side(1), dice.pick("", "", ", b", ", f"));
        }
        if (dice.oneIn(4)) {
            return "SELECT %s FROM %s".formatted(columns("l"), join(dice.pick("SEMI", "ANTI")));
        }
        return "SELECT %s, %s FROM %s".formatted(columns("l"), columns("r"), join(pairType()));
    }

    String any() {
        return dice.<Supplier<String>>pick(
                        this::selection,
                        this::selection,
                        this::aggregate,
                        this::aggregate,
                        this::subquery,
                        this::operatorAbove)
                .get();
    }

    private String aggregate() {
        // A group, a minimum or a maximum shows any one of the values that are equal: 0.0 or -0.0, 'a' or 'A'.
        String groups = IntStream.range(0, dice.pick(0, 1, 1, 2))
                .mapToObj(i ->
                        dice.pick("@.k", "@.k", "@.kind", "@.b", "@.d + 0", "lower(@.c)", "year(@.dt)", "@.n IS NULL"))
                .map(group -> group.replace("@", dice.pick("l", "r")) + ", ")
                .collect(Collectors.joining());
        String measures =
                IntStream.range(0, dice.pick(1, 2, 3)).mapToObj(i -> measure()).collect(Collectors.joining(", "));
        return "SELECT %s%s FROM %s%s GROUP BY ALL".formatted(groups, measures, join(pairType()), where());
    }

    private String measure() {
        return dice.pick(
                        "count(*)",
                        "count(@.v)",
                        "count(@.st)",
                        "sum(@.n)",
                        "sum(@.m)",
                        "sum(@.w)",
                        "sum(@.d)",
                        "sum(@.f)",
                        "avg(@.n)",
                        "avg(@.m)",
                        "avg(@.w)",
                        "avg(@.d)",
                        "min(@.e)",
                        "max(@.ts)",
                        "max(@.b)",
                        "min(@.d) + 0",
                        "max(@.f) + 0",
                        "max(@.s)",
                        "lower(min(@.c))",
                        "min(@.w)",
                        "sum(coalesce(@.n, 1))",
                        "sum(l.n * r.n)",
                        "count(DISTINCT @.n)",
                        "sum(@.n) FILTER (WHERE l.b)",
                        "max(" + conditions.fallibleNumber() + ")",
                        "min(" + conditions.fallibleNumber() + ") FILTER (WHERE @.kind = 'n')")
                .replace("@", dice.pick("l", "r"));
    }

    private String subquery() {
        String not = dice.pick("", "NOT ");
        String inner = "FROM %s r WHERE %s".formatted(side(1), conditions.onClause());
        String rest = dice.pick(
                "FROM @ l WHERE " + not + "EXISTS (SELECT 1 " + inner + ")",
                "FROM @ l WHERE " + not + "EXISTS (SELECT 1 " + inner + ")",
                "FROM @ l WHERE l.n " + not + "IN (SELECT r.n " + inner + ")",
                "FROM @ l WHERE l.n > (SELECT count(*) " + inner + ")",
                ", (SELECT max(r.n) " + inner + ") FROM @ l");
        return "SELECT l.id " + rest.replace("@", side(0));
    }

    private String operatorAbove() {
        String from = join(pairType()) + where();
        return dice.pick(
                "SELECT l.id, r.id FROM " + from,
                "SELECT DISTINCT l.k, r.kind FROM " + from,
                "SELECT l.id, r.id FROM " + from + " ORDER BY 1, 2 LIMIT 20",
                "SELECT l.id, rank() OVER (PARTITION BY r.k ORDER BY l.id) FROM " + from,
                "SELECT l.kind, r.b, count(*) FROM " + from + " GROUP BY ROLLUP (l.kind, r.b)",
                "SELECT l.id, " + conditions.fallibleNumber() + " FROM " + from,
                "(SELECT l.k, l.s FROM " + from + ") " + dice.pick("INTERSECT", "EXCEPT") + " SELECT k, s FROM t1",
                "WITH j AS (SELECT l.k, r.n FROM " + from + ") SELECT n FROM j UNION ALL SELECT k FROM j");
    }

    private String where() {
        return dice.oneIn(4) ? " WHERE " + conditions.test() : "";
    }

    private String join(String type) {
        return "%s l %s JOIN %s r ON %s".formatted(side(0), type, side(dice.oneIn(6) ? 0 : 1), conditions.onClause());
    }

    private String pairType() {
        return dice.pick("INNER", "LEFT", "RIGHT", "FULL");
    }

    private String side(int number) {
        String table = "t" + number;
        if (!hasNestedJoin && dice.oneIn(8)) {
            hasNestedJoin = true;
            return nestedJoin();
        }
        return !dice.oneIn(3)
                ? table
                : dice.pick(
                                "(SELECT * FROM @ WHERE kind = 'n')",
                                "(SELECT /*+ REPARTITION(2, s) */ * FROM @)",
                                "(SELECT DISTINCT * FROM (SELECT * FROM @ UNION ALL SELECT * FROM @))",
                                "(SELECT " + each(column -> "max_by(" + column + ", id)") + " FROM @ GROUP BY id % 17)",
                                "(SELECT " + with("k", "int(rank() OVER (PARTITION BY kind ORDER BY n))") + " FROM @)",
                                "(SELECT " + with("id", "id + 1000") + " FROM t0 UNION ALL SELECT * FROM t1)",
                                "(SELECT * FROM @ ORDER BY s, id LIMIT 25)")
                        .replace("@", table);
    }

    private String nestedJoin() {
        String columns = each(column -> column.equals("id")
                ? "coalesce(l.id + 1, 0) * 2000 + coalesce(r.id + 1, 0)"
                : dice.pick("l.", "r.") + column);
        return "(SELECT %s FROM %s)".formatted(columns, join(pairType()));
    }

    private String columns(String side) {
        return RandomTable.COLUMNS.stream()
                .filter(column -> column.equals("id") || dice.oneIn(6))
                .map(column -> "%1$s.%2$s AS %1$s_%2$s".formatted(side, column))
                .collect(Collectors.joining(", "));
    }

    private static String with(String replaced, String value) {
        return each(column -> column.equals(replaced) ? value : column);
    }

    private static String each(UnaryOperator<String> value) {
        return RandomTable.COLUMNS.stream()
                .map(column -> value.apply(column) + " AS " + column)
                .collect(Collectors.joining(", "));
    }
}
