package io.evenjoin.cli.text;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.definition.ReadOptions;
import io.evenjoin.storage.table.InputText;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/** Completes a CSV's options by its first line. Where that allows two readings, the user must choose. */
final class CsvDialect {
    private static final List<String> SEPARATORS = List.of(",", ";", "\t", "|");
    private static final String EXCELS_HINT = "sep=";

    private static final int MOST_TITLE_LINES = 100;

    private CsvDialect() {}

    /** The options, with {@code sep}, {@code quote} and {@code escape} among them. */
    static ReadOptions complete(ReadOptions given, Path file, Configuration hadoop) throws IOException {
        String quote = character(given, "quote", "\"");
        ReadOptions options = given.with(Map.of("quote", quote, "escape", character(given, "escape", quote)));
        List<String> lines;
        try (BufferedReader text = InputText.open(file, options, hadoop)) {
            lines = text.lines()
                    .filter(each -> !each.isBlank())
                    .limit(MOST_TITLE_LINES)
                    .map(each -> each.replaceAll(Pattern.quote(quote) + ".*?" + Pattern.quote(quote), "_"))
                    .toList();
        }
        String line = lines.isEmpty() ? "" : lines.get(0);
        if (line.matches(EXCELS_HINT + ".")) {
            options = options.with(Map.of("skipRows", String.valueOf(options.skippedLines() + 1)));
        }
        String separator = given.find("sep")
                .map(text -> text.replace("\\t", "\t"))
                .orElseGet(() -> separatorIn(line, lines, file));
        if (!separator.matches("[^\\\\\r\n]+") || separator.contains(quote)) {
            throw given.invalid("sep", "one such as ';' or '\\t'");
        }
        List<String> fields = List.of(line.split(Pattern.quote(separator), -1));
        if (given.find("trim").isEmpty()
                && fields.size() > 1
                && fields.stream().skip(1).allMatch(field -> field.startsWith(" "))) {
            throw ambiguous(
                    file,
                    "has a blank after each separator.",
                    "Give --option trim=true to drop the blanks around values, or trim=false to keep them.");
        }
        return options.with(Map.of("sep", separator));
    }

    private static String separatorIn(String line, List<String> lines, Path file) {
        List<String> found = SEPARATORS.stream().filter(line::contains).toList();
        if (found.size() > 1) {
            throw ambiguous(
                    file,
                    "has '" + String.join("' and '", found).replace("\t", "\\t")
                            + "', and either may be the separator.",
                    "Say which, as in --option 'sep=;'.");
        }
        if (found.isEmpty() && SEPARATORS.stream().skip(1).anyMatch(String.join("", lines)::contains)) {
            throw ambiguous(
                    file,
                    "has no separator, but later lines have one.",
                    "If the table has one column, give --option sep=, to say so.");
        }
        return found.isEmpty() ? "," : found.get(0);
    }

    private static String character(ReadOptions options, String name, String byDefault) {
        String value = options.find(name).orElse(byDefault);
        if (!value.matches("\\p{Punct}")) {
            throw options.invalid(name, "one character of punctuation");
        }
        return value;
    }

    private static EvenJoinException ambiguous(Path file, String problem, String remedy) {
        return new EvenJoinException(
                ErrorCode.MALFORMED_INPUT,
                "The first line of " + file + " " + problem,
                remedy + " " + CsvSurvey.IF_TITLED);
    }
}
