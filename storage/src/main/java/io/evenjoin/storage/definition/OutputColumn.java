package io.evenjoin.storage.definition;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.error.Suggestions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A column of the result. */
public sealed interface OutputColumn {
    String name();

    /** The column {@code source} of one side, under the result's {@code name} for it. */
    record Plain(Side side, String source, String name) implements OutputColumn {
        private String qualifiedName() {
            return ColumnNames.qualifier(side) + "." + source;
        }
    }

    /** An expression over the tables left and right, written {@code EXPRESSION AS NAME}. */
    record Computed(String expression, String name) implements OutputColumn {
        private static final Pattern ITEM = Pattern.compile("(?is)(.*\\S)\\s+AS\\s+(\\w+|`(?:[^`]|``)+`)");

        public static Optional<Computed> parse(String item) {
            Matcher parts = ITEM.matcher(item);
            return parts.matches()
                    ? Optional.of(new Computed(parts.group(1), ColumnNames.unquoted(parts.group(2))))
                    : Optional.empty();
        }

        static boolean isOne(String item) {
            return ITEM.matcher(item).matches();
        }

        /** The inverse of {@link #parse}. */
        public String item() {
            return expression + " AS " + ColumnNames.quoted(name);
        }
    }

    /** The result's columns, in order. A column's name does not depend on which others are selected. */
    static List<OutputColumn> of(JoinDefinition definition, List<String> left, List<String> right) {
        List<Plain> all = all(left, definition.how().hasRightColumns() ? right : List.of());
        if (definition.select().isEmpty()) {
            return List.copyOf(all);
        }
        List<OutputColumn> selected = definition.select().stream()
                .<OutputColumn>flatMap(item -> matching(item, all, definition.how()).stream())
                .toList();
        requireDistinct(selected);
        return selected;
    }

    private static List<Plain> all(List<String> left, List<String> right) {
        List<Plain> columns = new ArrayList<>();
        left.forEach(source -> columns.add(new Plain(Side.LEFT, source, source)));
        List<String> taken =
                new ArrayList<>(Stream.concat(left.stream(), right.stream()).toList());
        for (String source : right) {
            String name = ColumnNames.find(source, left).isPresent() ? suffixed(source, taken) : source;
            taken.add(name);
            columns.add(new Plain(Side.RIGHT, source, name));
        }
        return columns;
    }

    private static String suffixed(String name, List<String> taken) {
        return ColumnNames.find(name, taken).isPresent() ? suffixed(name + "_right", taken) : name;
    }

    /**
     * An item is a name in the result, or else {@code left.NAME}, {@code right.NAME}, {@code left.*}, {@code right.*}
     * or {@code EXPRESSION AS NAME}.
     */
    private static List<? extends OutputColumn> matching(String item, List<Plain> all, JoinKind how) {
        List<Plain> named = all.stream()
                .filter(column -> column.name.equalsIgnoreCase(item))
                .toList();
        List<Plain> qualified = all.stream()
                .filter(column -> column.qualifiedName().equalsIgnoreCase(item)
                        || item.equalsIgnoreCase(ColumnNames.qualifier(column.side) + ".*"))
                .toList();
        if (named.isEmpty() && qualified.isEmpty()) {
            if (Computed.isOne(item)) {
                return Computed.parse(item).stream().toList();
            }
            List<String> names = all.stream()
                    .map(item.matches("(?i)(left|right)\\..*") ? Plain::qualifiedName : Plain::name)
                    .toList();
            throw new EvenJoinException(
                    ErrorCode.UNKNOWN_COLUMN,
                    "--select names '" + item + "', which is not a column of the " + how + " join.",
                    item.matches("[\\w.]*")
                            ? Suggestions.remedy(item, names)
                            : "If it is an expression, name it: EXPRESSION AS NAME. "
                                    + Suggestions.remedy(item, names));
        }
        return named.isEmpty() ? qualified : named;
    }

    private static void requireDistinct(List<OutputColumn> columns) {
        Set<String> seen = new HashSet<>();
        for (OutputColumn column : columns) {
            if (!seen.add(column.name().toLowerCase(Locale.ROOT))) {
                throw new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        "--select names '" + column.name() + "' twice.",
                        "Name each column once.");
            }
        }
    }
}
