package io.evenjoin.storage.definition;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The value of {@code --asof}: a comparison of a right column with a left one.
 *
 * @param operator as it stands between the right column and the left, in that order
 */
public record AsOfCondition(Both<String> columns, String operator) {
    private static final String COLUMN = "\\s*(left|right)\\s*\\.\\s*(\\w+|`(?:[^`]|``)+`)\\s*";
    private static final Pattern COMPARISON =
            Pattern.compile(COLUMN + "([<>]=?)" + COLUMN, Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CHARACTER_CLASS);

    public static AsOfCondition parse(String text) {
        Matcher parts = COMPARISON.matcher(text);
        if (!parts.matches() || parts.group(1).equalsIgnoreCase(parts.group(4))) {
            throw new EvenJoinException(
                    ErrorCode.BAD_CONDITION,
                    "--asof \"" + text + "\" is not a comparison of a left and a right column.",
                    "Write one such as \"right.shown_at <= left.clicked_at\". A tolerance goes in --where.");
        }
        String first = unquoted(parts.group(2));
        String second = unquoted(parts.group(5));
        String operator = parts.group(3);
        return parts.group(1).equalsIgnoreCase("right")
                ? new AsOfCondition(new Both<>(second, first), operator)
                : new AsOfCondition(
                        new Both<>(first, second), (operator.startsWith("<") ? ">" : "<") + operator.substring(1));
    }

    /** Whether a row's partner is the latest before it, and not the earliest after it. */
    public boolean looksBack() {
        return operator.startsWith("<");
    }

    /** In Spark SQL. */
    @Override
    public String toString() {
        return qualified(Side.RIGHT) + " " + operator + " " + qualified(Side.LEFT);
    }

    private String qualified(Side side) {
        String name = columns.on(side);
        return ColumnNames.qualifier(side) + "." + (name.matches("[A-Za-z_]\\w*") ? name : ColumnNames.quoted(name));
    }

    private static String unquoted(String name) {
        return name.startsWith("`") ? name.substring(1, name.length() - 1).replace("``", "`") : name;
    }
}
