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

    CsvRecords(Path file, ReadOptions options, Configuration hadoop) throws IOException {
        this(InputText.open(file, options, hadoop), options, 0);
    }

    /** @param width how many fields the record before this text has, or 0 at the start of a file */
    CsvRecords(BufferedReader text, ReadOptions options, int width) throws IOException {
        this.width = width;
        String separator = options.find("sep").orElseThrow();
        char quote = options.find("quote").orElseThrow().charAt(0);
        char escape = options.find("escape").orElseThrow().charAt(0);
        skippedLines = options.skippedLines();
        trims = options.flag("trim", false);
        CSVFormat format = CSVFormat.RFC4180
                .builder()
                .setDelimiter(separator)
                .setQuote(quote)
                .setQuoteMode(QuoteMode.ALL_NON_NULL)
                .setIgnoreSurroundingSpaces(trims)
                .get();
        parser = format.parse(escape == quote ? text : new DoubledQuotes(text, separator, quote, escape));
        records = parser.iterator();
    }

    /** The next record's fields, or null at the end. */
    String[] next() {
        for (line = nextLine(); records.hasNext(); line = nextLine()) {
            String[] fields = records.next().values();
            if (trims) {
                Arrays.setAll(fields, i -> StringUtils.defaultIfEmpty(StringUtils.strip(fields[i], " \t"), null));
            }
            // Blanks alone are a value only in a table of one column.
            if (fields.length > 1 || (width == 1 ? fields[0] != null : StringUtils.isNotBlank(fields[0]))) {
                width = fields.length;
                return fields;
            }
        }
        return null;
    }

    /** The line on which the latest record starts. */
    long line() {
        return line;
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }

    private long nextLine() {
        return skippedLines + parser.getCurrentLineNumber() + 1;
    }
}
