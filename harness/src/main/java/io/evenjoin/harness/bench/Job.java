package io.evenjoin.harness.bench;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A join of two tables, in SQL that Spark and DuckDB both understand. The tables are called l and r. */
record Job(Table left, Table right, List<String> keys, How how, Optional<String> where) {
    enum How {
        INNER,
        LEFT,
        RIGHT,
        FULL;

        boolean padsLeftRows() {
            return this == LEFT || this == FULL;
        }

        boolean padsRightRows() {
            return this == RIGHT || this == FULL;
        }
    }

    /** A folder of Parquet files on this machine. */
    record Table(String folder, List<Field> fields) {
        String duckDbScan() {
            return DuckDb.scan(folder);
        }
    }

    /** A column, with its type in DuckDB. */
    record Field(String name, String type) {}

    String keyList() {
        return String.join(", ", keys);
    }

    String keysEqual(String one, String other) {
        return keys.stream()
                .map(key -> one + "." + key + " = " + other + "." + key)
                .collect(joining(" AND "));
    }

    /** The name in the result of one of the right table's columns. */
    String resultName(Field rightField) {
        boolean clashes = left.fields().stream().anyMatch(field -> field.name().equals(rightField.name()));
        return rightField.name() + (clashes ? "_right" : "");
    }

    /** The join of two relations that have the tables' columns. It ends in its ON clause. */
    String query(String leftRelation, String rightRelation) {
        List<String> columns = new ArrayList<>();
        left.fields().forEach(field -> columns.add("l." + field.name() + " AS " + field.name()));
        right.fields().forEach(field -> columns.add("r." + field.name() + " AS " + resultName(field)));
        String extra = where.map(
                        condition -> " AND (" + condition.replaceAll("\\b(l)eft\\.|\\b(r)ight\\.", "$1$2.") + ")")
                .orElse("");
        return "SELECT %s FROM %s l %s JOIN %s r ON %s%s"
                .formatted(String.join(", ", columns), leftRelation, how, rightRelation, keysEqual("l", "r"), extra);
    }

    String duckDbQuery() {
        return query(left.duckDbScan(), right.duckDbScan());
    }

    /** A DuckDB query for each key's rows on each side. A key that one side lacks has a null count there. */
    String keyCounts() {
        String notNull = keys.stream().map(key -> key + " IS NOT NULL").collect(joining(" AND "));
        return """
                FROM (SELECT %1$s, count(*) AS left_rows FROM %2$s WHERE %4$s GROUP BY ALL)
                FULL JOIN (SELECT %1$s, count(*) AS right_rows FROM %3$s WHERE %4$s GROUP BY ALL) USING (%1$s)
                """.formatted(keyList(), left.duckDbScan(), right.duckDbScan(), notNull);
    }
}
