package io.evenjoin.spark.differential;

import io.evenjoin.spark.property.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Makes up a join of the {@link RandomTable}s t0 and t1 under computed columns, filters, and lookups in t2. An expression
 * reads one table, none or several, and some fail on the tables' bad rows.
 */
final class RandomProjection {
    private final Dice dice;
    private final List<String> tables = new ArrayList<>(List.of("l"));

    /** The tables that the expression in the making may read. */
    private List<String> readable;

    private RandomProjection(Dice dice) {
        this.dice = dice;
    }

    static String query(Dice dice) {
        return new RandomProjection(dice).query();
    }

    private String query() {
        String type = dice.pick("INNER", "LEFT", "RIGHT", "FULL", "FULL", "FULL", "SEMI", "ANTI");
        String from = "%s l %s JOIN %s r ON l.k = r.k%s"
                .formatted(
                        side("t0"),
                        type,
                        side("t1"),
                        dice.pick("", "", "", " AND l.id <> r.id", " AND l.kind = r.kind"));
        note(type, "r");
        List<String> broadcast = new ArrayList<>();
        for (String table : List.of("x", "y")) {
            if (dice.oneIn(4)) {
                from += lookup(table);
                broadcast.add(table);
            }
        }
        String inner = "SELECT %s %s AS number, %s AS text, %s FROM %s%s"
                .formatted(
                        broadcast.isEmpty() ? "" : "/*+ BROADCAST(" + String.join(", ", broadcast) + ") */",
                        anew().number(2),
                        anew().text(2),
                        IntStream.range(0, dice.pick(1, 3, 6))
                                .mapToObj(i -> anew().any() + " AS c" + i)
                                .collect(Collectors.joining(", ")),
                        from,
                        dice.pick(
                                "", " WHERE " + anew().test(2), " WHERE " + anew().test(1) + " AND " + anew().test(1)));
        // A value with several uses stays in a projection of its own, and a random filter keeps what is above it there.
        return dice.pick(
                inner,
                "SELECT *, number + number AS twice, concat(text, text, number) AS longer FROM (" + inner + ")",
                "SELECT *, number % 2 AS odd FROM (" + inner + ") WHERE rand() < 2 AND (number > 0 OR text IS NULL)");
    }

    private String side(String table) {
        return dice.pick(
                table,
                table,
                "(SELECT * FROM " + table + " WHERE id >= 5 AND kind = 'n')",
                "(SELECT " + RandomTable.columnsBut("k") + ", bigint(k) AS k FROM " + table
                        + " WHERE id < 40 OR s LIKE 'a%')",
                "(SELECT " + RandomTable.columnsBut("n") + ", 12 div n AS n FROM " + table + " WHERE n <> 0)");
    }

    private String lookup(String table) {
        String type = dice.pick("INNER", "LEFT", "LEFT", "SEMI", "ANTI");
        String key = dice.pick(
                "%s.id = " + anew().number(1),
                "%s.k = " + column("n"),
                "%s.s <=> " + column("s"),
                "%s.d = " + column("d"));
        String condition = dice.pick("", "", " AND %s.id % 3 <> " + anew().number(0));
        note(type, table);
        return " %s JOIN t2 %s ON %s".formatted(type, table, (key + condition).replace("%s", table));
    }

    private void note(String joinType, String table) {
        if (!joinType.equals("SEMI") && !joinType.equals("ANTI")) {
            tables.add(table);
        }
    }

    private RandomProjection anew() {
        readable = dice.oneIn(3) ? List.copyOf(tables) : List.of(dice.pick(tables.toArray(String[]::new)));
        return this;
    }

    private String any() {
        String name = dice.pick(
                RandomTable.COLUMNS.stream().filter(each -> !each.equals("ts")).toArray(String[]::new));
        return dice.pick(
                number(2),
                text(2),
                test(2),
                column(name),
                "coalesce(%s, %s)".formatted(column(name), column(name)),
                tables.contains("r") ? "string(coalesce(l.k, r.k))" : "string(l.k)",
                "named_struct('a', %s, 'b', array(%s, %s))".formatted(column(name), text(0), text(1)),
                "IF(%s, %s, NULL)".formatted(test(0), column(name)),
                "%s * 1.1".formatted(column(dice.pick("m", "d", "f", "w"))),
                "transform(%s, e -> e + %s)".formatted(column("ar"), number(0)),
                dice.pick(
                        "7",
                        "'eu'",
                        "DATE'2027-01-05'",
                        "int(NULL)",
                        "(SELECT max(id) FROM t2)",
                        "repeat('wide', 300)"));
    }

    private String number(int depth) {
        if (depth == 0) {
            return dice.pick(column("id"), column("k"), column("n"), column("st.a"), "2");
        }
        String first = number(depth - 1);
        return dice.oneIn(8)
                ? dice.pick(
                        "(%s div %s)".formatted(first, column("n")),
                        "(%s + %s)".formatted(first, column("t")),
                        "int(%s)".formatted(column("v")),
                        "parse_int(trim(coalesce(%s, '0')))".formatted(column("v")))
                : dice.pick(
                        first,
                        "(%s - %s)".formatted(first, number(depth - 1)),
                        "coalesce(%s, -1)".formatted(first),
                        "IF(%s, %s, %s)".formatted(test(depth - 1), first, number(0)),
                        "IF(%2$s <> 0, %1$s div %2$s, 0)".formatted(first, column("n")),
                        "length(%s)".formatted(text(depth - 1)));
    }

    private String text(int depth) {
        return depth == 0
                ? dice.pick(column("s"), column("v"), column("kind"))
                : dice.pick(
                        "upper(%s)".formatted(text(depth - 1)),
                        "concat_ws('-', %s, %s)".formatted(text(depth - 1), text(0)),
                        "nvl(%s, 'none')".formatted(text(depth - 1)),
                        "string(%s)".formatted(number(depth - 1)));
    }

    private String test(int depth) {
        String simple = dice.pick(
                "(%s IS NULL)".formatted(column(dice.pick("id", "s"))),
                "(%s IS DISTINCT FROM 'x')".formatted(column("kind")),
                "(coalesce(%s, 0) %% 3 <> 1)".formatted(number(depth)),
                "(%s <= %s)".formatted(number(depth), number(0)));
        return depth == 0 ? simple : dice.pick(simple, "(%s OR %s)".formatted(simple, test(depth - 1)));
    }

    private String column(String name) {
        return dice.pick(readable.toArray(String[]::new)) + "." + name;
    }
}
