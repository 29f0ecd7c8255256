package io.evenjoin.cli.text;

import io.evenjoin.storage.definition.ReadOptions;
import io.evenjoin.storage.table.InputText;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.Iterator;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.apache.commons.lang3.CharUtils;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/** The records of one CSV file, as RFC 4180 has them. An empty field is null unless it is quoted. Empty lines are skipped. */
final class CsvRecords implements Closeable {
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;
    private final int skippedLines;
    private final boolean trims;
    private int width;
    private long line;
    private boolean hasSkippedBlanks;

    CsvRecords(Path file, ReadOptions options, Configuration hadoop) throws IOException {
        this(InputText.open(file, options, hadoop), options, 0);
    }

    /** @param width how many fields the record before this text has, or 0 at the start of a file */
    CsvRecords(BufferedReader text, ReadOptions options, int width) throws IOException {
        this.width = width == 0 && !options.flag("header", true) ? 1 : width;
        String separator = options.find("sep").orElseThrow();
        String quote = options.find("quote").orElseThrow();
        String escape = options.find("escape").orElseThrow();
        skippedLines = options.skippedLines();
        trims = options.flag("trim", false);
        CSVFormat format = CSVFormat.RFC4180
                .builder()
                .setDelimiter(separator)
                .setQuote(CharUtils.toCharacterObject(quote))
                .setQuoteMode(QuoteMode.ALL_NON_NULL)
                .setIgnoreSurroundingSpaces(trims)
                .get();
        parser = format.parse(
                escape.equals(quote) ? text : new DoubledQuotes(text, separator, quote.charAt(0), escape.charAt(0)));
        records = parser.iterator();
    }

    /** The next record's fields, or null at the end. */
    String[] next() {
        for (line = nextLine(); records.hasNext(); line = nextLine()) {
            String[] fields = records.next().values();
            // Blanks alone are a value only in a table of one column.
            boolean isOfBlanks = width != 1 && StringUtils.isNotEmpty(fields[0]) && fields[0].isBlank();
            if (fields.length == 1 && (fields[0] == null || isOfBlanks)) {
                hasSkippedBlanks |= isOfBlanks;
                continue;
            }
            if (trims) {
                Arrays.setAll(fields, i -> StringUtils.strip(fields[i], " \t"));
            }
            width = fields.length;
            return fields;
        }
        return null;
    }

    /** The line on which the latest record starts. */
    long line() {
        return line;
    }

    /** Whether it has skipped a line that is not quite empty, which Spark might take for a row. */
    boolean hasSkippedBlanks() {
        return hasSkippedBlanks;
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }

    private long nextLine() {
        return skippedLines + parser.getCurrentLineNumber() + 1;
    }
}
