package io.evenjoin.reference.convert;

import static io.evenjoin.reference.duckdb.DuckDb.identifier;
import static io.evenjoin.reference.duckdb.DuckDb.literal;
import static java.util.Map.entry;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.definition.ReadOptions;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Builds the SQL with which DuckDB reads a CSV file as text, and then casts its columns. */
record CsvQuery(ReadOptions options) {
    private static final Map<String, String> FORMAT_OPTIONS =
            Map.of("DATE", "dateFormat", "TIMESTAMP", "timestampNTZFormat", "TIMESTAMPTZ", "timestampFormat");

    private static final Pattern PATTERN_PART = Pattern.compile("'([^']*)'|(\\p{Alpha})\\2*");

    private static final Map<String, String> STRPTIME = Map.ofEntries(
            entry("yyyy", "%Y"),
            entry("MMMM", "%B"),
            entry("MMM", "%b"),
            entry("MM", "%m"),
            entry("M", "%m"),
            entry("dd", "%d"),
            entry("d", "%d"),
            entry("HH", "%H"),
            entry("H", "%H"),
            entry("hh", "%I"),
            entry("h", "%I"),
            entry("a", "%p"),
            entry("mm", "%M"),
            entry("ss", "%S"),
            entry("SSS", "%g"),
            entry("SSSSSS", "%f"),
            entry("XXX", "%z"),
            entry("Z", "%z"));

    String of(Path file, Map<String, String> types) {
        return """
                SELECT %s FROM read_csv(%s, auto_detect = false, hive_partitioning = false, allow_quoted_nulls = false,
                    header = %s, sep = %s, quote = %s, escape = %s, columns = {%s}) WHERE %s""".formatted(
                types.entrySet().stream()
                        .map(column -> value(column.getKey(), column.getValue()) + " AS " + identifier(column.getKey()))
                        .collect(Collectors.joining(", ")),
                literal(file.toString()),
                options.flag("header", true),
                literal(options.find("sep").orElse("")),
                literal(options.find("quote").orElse("")),
                literal(options.find("escape").orElse("")),
                types.keySet().stream()
                        .map(name -> literal(name) + ": 'VARCHAR'")
                        .collect(Collectors.joining(", ")),
                // In a table of one column, DuckDB takes an empty line for a row.
                types.size() == 1 ? field(types.keySet().iterator().next()) + " IS NOT NULL" : "true");
    }

    private String field(String name) {
        return options.flag("trim", false) ? "nullif(trim(" + identifier(name) + ", ' \t'), '')" : identifier(name);
    }

    private String value(String name, String type) {
        String text = options.find("nullValue")
                .map(value -> "nullif(" + field(name) + ", " + literal(value) + ")")
                .orElse(field(name));
        if (type.equals("VARCHAR")) {
            return text;
        }
        String filled = "nullif(" + text + ", '')";
        String parsed = Optional.ofNullable(FORMAT_OPTIONS.get(type))
                .flatMap(options::find)
                .map(pattern -> "strptime(" + filled + ", " + literal(strptime(pattern)) + ")")
                .orElse(filled);
        String cast = "CAST(" + parsed + " AS " + type + ")";
        boolean mayBeDeclared =
                options.find("schema").orElse("").toLowerCase(Locale.ROOT).contains(name.toLowerCase(Locale.ROOT));
        if (mayBeDeclared || !type.matches("BIGINT|DECIMAL.*")) {
            return cast;
        }
        // The join chose this type, so its choice is checked too.
        return "CASE WHEN %s <> %s THEN error(%s || %s) ELSE %s END"
                .formatted(
                        digits(cast + "::VARCHAR"),
                        digits(filled),
                        literal("The type " + type + " of " + name + " changes the value "),
                        filled,
                        cast);
    }

    /** The SQL of a number's text without the zeros that end its fraction. */
    private static String digits(String text) {
        return "regexp_replace(" + text + ", '(\\.\\d*[1-9])0+$|\\.0+$', '\\1')";
    }

    private static String strptime(String pattern) {
        return PATTERN_PART
                .matcher(pattern)
                .replaceAll(part -> Matcher.quoteReplacement(Optional.ofNullable(part.group(1))
                        .or(() -> Optional.ofNullable(STRPTIME.get(part.group())))
                        .orElseThrow(() -> new EvenJoinException(
                                ErrorCode.BAD_OPTION,
                                "DuckDB has nothing like '" + part.group() + "' in the format '" + pattern + "'.",
                                "Join again with that column as text; nothing was verified."))));
    }
}
