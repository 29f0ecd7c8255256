package io.evenjoin.storage.definition;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.error.Suggestions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A column of the result: the column {@code source} of one side, under the result's {@code name} for it. */
public record OutputColumn(Side side, String source, String name) {
    private static final String SUFFIX = "_right";

    /** The result's columns, in order. A column's name does not depend on which others are selected. */
    public static List<OutputColumn> of(JoinDefinition definition, List<String> left, List<String> right) {
        List<OutputColumn> all = all(left, definition.how().hasRightColumns() ? right : List.of());
        if (definition.select().isEmpty()) {
            return all;
        }
        List<OutputColumn> selected = definition.select().stream()
                .flatMap(item -> matching(item, all, definition.how()).stream())
                .toList();
        requireDistinct(selected);
        return selected;
    }

    private static List<OutputColumn> all(List<String> left, List<String> right) {
        List<OutputColumn> columns = new ArrayList<>();
        left.forEach(source -> columns.add(new OutputColumn(Side.LEFT, source, source)));
        List<String> taken =
                new ArrayList<>(Stream.concat(left.stream(), right.stream()).toList());
        for (String source : right) {
            String name = ColumnNames.find(source, left).isPresent() ? suffixed(source, taken) : source;
            taken.add(name);
            columns.add(new OutputColumn(Side.RIGHT, source, name));
        }
        return columns;
    }

    private static String suffixed(String name, List<String> taken) {
        return ColumnNames.find(name, taken).isPresent() ? suffixed(name + SUFFIX, taken) : name;
    }

    /** An item is a name in the result, or else {@code left.NAME}, {@code right.NAME}, {@code left.*} or {@code right.*}. */
    private static List<OutputColumn> matching(String item, List<OutputColumn> all, JoinKind how) {
        List<OutputColumn> named = all.stream()
                .filter(column -> column.name.equalsIgnoreCase(item))
                .toList();
        List<OutputColumn> qualified = all.stream()
                .filter(column -> column.qualifiedName().equalsIgnoreCase(item)
                        || item.equalsIgnoreCase(ColumnNames.qualifier(column.side) + ".*"))
                .toList();
        if (named.isEmpty() && qualified.isEmpty()) {
            List<String> names = all.stream()
                    .map(item.matches("(?i)(left|right)\\..*") ? OutputColumn::qualifiedName : OutputColumn::name)
                    .toList();
            throw new EvenJoinException(
                    ErrorCode.UNKNOWN_COLUMN,
                    "--select names '" + item + "', which is not a column of the " + how + " join.",
                    Suggestions.remedy(item, names));
        }
        return named.isEmpty() ? qualified : named;
    }

    private static void requireDistinct(List<OutputColumn> columns) {
        Set<OutputColumn> seen = new HashSet<>();
        for (OutputColumn column : columns) {
            if (!seen.add(column)) {
                throw new EvenJoinException(
                        ErrorCode.BAD_OPTION, "--select names '" + column.name + "' twice.", "Name each column once.");
            }
        }
    }

    private String qualifiedName() {
        return ColumnNames.qualifier(side) + "." + source;
    }
}
