package io.evenjoin.reference.convert;

import io.evenjoin.storage.definition.ReadOptions;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import org.apache.commons.lang3.StringUtils;

/**
 * Copies a CSV without what DuckDB refuses or reads in its own way: mixed line ends, lines of blanks, and blanks before
 * a quote. Quoted fields pass unchanged.
 */
final class TidyCsv {
    private final String separator;
    private final String quote;
    private final String escape;
    private final boolean trims;
    private final boolean hasOneColumn;
    private final StringBuilder field = new StringBuilder();
    private boolean isFirstField = true;
    private boolean startsQuoted;

    TidyCsv(ReadOptions options, int columns) {
        separator = options.find("sep").orElseThrow();
        quote = options.find("quote").orElseThrow();
        escape = options.find("escape").orElseThrow();
        trims = options.flag("trim", false);
        hasOneColumn = columns == 1;
    }

    void copy(Reader source, Writer target) throws IOException {
        boolean isInQuotes = false;
        for (int character = source.read(); character >= 0; character = source.read()) {
            if (!isInQuotes && (character == '\r' || character == '\n')) {
                endLine(target);
                continue;
            }
            if (quote.indexOf(character) >= 0) {
                startsQuoted |= trims ? StringUtils.isBlank(field) : field.isEmpty();
                isInQuotes = startsQuoted && !isInQuotes;
            } else if (isInQuotes && character == escape.charAt(0)) {
                field.append(escape);
                character = source.read();
            }
            field.append((char) character);
            int end = field.length() - separator.length();
            if (!isInQuotes && field.indexOf(separator, end) >= 0) {
                field.setLength(end);
                target.append(takeField()).append(separator);
                isFirstField = false;
            }
        }
        endLine(target);
    }

    private void endLine(Writer target) throws IOException {
        boolean isEmpty = isFirstField && ((hasOneColumn && !trims) ? field.isEmpty() : StringUtils.isBlank(field));
        String last = takeField();
        if (!isEmpty) {
            target.append(last).append('\n');
        }
        isFirstField = true;
    }

    private String takeField() {
        String text = (trims || startsQuoted) ? field.toString().strip() : field.toString();
        field.setLength(0);
        startsQuoted = false;
        if (!text.startsWith(" ") || quote.isEmpty()) {
            return text;
        }
        String escaped = escape.equals(quote) ? text : text.replace(escape, escape + escape);
        return quote + escaped.replace(quote, escape + quote) + quote;
    }
}
