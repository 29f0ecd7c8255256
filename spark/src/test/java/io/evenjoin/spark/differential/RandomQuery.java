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
                        this::rewritten,
                        this::rewritten,
                        this::rewritten,
                        this::operatorAbove)
                .get();
    }

    /** A query to be written, with an operator after its join, or a layout of its files. */
    String statement() {
        String pairs = "(SELECT l.id a, r.id b, l.k, r.kind, l.s FROM %s%s)".formatted(join(pairType()), where());
        String layout = dice.pick(
                "COALESCE(1)", "COALESCE(2)", "REPARTITION(1)", "REPARTITION(3)", "REPARTITION(2, k)", "REBALANCE");
        return dice.pick(
                "SELECT /*+ %s */ * FROM %s".formatted(layout, pairs),
                "SELECT /*+ %s */ * FROM (%s)".formatted(layout, selection()),
                "SELECT k, count(*) n, sum(a) x, max(b) y FROM " + pairs + " GROUP BY k",
                "SELECT kind, count(DISTINCT a) x, count(DISTINCT b) y FROM " + pairs + " GROUP BY ROLLUP (kind)",
                "SELECT *, rank() OVER (PARTITION BY k ORDER BY b) n FROM " + pairs,
                "SELECT a, explode_outer(array(b, a)) x FROM " + pairs,
                "SELECT k, s FROM " + pairs + dice.pick(" UNION ALL", " UNION", " EXCEPT") + " SELECT k, s FROM t1",
                "SELECT * FROM " + pairs + dice.pick(" SORT BY b", " ORDER BY b, s", " CLUSTER BY k"),
                "SELECT a, b FROM " + pairs + " ORDER BY a, b " + dice.pick("LIMIT 9", "OFFSET 9", "LIMIT 9 OFFSET 2"));
    }

    /** A query to be written, of a form that evenjoin plans in another way than Spark. */
    String rewrittenStatement() {
        return dice.<Supplier<String>>pick(
                        this::chain, this::chain, this::ofUnions, this::generated, this::distinctCounts, this::ordered)
                .get();
    }

    /** A third table, and perhaps a fourth, is joined to one side of a join. */
    private String chain() {
        String third = dice.pick(
                        "@.k = o.k",
                        "@.id = o.id",
                        "@.n <=> o.n AND @.id < o.t",
                        "@.id = o.id AND l.n < r.n",
                        "@.id = o.id AND o.b")
                .replace("@", dice.pick("l", "l", "r"));
        String type = dice.pick("INNER", "LEFT", "LEFT", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI");
        boolean hasFourth = dice.oneIn(3);
        return "SELECT %s, %s%s%s FROM %s l %s JOIN t1 r ON %s %s JOIN t%d o ON %s%s"
                .formatted(
                        columns("l"),
                        columns("r"),
                        type.matches("SEMI|ANTI") ? "" : ", " + columns("o"),
                        hasFourth ? ", " + columns("p") : "",
                        dice.oneIn(4) ? union() : "t0",
                        dice.oneIn(2) ? "LEFT" : pairType(),
                        dice.pick(conditions.plainClause(), conditions.onClause(), "l.k = r.id"),
                        type,
                        dice.pick(0, 1),
                        third,
                        hasFourth ? " LEFT JOIN t1 p ON l.n = p.id" : "");
    }

    private String generated() {
        String generator = dice.pick(
                        "explode$(@.ar) x",
                        "posexplode$(split(@.s, 'n')) AS (i, x)",
                        "explode$(array(l.n, r.n)) x",
                        "inline$(array(@.st, NULL))",
                        "explode$(map('w', @.w, 'm', @.m))",
                        "explode$(array_repeat(@.ar, @.n)) x")
                .replace("@", dice.pick("l", "r"))
                .replace("$", dice.pick("", "_outer"));
        return "SELECT %s, %s, coalesce(l.k, r.k) k, %s FROM %s%s"
                .formatted(columns("l"), columns("r"), generator, join(pairType()), where());
    }

    private String distinctCounts() {
        Supplier<String> count = () -> "count(DISTINCT %s)"
                .formatted(dice.pick("@.n", "@.d", "@.c", "@.st", "@.k, @.s", "coalesce(@.n, 1)", "l.b, r.b"))
                .replace("@", dice.pick("l", "r"));
        return "SELECT %s%s x, %s y FROM %s%s GROUP BY ALL"
                .formatted(
                        dice.pick("", "l.kind, ", "r.k, "),
                        count.get(),
                        dice.oneIn(3) ? count.get() : measure(),
                        join(pairType()),
                        where());
    }

    private String ordered() {
        return selection() + " ORDER BY " + dice.pick("1", "l.d DESC", "l.c NULLS LAST, l.st", "l.s, l.n % 2");
    }

    private String ofUnions() {
        return "SELECT %s, %s FROM %s l %s JOIN %s r ON %s"
                .formatted(
                        columns("l"),
                        columns("r"),
                        union(),
                        pairType(),
                        dice.oneIn(2) ? union() : "t1",
                        conditions.onClause());
    }

    private String union() {
        return IntStream.range(0, dice.pick(2, 2, 3))
                .mapToObj(branch -> "SELECT %s FROM t%d%s"
                        .formatted(
                                dice.pick(
                                        "*",
                                        "*",
                                        with("k", "n"),
                                        with("s", "v"),
                                        with("v", "lower(v)"),
                                        with("m", "NULL")),
                                branch % 2,
                                dice.pick("", "", " WHERE kind = 'n'", " WHERE id < 0")))
                .collect(Collectors.joining(" UNION ALL ", "(", ")"));
    }

    /** A form in which a bug was once found by reading, and which no other method makes. */
    String unusual() {
        String from = join(pairType());
        return dice.pick(
                "SELECT l.id, %s AS x, %s AS y FROM %s".formatted(callOnNulls(), callOnNulls(), from),
                "SELECT l.id, unix_seconds(timestamp(r.dt)) AS x, size(l.ar) AS y FROM %s AND hour(to_utc_timestamp(l.dt, 'UTC')) <= r.id"
                        .formatted(from),
                "SELECT l.id, r.id AS x, copy FROM (SELECT *, %1$s AS copy FROM t0) l %2$s JOIN t1 r ON l.%1$s = r.%1$s"
                        .formatted(dice.pick("s", "v", "k"), pairType()),
                "SELECT l.id, (SELECT o.n FROM t1 o WHERE o.id DIV %s = l.id) AS x FROM %s"
                        .formatted(dice.pick(1, 1, 2), from),
                "SELECT l.id, input_file_name() = '' AS x FROM t0 l LEFT JOIN t1 r ON l.k = r.k",
                "SELECT count(DISTINCT x) FROM (SELECT monotonically_increasing_id() AS x FROM %s)".formatted(from),
                """
                WITH n AS (SELECT *, uuid() AS u FROM %s)
                SELECT least(l.id, r.id) AS id, greatest(l.id, r.id) AS x FROM n l JOIN n r ON l.k = r.k AND l.u < r.u""".formatted(side(0)),
                "SELECT l.id, x FROM (SELECT *, %s AS x FROM t0 l) l JOIN t1 r ON l.k = r.k"
                        .formatted(conditions.fallibleNumber().replace("r.", "l.")));
    }

    /** A function that looks at a null argument itself. */
    private String callOnNulls() {
        return dice.pick(
                        "concat_ws(@.s, l.kind, r.v)",
                        "hash(@.m, @.w, @.s, @.bin)",
                        "to_json(struct(@.m, @.s, @.dt))",
                        "format_string('%s %s', @.s, @.m)",
                        "string(array(@.w, @.m))",
                        "greatest(l.s, r.s, @.v)",
                        "nvl2(@.m, l.s, r.s)")
                .replace("@", dice.pick("l", "r"));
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

    /**
     * A query whose joins Spark's optimizer makes, copies or renames, alone or under an aggregate. Each such relation has
     * the columns {@code id}, {@code k} and a number {@code x}.
     */
    private String rewritten() {
        String rows = dice.<Supplier<String>>pick(
                        this::subquery,
                        this::subquery,
                        this::subquery,
                        this::selfJoin,
                        this::reusedCte,
                        this::setOperation)
                .get();
        return dice.pick(
                        "SELECT id, x FROM (@)",
                        "SELECT id, x FROM (@)",
                        "SELECT count(*) FROM (@)",
                        "SELECT count(*), sum(x) FROM (@)",
                        "SELECT k, count(x), max(x), sum(id) FROM (@) GROUP BY k",
                        "SELECT x, count(*) FROM (@) GROUP BY x",
                        "SELECT id, (SELECT sum(x) FROM (@)) FROM t1 WHERE id < 3",
                        "SELECT count(*), sum(x), min(n) FROM (@) LEFT JOIN t1 USING (k)")
                .replace("(@)", "(" + rows + ")");
    }

    /** Under an inequality, Spark joins the subquery with the outer table's distinct values, and then joins back. */
    private String subquery() {
        String not = dice.pick("", "NOT ");
        String correlation = dice.oneIn(2) ? conditions.onClause() : conditions.plainClause();
        String inner = "FROM %s r WHERE %s".formatted(side(1), correlation);
        String value = dice.pick("max(r.n)", "count(*)", "sum(r.n)", "count(r.v)", "min(r.id) + 1");
        String lateral = "x FROM $ l " + dice.pick("JOIN", "LEFT JOIN") + " LATERAL ";
        String rest = dice.pick(
                "l.n AS x FROM $ l WHERE " + not + "EXISTS (SELECT 1 " + inner + ")",
                "l.n AS x FROM $ l WHERE " + not + "EXISTS (SELECT 1 " + inner + ")",
                "l.n AS x FROM $ l WHERE l.b OR " + not + "EXISTS (SELECT 1 " + inner + ")",
                "l.n AS x FROM $ l WHERE EXISTS (SELECT r.kind " + inner + " GROUP BY 1 HAVING " + value + " > 1)",
                "l.n AS x FROM $ l WHERE l.n " + not + "IN (SELECT r.n " + inner + ")",
                "l.n AS x FROM $ l WHERE l.n " + not + "IN (SELECT " + value + " " + inner + ")",
                "l.n AS x FROM $ l WHERE l.n > (SELECT " + value + " " + inner + ")",
                "(SELECT " + value + " " + inner + ") AS x FROM $ l",
                "(SELECT " + value + " " + inner + ") + (SELECT count(*) FROM t0 r WHERE r.k = l.k) AS x FROM $ l",
                "(SELECT count(*) FROM t0 o JOIN (SELECT r.k " + inner + ") USING (k)) AS x FROM $ l",
                lateral + "(SELECT " + value + " AS x " + inner + ")",
                lateral + "(SELECT " + value + " AS x " + inner + " GROUP BY r.kind)",
                lateral + "(SELECT r.n AS x " + inner + ")");
        return "SELECT l.id, l.k, "
                + rest.replace(
                        "$",
                        rest.matches("\\(SELECT .*|.* WHERE l.n > \\(SELECT .*") ? sideOfScalarSubquery() : side(0));
    }

    /** Spark 4.3 itself loses the ORDER BY of a limit between a scalar subquery and an aggregate. So here a limit gets just its rows. */
    private String sideOfScalarSubquery() {
        return side(0).replace(
                        "(SELECT * FROM t0 ORDER BY s, id LIMIT 25)",
                        "(SELECT * FROM t0 WHERE id < 25 ORDER BY s, id LIMIT 25)");
    }

    private String selfJoin() {
        String other = dice.pick(
                "(SELECT k AS k, n AS n FROM t0)",
                "(SELECT k, max(n) AS n FROM t0 GROUP BY k)",
                "(SELECT DISTINCT k, n FROM t0)",
                "(SELECT a.k, b.n FROM t0 a JOIN t0 b USING (id))");
        return "SELECT l.id, %s.k, r.n AS x FROM t0 l %s JOIN %s r ON l.k %s r.k%s"
                .formatted(
                        dice.pick("l", "r"),
                        pairType(),
                        other,
                        dice.pick("=", "<=>"),
                        dice.pick("", "", " AND l.n = r.n", " AND l.n <= r.n", " AND r.n > 1"));
    }

    /** Spark inlines a deterministic CTE into each use, and otherwise shares one shuffle of it. */
    private String reusedCte() {
        String body = dice.pick(
                "SELECT l.id, r.k, r.n AS x FROM @",
                "SELECT min(l.id) AS id, l.k, count(*) AS x FROM @ GROUP BY l.k",
                "SELECT min(l.id) AS id, r.k, sum(l.n) + int(rand(1)) AS x FROM @ GROUP BY r.k");
        return "WITH j AS (" + body.replace("@", join(pairType())) + ") "
                + dice.pick(
                        "SELECT a.id, b.k, b.x FROM j a " + pairType() + " JOIN j b ON a.k = b.k AND a.id = b.id",
                        "SELECT * FROM j UNION ALL SELECT id + 1, k, x FROM j",
                        "SELECT * FROM j WHERE x >= (SELECT avg(x) FROM j)",
                        "SELECT * FROM j a WHERE x = (SELECT max(x) FROM j b WHERE a.k = b.k AND b.id <= a.id)");
    }

    private String setOperation() {
        Supplier<String> operand = () -> dice.oneIn(3)
                ? "SELECT id % 2 AS id, k, n AS x FROM " + side(dice.pick(0, 1))
                : dice.pick(
                                "SELECT l.id % 2 AS id, l.k, r.n AS x FROM @",
                                "SELECT max(l.id) % 2 AS id, l.k, min(r.n) AS x FROM @ GROUP BY l.k")
                        .replace("@", join(pairType()));
        return "(%s) %s %s (%s)"
                .formatted(
                        operand.get(),
                        dice.pick("UNION", "INTERSECT", "EXCEPT"),
                        dice.pick("ALL", "DISTINCT"),
                        operand.get());
    }

    private String operatorAbove() {
        String from = join(pairType()) + where();
        return dice.pick(
                "SELECT l.id, r.id FROM " + from,
                "SELECT DISTINCT l.k, r.kind FROM " + from,
                "SELECT l.id, r.id FROM " + from + " ORDER BY 1, 2 LIMIT 20",
                "SELECT count(*) FROM (SELECT l.id, r.id FROM " + from + " LIMIT " + dice.pick(1, 20) + ")",
                "SELECT " + dice.pick("", "NOT ") + "EXISTS (SELECT * FROM " + from + ")",
                "SELECT l.id, rank() OVER (PARTITION BY r.k ORDER BY l.id) FROM " + from,
                "SELECT l.kind, r.b, count(*) FROM " + from + " GROUP BY ROLLUP (l.kind, r.b)",
                "SELECT l.id, " + conditions.fallibleNumber() + " FROM " + from,
                "(SELECT l.k, l.s FROM " + from + ") " + dice.pick("INTERSECT", "EXCEPT") + " SELECT k, s FROM t1");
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
