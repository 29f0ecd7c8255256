package io.evenjoin.reference.convert;

import static io.evenjoin.reference.duckdb.DuckDb.identifier;
import static io.evenjoin.reference.duckdb.DuckDb.literal;

import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.definition.ReadOptions;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Builds the SQL with which DuckDB reads a CSV file as text, and then casts its columns. */
record CsvQuery(ReadOptions options) {
    String of(Path file, Map<String, String> types) {
        return """
                SELECT %s FROM read_csv(%s, auto_detect = false, hive_partitioning = false, allow_quoted_nulls = false,
                    header = %s, sep = %s, quote = %s, escape = %s, columns = {%s})""".formatted(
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
                        .collect(Collectors.joining(", ")));
    }

    private String field(String name) {
        return options.flag("trim", false) ? "trim(" + identifier(name) + ", ' \t')" : identifier(name);
    }

    private String value(String name, String type) {
        String text = options.find("nullValue")
                .map(value -> "nullif(" + field(name) + ", " + literal(value) + ")")
                .orElse(field(name));
        if (type.equals("VARCHAR")) {
            return text;
        }
        String filled = "nullif(" + text + ", '')";
        if (isDeclared(name)) {
            return new TextCasts(options).of(filled, type);
        }
        String cast = new TextCasts(ReadOptions.NONE).of(filled, type);
        if (!type.matches("BIGINT|DECIMAL.*")) {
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

    private boolean isDeclared(String name) {
        return Pattern.compile("(?iu)(^|,)\\s*(" + Pattern.quote(name) + "[\\s:]|"
                        + Pattern.quote(ColumnNames.quoted(name)) + ")")
                .matcher(options.find("schema").orElse(""))
                .find();
    }

    /** The SQL of a number's text without the zeros that end its fraction. */
    private static String digits(String text) {
        return "regexp_replace(" + text + ", '(\\.\\d*[1-9])0+$|\\.0+$', '\\1')";
    }
}
