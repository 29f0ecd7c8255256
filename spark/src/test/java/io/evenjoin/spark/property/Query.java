package io.evenjoin.spark.property;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.spec.JoinType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A join of two {@link Tables}, in SQL that Spark and DuckDB both read. */
record Query(JoinType type, String on, String select, Both<String> filters) {
    static final String[] CONDITIONS = {
        "l_v > 30",
        "r_v < 60 OR r_v IS NULL",
        "l_v > 100",
        "l_v < r_v",
        "l_v <> r_v",
        "l_v + r_v = 100",
        "l_v > 90 OR r_v > 90",
        "l_id % 2 = r_id % 2",
        "l_time BETWEEN r_time AND r_time + INTERVAL 5 SECOND",
        "r_time BETWEEN l_time - INTERVAL 1 MINUTE AND l_time + INTERVAL 1 SECOND",
        "l_time >= r_time AND l_time < r_time + INTERVAL 2 SECOND",
        "l_time - INTERVAL 9 MINUTE > r_time",
        "l_time <= r_time",
        "l_time > r_time AND l_time < r_time",
        "l_v BETWEEN r_v - 1 AND r_v + 1",
        "r_v > l_v AND r_v <= l_id",
        "l_x < r_x",
        "l_x BETWEEN r_x AND r_x",
        "l_v / 2 >= r_v AND l_v / 2 < r_v + 1.5"
    };

    Query(JoinType type, String on, String select) {
        this(type, on, select, Both.of(side -> "true"));
    }

    static Query of(JoinType type, Tables tables, Dice dice) {
        List<String> conjuncts = equalities(tables, dice);
        Stream.generate(() -> dice.pick(CONDITIONS))
                .limit(dice.pick(0, 0, 1, 1, 2))
                .forEach(conjuncts::add);
        String few = type.emitsPairs() ? dice.pick("r_v, l_id, l_k0 AS renamed", "r_id", "l_v") : "l_v";
        return new Query(type, "(" + String.join(") AND (", conjuncts) + ")", dice.oneIn(5) ? few : "*");
    }

    /** Counts, sums and extremes of both sides, by groups of one. */
    static Query report(JoinType type, Tables tables, Dice dice) {
        List<String> conjuncts = equalities(tables, dice);
        conjuncts.add(dice.pick("true", "true", "l_v > 30", "r_v < 60 OR r_v IS NULL"));
        Side grouped = dice.pick(Side.values());
        List<String> values = new ArrayList<>(List.of("#v", "#time", "#v > 50", "coalesce(#v, 7)"));
        tables.recipes().on(grouped).payloads().stream()
                .filter(Payload::isComparedAlike)
                .forEach(payload -> values.add("#c" + payload.ordinal()));
        Supplier<String> value = () -> dice.pick(values.toArray(String[]::new)).replace("#", grouped.of("l_", "r_"));
        List<String> columns = new ArrayList<>(
                Stream.generate(value).limit(dice.pick(0, 1, 1, 2)).toList());
        columns.addAll(List.of("count(*)", "min(" + value.get() + ")", "max(" + value.get() + ")"));
        for (String side : List.of("l_", "r_")) {
            Stream.of("count(#k0)", "CAST(sum(#v) AS BIGINT)", "min(#x) + 0", "max(#x) + 0", "max(#time)")
                    .forEach(aggregate -> columns.add(aggregate.replace("#", side)));
        }
        String select = IntStream.range(0, columns.size())
                .mapToObj(column -> columns.get(column) + " AS c" + column)
                .collect(Collectors.joining(", "));
        return new Query(type, "(" + String.join(") AND (", conjuncts) + ") GROUP BY ALL", select);
    }

    static List<String> equalities(Tables tables, Dice dice) {
        List<String> conjuncts = new ArrayList<>();
        for (int part = 0; part < tables.key().size(); part++) {
            String equals = dice.oneIn(4) ? "IS NOT DISTINCT FROM" : "=";
            conjuncts.add(
                    dice.pick("l_k%1$d %2$s r_k%1$d", "r_k%1$d %2$s l_k%1$d").formatted(part, equals));
        }
        return conjuncts;
    }

    boolean isReport() {
        return on.endsWith("GROUP BY ALL");
    }

    String sql() {
        return "SELECT %s FROM %s %s JOIN %s ON %s".formatted(select, table(Side.LEFT), type, table(Side.RIGHT), on);
    }

    private String table(Side side) {
        String name = side.of("l", "r");
        return filters.on(side).equals("true")
                ? name
                : "(SELECT * FROM %s WHERE %s) %1$s".formatted(name, filters.on(side));
    }
}
