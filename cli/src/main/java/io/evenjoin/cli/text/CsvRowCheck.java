package io.evenjoin.cli.text;

import io.evenjoin.storage.definition.ReadOptions;
import java.util.List;
import java.util.Objects;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.fs.Path;

/** Refuses a record of a CSV that is not one row of its table: a part of one, several, or the start of another file. */
final class CsvRowCheck {
    private static final String BLANKS = " \t\u00A0\u200B";
    private static final String IF_CONCATENATED = "To read several files as one table, give their folder.";

    private final String separator;
    private final boolean hasHeader;

    /** Databases and awk separate by tabs or bars, and quote nothing. With commas and semicolons, quotes are the rule. */
    private final boolean mayBeUnquoted;

    /** @param options the given ones, completed by {@link CsvDialect} */
    CsvRowCheck(ReadOptions given, ReadOptions options) {
        separator = options.find("sep").orElseThrow();
        hasHeader = options.flag("header", true);
        mayBeUnquoted = given.find("quote").isEmpty() && !separator.matches("[,;]");
    }

    /** @param first the file's first record */
    void requireLaterRow(String[] fields, Path file, long line, String[] first, long firstLine) {
        if (hasHeader && spellsHeader(fields, first)) {
            throw TextErrors.atLine(
                    file,
                    line,
                    "repeats the header.",
                    "Delete it. " + IF_CONCATENATED
                            + " If it is a row, give the options header=false, skipRows=1 and a schema with all columns.");
        }
        if (fields[0] != null && (fields[0].startsWith("\uFEFF") || fields[0].equals(CsvDialect.EXCELS_HINT))) {
            throw TextErrors.atLine(
                    file,
                    line,
                    "begins like another file, with a byte-order mark or with sep=.",
                    "Delete that, and any header after it. " + IF_CONCATENATED);
        }
        if (fields.length != first.length) {
            throw TextErrors.atLine(
                    file,
                    line,
                    "has %d fields, but line %d has %d.".formatted(fields.length, firstLine, first.length),
                    "Give each row all its fields, and quote those that hold the separator. " + CsvSurvey.IF_TITLED);
        }
        requireOneRow(fields, file, line);
    }

    /** A record of several lines is ambiguous if two of them would be whole rows without the quotes. */
    void requireOneRow(String[] fields, Path file, long line) {
        if (!mayBeUnquoted || !spansLines(fields)) {
            return;
        }
        List<String> lines = StringUtils.join(fields, separator).lines().toList();
        long rows = lines.stream()
                .filter(each -> StringUtils.countMatches(each, separator) == fields.length - 1)
                .count();
        if (rows > 1) {
            throw TextErrors.atLine(
                    file,
                    line,
                    "opens a quote that makes one row of all up to line " + (line + lines.size() - 1) + ".",
                    TextErrors.IF_UNQUOTED + " If it is one row, give --option 'quote=\"'.");
        }
    }

    private static boolean spansLines(String[] fields) {
        for (String field : fields) {
            if (field != null && (field.indexOf('\n') >= 0 || field.indexOf('\r') >= 0)) {
                return true;
            }
        }
        return false;
    }

    private static boolean spellsHeader(String[] fields, String[] header) {
        boolean isEqual = fields.length == header.length;
        for (int i = 0; isEqual && i < fields.length; i++) {
            isEqual = name(fields[i]).equalsIgnoreCase(name(header[i]));
        }
        return isEqual;
    }

    private static String name(String field) {
        return StringUtils.strip(Objects.toString(field, ""), BLANKS);
    }
}
