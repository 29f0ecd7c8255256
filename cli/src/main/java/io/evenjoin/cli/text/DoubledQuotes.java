package io.evenjoin.cli.text;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;

/**
 * Rewrites the CSV of Spark's writer, which escapes quotes inside a quoted field, as one that doubles them. The escapes
 * of Commons CSV are others: they would turn the unquoted {@code C:\new} into two lines.
 */
final class DoubledQuotes extends Reader {
    private final BufferedReader text;
    private final char quote;
    private final char escape;
    private final String beforeField;
    private int previous = '\n';
    private boolean isQuoted;
    private boolean owesQuote;

    DoubledQuotes(BufferedReader text, String separator, char quote, char escape) {
        this.text = text;
        this.quote = quote;
        this.escape = escape;
        beforeField = "\r\n" + quote + separator.charAt(separator.length() - 1);
    }

    @Override
    public int read(char[] target, int offset, int length) throws IOException {
        for (int count = 0; count < length; count++) {
            previous = next();
            if (previous < 0) {
                return count == 0 ? -1 : count;
            }
            target[offset + count] = (char) previous;
        }
        return length;
    }

    @Override
    public void close() throws IOException {
        text.close();
    }

    private int next() throws IOException {
        if (owesQuote) {
            owesQuote = false;
            return quote;
        }
        int character = text.read();
        if (character == quote) {
            isQuoted = !isQuoted && beforeField.indexOf(previous) >= 0;
        } else if (character == escape && isQuoted) {
            text.mark(1);
            int escaped = text.read();
            if (escaped == quote || escaped == escape) {
                owesQuote = escaped == quote;
                return escaped;
            }
            text.reset();
        }
        return character;
    }
}
