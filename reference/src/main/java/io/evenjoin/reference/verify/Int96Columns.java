package io.evenjoin.reference.verify;

import static io.evenjoin.reference.duckdb.DuckDb.identifier;
import static io.evenjoin.reference.duckdb.DuckDb.literal;

import io.evenjoin.reference.duckdb.DuckDb;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Makes instants of INT96 values, as Spark does. DuckDB takes them for times without a zone, and outside UTC it would
 * shift them when it compares them with instants.
 */
final class Int96Columns {
    private Int96Columns() {}

    /** The clause that follows {@code SELECT *} for files like this one. It is empty if they have no INT96. */
    static String replacement(DuckDb duckDb, String file) throws SQLException {
        String elements = "SELECT name, type, repetition_type, converted_type, coalesce(num_children, 0)"
                + " FROM parquet_schema(" + literal(file) + ")";
        List<String> columns = Field.read(duckDb.query(elements).iterator()).children().stream()
                .filter(Field::hasInt96)
                .map(column -> column.converted(identifier(column.name())) + " AS " + identifier(column.name()))
                .toList();
        return columns.isEmpty() ? "" : "REPLACE (" + String.join(", ", columns) + ")";
    }

    private record Field(String name, boolean isInt96, boolean isRepeated, String annotation, List<Field> children) {
        /** A footer lists each field before its children. */
        static Field read(Iterator<List<String>> elements) {
            List<String> own = elements.next();
            List<Field> children = new ArrayList<>();
            while (children.size() < Integer.parseInt(own.get(4))) {
                children.add(read(elements));
            }
            return new Field(
                    own.get(0), "INT96".equals(own.get(1)), "REPEATED".equals(own.get(2)), own.get(3), children);
        }

        boolean hasInt96() {
            return isInt96 || children.stream().anyMatch(Field::hasInt96);
        }

        String converted(String value) {
            if (!hasInt96()) {
                return value;
            }
            return isRepeated ? forEach(value, convertedOnce("item")) : convertedOnce(value);
        }

        private String convertedOnce(String value) {
            if (isInt96) {
                return "make_timestamptz(epoch_us(" + value + "))";
            }
            Field first = children.get(0);
            if ("LIST".equals(annotation)) {
                // Older writers repeat the element itself, and not a group around it.
                boolean isWrapped = first.children.size() == 1
                        && !first.name.equals("array")
                        && !first.name.equals(name + "_tuple");
                return isWrapped ? forEach(value, first.children.get(0).converted("item")) : first.converted(value);
            }
            if ("MAP".equals(annotation) || "MAP_KEY_VALUE".equals(annotation)) {
                String entry = "{key: %s, value: %s}"
                        .formatted(
                                first.children.get(0).converted("item['key']"),
                                first.children.get(1).converted("item['value']"));
                return "map_from_entries(" + forEach("map_entries(" + value + ")", entry) + ")";
            }
            return children.stream()
                    .map(child ->
                            identifier(child.name) + " := " + child.converted(value + "[" + literal(child.name) + "]"))
                    .collect(
                            Collectors.joining(", ", "CASE WHEN " + value + " IS NOT NULL THEN struct_pack(", ") END"));
        }

        private static String forEach(String list, String ofItem) {
            return "list_transform(" + list + ", lambda item: " + ofItem + ")";
        }
    }
}
