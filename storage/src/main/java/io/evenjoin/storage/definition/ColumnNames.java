package io.evenjoin.storage.definition;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.error.Suggestions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Parses and looks up column names as a user writes them. As in SQL, case does not matter. A list is separated by
 * commas; dots and spaces need no quoting, and a name with a comma goes in backticks.
 */
public final class ColumnNames {
    private static final Pattern ITEM = Pattern.compile("(?:`[^`]*`|[^,])++");
    private static final Pattern TOKEN = Pattern.compile(SqlText.QUOTED + "|[(),]");
    private static final Pattern QUOTED = Pattern.compile("`((?:[^`]|``)*+)`");
    private static final Pattern PLAIN = Pattern.compile("[^\\s,`]([^,`]*[^\\s,`])?");

    private ColumnNames() {}

    public static List<String> split(String list) {
        return ITEM.matcher(list)
                .results()
                .map(item -> item.group().strip())
                .filter(item -> !item.isEmpty())
                .map(ColumnNames::unquoted)
                .toList();
    }

    /**
     * Splits a list whose items may also be expressions, with commas in their brackets and strings. Those stay as
     * written.
     */
    public static List<String> splitSelection(String list) {
        List<String> items = new ArrayList<>();
        int start = 0;
        int depth = 0;
        for (Matcher token = TOKEN.matcher(list + ","); token.find(); ) {
            depth += token.group().equals("(") ? 1 : token.group().equals(")") ? -1 : 0;
            if (token.group().equals(",") && depth == 0) {
                items.add(list.substring(start, token.start()).strip());
                start = token.end();
            }
        }
        return items.stream().noneMatch(OutputColumn.Computed::isOne) || depth != 0
                ? split(list)
                : items.stream()
                        .filter(item -> !item.isEmpty())
                        .map(item -> OutputColumn.Computed.isOne(item) ? item : unquoted(item))
                        .toList();
    }

    /** The inverse of {@link #split}. */
    public static String join(List<String> names) {
        return names.stream()
                .map(name -> PLAIN.matcher(name).matches() ? name : quoted(name))
                .collect(Collectors.joining(","));
    }

    public static String quoted(String name) {
        return '`' + name.replace("`", "``") + '`';
    }

    /** The table alias that qualifies a side's columns in {@code --where} and {@code --select}. */
    public static String qualifier(Side side) {
        return side.of("left", "right");
    }

    public static Optional<String> find(String name, Collection<String> columns) {
        return columns.stream().filter(name::equalsIgnoreCase).findFirst();
    }

    /** Finds a column, and gives its name as the table spells it. */
    public static String require(String name, Side side, Collection<String> columns) {
        return find(name, columns)
                .orElseThrow(() -> new EvenJoinException(
                        ErrorCode.UNKNOWN_COLUMN,
                        "The " + qualifier(side) + " table has no column '" + name + "'.",
                        Suggestions.remedy(name, columns)));
    }

    static String unquoted(String item) {
        return QUOTED.matcher(item)
                .replaceAll(part -> Matcher.quoteReplacement(part.group(1).replace("``", "`")));
    }
}
