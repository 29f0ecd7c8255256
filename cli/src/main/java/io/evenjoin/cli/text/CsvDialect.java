package io.evenjoin.cli.text;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.definition.ReadOptions;
import io.evenjoin.storage.table.InputText;
import io.evenjoin.storage.table.TableFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/** Completes a CSV's options by the first line of each file. Where that allows two readings, the user must choose. */
final class CsvDialect {
    private static final List<String> SEPARATORS = List.of(",", ";", "\t", "|");
    static final String EXCELS_HINT = "sep=";

    private static final int MOST_TITLE_LINES = 100;

    private record OfFile(Path file, ReadOptions options) {
        void requireSameIn(OfFile other) {
            if (options.skippedLines() < other.options.skippedLines()) {
                other.requireSameIn(this);
            } else if (options.skippedLines() > other.options.skippedLines()) {
                throw new EvenJoinException(
                        ErrorCode.MALFORMED_INPUT,
                        file + " begins with a line such as sep=; and " + other.file + " does not.",
                        "Give that line to all the table's files, or to none.");
            } else if (!options.equals(other.options)) {
                throw ambiguous(
                        other.file,
                        "has another separator than that of " + file + ".",
                        "Give all the table's files the same header and separator.");
            }
        }
    }

    private CsvDialect() {}

    /**
     * The options, with {@code sep}, {@code quote} and {@code escape} among them. Each file must give the same. The last two
     * are empty if no field is quoted.
     */
    static ReadOptions complete(ReadOptions given, TableFiles table, Configuration hadoop) throws IOException {
        boolean isUnquoted = given.find("quote").filter(String::isEmpty).isPresent();
        String quote = isUnquoted ? "" : character(given, "quote", "\"");
        if (isUnquoted && given.find("escape").isPresent()) {
            throw given.invalid("escape", "it only together with a quote");
        }
        ReadOptions options =
                given.with(Map.of("quote", quote, "escape", isUnquoted ? "" : character(given, "escape", quote)));
        List<OfFile> dialects = TextErrors.readAll(table, given.encoding(), file -> {
                    List<String> lines = firstLines(file, options, hadoop);
                    return lines.isEmpty()
                            ? Optional.<OfFile>empty()
                            : Optional.of(new OfFile(file, complete(options, lines, file)));
                })
                .stream()
                .flatMap(Optional::stream)
                .toList();
        if (dialects.isEmpty()) {
            return complete(options, List.of(""), table.root());
        }
        dialects.forEach(dialects.get(0)::requireSameIn);
        return dialects.get(0).options();
    }

    /** Quoted fields are blotted out, since they may hold any separator. */
    private static List<String> firstLines(Path file, ReadOptions options, Configuration hadoop) throws IOException {
        String quote = options.find("quote").orElseThrow();
        Pattern quoted = Pattern.compile(Pattern.quote(quote) + ".*?" + Pattern.quote(quote));
        try (BufferedReader text = InputText.open(file, options, hadoop)) {
            return text.lines()
                    .filter(each -> !each.isBlank())
                    .limit(MOST_TITLE_LINES)
                    .map(each -> quote.isEmpty() ? each : quoted.matcher(each).replaceAll("_"))
                    .toList();
        }
    }

    private static ReadOptions complete(ReadOptions given, List<String> lines, Path file) {
        String line = lines.get(0);
        boolean isHint = line.matches(EXCELS_HINT + ".");
        ReadOptions options = isHint ? given.with(Map.of("skipRows", String.valueOf(given.skippedLines() + 1))) : given;
        String separator = given.find("sep")
                .map(text -> text.replace("\\t", "\t"))
                .orElseGet(() -> isHint ? line.substring(EXCELS_HINT.length()) : separatorIn(line, lines, file));
        if (!separator.matches("[^\\\\\r\n]+")
                || StringUtils.containsAny(
                        separator, given.find("quote").orElseThrow().toCharArray())) {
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
