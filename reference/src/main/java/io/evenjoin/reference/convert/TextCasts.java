package io.evenjoin.reference.convert;

import static io.evenjoin.reference.duckdb.DuckDb.literal;
import static java.util.Map.entry;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.definition.ReadOptions;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Builds the SQL that casts text, by the formats of dates and timestamps that the options give. */
record TextCasts(ReadOptions options) {
    private static final Map<String, String> FORMAT_OPTIONS =
            Map.of("DATE", "dateFormat", "TIMESTAMP", "timestampNTZFormat", "TIMESTAMPTZ", "timestampFormat");

    private static final Pattern PATTERN_PART = Pattern.compile("'([^']*)'|(\\p{Alpha})\\2*");

    private static final Map<String, String> STRPTIME = Map.ofEntries(
            entry("yyyy", "%Y"),
            entry("yy", "%y"),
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

    static boolean isTime(String type) {
        return FORMAT_OPTIONS.containsKey(type);
    }

    String of(String text, String type) {
        String parsed = Optional.ofNullable(FORMAT_OPTIONS.get(type))
                .flatMap(options::find)
                .map(pattern -> "strptime(" + text + ", " + literal(strptime(pattern)) + ")")
                .orElse(text);
        String cast = "CAST(" + parsed + " AS " + type + ")";
        if (!type.matches("DATE|DECIMAL[^\\[]*")) {
            return cast;
        }
        // DuckDB would round a number and cut a time off a date, and so approve a job that had done the same.
        return "CASE WHEN TRY(%1$s::VARCHAR::%3$s <> %2$s::VARCHAR::%3$s) THEN error(%4$s || %5$s) ELSE %1$s END"
                .formatted(
                        cast,
                        parsed,
                        type.equals("DATE") ? "TIMESTAMP" : "DOUBLE",
                        literal("The type " + type + " changes the value "),
                        text);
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
