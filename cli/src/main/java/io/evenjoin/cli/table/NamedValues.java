package io.evenjoin.cli.table;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.definition.ReadOptions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Parses an option that may be repeated, and whose values are {@code NAME=VALUE}. No value silently replaces another. */
public final class NamedValues {
    private static final String SCHEMA = "schema";

    private NamedValues() {}

    /** The values by their names, in the given order. */
    public static Map<String, String> of(String option, List<String> pairs) {
        Map<String, String> values = new LinkedHashMap<>();
        for (String pair : pairs) {
            String[] parts = pair.split("=", 2);
            if (parts.length < 2) {
                throw new EvenJoinException(
                        ErrorCode.BAD_OPTION, option + " '" + pair + "' has no '='.", "Give it as NAME=VALUE.");
            }
            values.merge(parts[0], parts[1], (one, other) -> requireEqual(option, parts[0], one, other));
        }
        return values;
    }

    /** One table's options. Its own replace those of all tables, except that every {@code schema} adds its columns. */
    public static ReadOptions readOptions(List<String> common, List<String> own) {
        Map<String, String> values = readOptions(common);
        readOptions(own)
                .forEach((name, value) ->
                        values.merge(name, value, (one, other) -> name.equals(SCHEMA) ? one + ", " + other : other));
        return new ReadOptions(values);
    }

    private static Map<String, String> readOptions(List<String> pairs) {
        Map<String, String> values = new LinkedHashMap<>();
        for (String pair : pairs) {
            new ReadOptions(of("--option", List.of(pair)))
                    .values()
                    .forEach((name, value) -> values.merge(
                            name,
                            value,
                            (one, other) -> name.equals(SCHEMA)
                                    ? one + ", " + other
                                    : requireEqual("--option", name, one, other)));
        }
        return values;
    }

    private static String requireEqual(String option, String name, String one, String other) {
        if (!one.equals(other)) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "%s gives '%s' twice, as '%s' and as '%s'.".formatted(option, name, one, other),
                    "Give it once.");
        }
        return one;
    }
}
