package io.evenjoin.storage.definition;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.error.Suggestions;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * The values of the command line's {@code --how}. Their names are passed as they are to Spark, and to DuckDB by
 * {@code verify}, so both must know them. The operator's own type is {@code JoinType}, which it derives from Spark's
 * plan.
 */
public enum JoinKind {
    INNER,
    LEFT,
    RIGHT,
    FULL,
    SEMI,
    ANTI;

    /** Also accepts {@code outer}, pandas' name for a full join. */
    public static JoinKind parse(String text) {
        String name = text.toLowerCase(Locale.ROOT);
        List<String> names = Arrays.stream(values()).map(JoinKind::toString).toList();
        if (name.equals("outer")) {
            return FULL;
        }
        if (!names.contains(name)) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "--how '" + text + "' is not a kind of join.",
                    Suggestions.remedy(text, names));
        }
        return values()[names.indexOf(name)];
    }

    public boolean hasRightColumns() {
        return this != SEMI && this != ANTI;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
