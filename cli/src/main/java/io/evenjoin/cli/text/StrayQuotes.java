package io.evenjoin.cli.text;

import io.evenjoin.storage.definition.ReadOptions;
import java.util.List;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.fs.Path;

/**
 * Finds where two quotes may have merged rows of a file that quotes nothing: a record of which several lines would each be a
 * whole row. Databases and awk write such files with tabs or bars. With commas and semicolons quoting is the rule, so there
 * one record that needs its quotes settles the matter.
 */
final class StrayQuotes {
    private final String separator;
    private final boolean isQuotingUsual;
    private boolean isSettled;
    private long firstLine;
    private long lastLine;

    /** @param options the given ones, completed by {@link CsvDialect} */
    StrayQuotes(ReadOptions given, ReadOptions options) {
        separator = options.find("sep").orElseThrow();
        isQuotingUsual = separator.matches("[,;]");
        isSettled = given.find("quote").isPresent() || given.find("escape").isPresent();
    }

    void add(String[] record, long line) {
        if (isSettled || !dependsOnQuotes(record)) {
            return;
        }
        // A line that has only the closing quote is not empty.
        List<String> lines =
                ('"' + StringUtils.join(record, separator) + '"').lines().toList();
        long rows = lines.stream()
                .filter(each -> !each.isEmpty() && StringUtils.countMatches(each, separator) == record.length - 1)
                .count();
        isSettled = isQuotingUsual
                && rows < lines.stream().filter(each -> !each.isEmpty()).count();
        if (rows > 1 && firstLine == 0) {
            firstLine = line;
            lastLine = line + lines.size() - 1;
        }
    }

    void requireNoneIn(Path file) {
        if (!isSettled && firstLine > 0) {
            throw TextErrors.atLine(
                    file,
                    firstLine,
                    "opens a quote that makes one row of all up to line " + lastLine + ".",
                    TextErrors.IF_UNQUOTED + " If it is one row, give --option 'quote=\"'.");
        }
    }

    private boolean dependsOnQuotes(String[] record) {
        for (String field : record) {
            if (field != null && (field.indexOf('\n') >= 0 || field.indexOf('\r') >= 0 || field.contains(separator))) {
                return true;
            }
        }
        return false;
    }
}
