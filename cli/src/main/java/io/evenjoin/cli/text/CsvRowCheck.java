package io.evenjoin.cli.text;

import java.util.Objects;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.fs.Path;

/** Refuses a record of a CSV that is no row of its table: a ragged one, or the start of another file. */
final class CsvRowCheck {
    private static final String BLANKS = " \t\u00A0\u200B";
    private static final String IF_CONCATENATED = "To read several files as one table, give their folder.";

    private CsvRowCheck() {}

    /** @param first the file's first record */
    static void requireLaterRow(
            String[] fields, Path file, long line, String[] first, long firstLine, boolean hasHeader) {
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
    }

    /** In any order, since another file's columns may have been moved. */
    private static boolean spellsHeader(String[] fields, String[] header) {
        return fields.length == header.length && hasAll(header, fields) && hasAll(fields, header);
    }

    private static boolean hasAll(String[] names, String[] wanted) {
        boolean isFound = true;
        for (int i = 0; isFound && i < wanted.length; i++) {
            String name = name(wanted[i]);
            isFound = false;
            for (int j = 0; !isFound && j < names.length; j++) {
                isFound = name.equalsIgnoreCase(name(names[j]));
            }
        }
        return isFound;
    }

    private static String name(String field) {
        return StringUtils.strip(Objects.toString(field, ""), BLANKS);
    }
}
