package io.evenjoin.cli.text;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.definition.ReadOptions;
import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.table.InputText;
import io.evenjoin.storage.table.TableFiles;
import io.evenjoin.storage.text.TextFile;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.compress.CompressionCodecFactory;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;

/** Checks every record of a CSV file, and notes what its columns hold. */
public final class CsvSurvey {
    static final String IF_TITLED = "If a title comes before the header, skip its lines with --option skipRows=N.";

    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final long RANGE_BYTES = 4 << 20;

    private final Path file;
    private final ReadOptions options;
    private final StrayQuotes quotes;
    private final DeclaredTypes declared;
    private final List<String> names = new ArrayList<>();
    private final List<CsvColumn> columns = new ArrayList<>();
    private final List<Optional<Predicate<String>>> checks = new ArrayList<>();
    private final String nullValue;
    private final String quoting;
    private boolean isPlain;

    /** @param options the given ones, completed by {@link CsvDialect} */
    private record Reading(ReadOptions options, ReadOptions given, DeclaredTypes declared) {}

    private CsvSurvey(Path file, Reading reading) {
        this.file = file;
        options = reading.options();
        quotes = new StrayQuotes(reading.given(), options);
        declared = reading.declared();
        nullValue = options.find("nullValue").orElse(null);
        quoting = options.find("quote").orElseThrow() + options.find("escape").orElseThrow();
        isPlain = CsvFormat.isPlain(options);
    }

    public static TextLayout of(
            TableFiles table, ReadOptions given, ReadOptions defaults, ZoneId zone, Configuration hadoop)
            throws IOException {
        ReadOptions options = CsvDialect.complete(defaults.with(given.values()), table, hadoop);
        DeclaredTypes declared = new DeclaredTypes(options, zone);
        List<CsvSurvey> files = ofEach(table, new Reading(options, given, declared), hadoop);
        CsvSurvey all = files.stream()
                .filter(each -> !each.names.isEmpty())
                .reduce(CsvSurvey::add)
                .orElseThrow(() -> new EvenJoinException(
                        ErrorCode.MALFORMED_INPUT,
                        table.root() + " has no header.",
                        "Even an empty table needs one, for its columns."));
        Set<String> declaredNames =
                all.names.stream().filter(name -> declared.of(name).isPresent()).collect(Collectors.toSet());
        return layout(files, all.schema(), declaredNames, options);
    }

    private static List<CsvSurvey> ofEach(TableFiles table, Reading reading, Configuration hadoop) throws IOException {
        ReadOptions options = reading.options();
        Map<Path, CsvSurvey> large = new HashMap<>();
        long shareOfACore = table.files().stream().mapToLong(FileStatus::getLen).sum() / CORES;
        for (FileStatus file : table.files()) {
            if (file.getLen() > Math.max(RANGE_BYTES, shareOfACore) && isCutAtLines(file.getPath(), options, hadoop)) {
                inRanges(file, reading, hadoop).ifPresent(survey -> large.put(file.getPath(), survey));
            }
        }
        return TextErrors.readAll(
                table,
                options.encoding(),
                file -> large.containsKey(file) ? large.get(file) : new CsvSurvey(file, reading).read(hadoop));
    }

    private static TextLayout layout(
            List<CsvSurvey> files, StructType schema, Set<String> declaredNames, ReadOptions options) {
        // Spark's reader applies a pattern to every column of its type.
        boolean needsTwoPatterns = Stream.of(schema.fields())
                .anyMatch(column -> !declaredNames.contains(column.name())
                        && TimePattern.of(column.dataType(), options).isPresent());
        Set<Path> notPlain = files.stream()
                .filter(each -> !each.isPlain || needsTwoPatterns)
                .map(each -> each.file)
                .collect(Collectors.toSet());
        return new TextLayout(
                schema,
                options,
                new CsvFormat(options, declaredNames, notPlain),
                options.with(TextLayout.STRICT)
                        .with(Map.of("header", String.valueOf(options.flag("header", true)), "multiLine", "false"))
                        .values());
    }

    private static boolean isCutAtLines(Path file, ReadOptions options, Configuration hadoop) {
        return options.encoding().equals(StandardCharsets.UTF_8)
                && new CompressionCodecFactory(hadoop).getCodec(file) == null;
    }

    /**
     * Reads one file on all cores. A range that begins with a record and has no error also ends with one, and so the
     * next range begins with one.
     *
     * @return empty if a range fails. Only a reading from the start can tell whether it was cut inside a quoted field,
     *     or else on which line the error is.
     */
    private static Optional<CsvSurvey> inRanges(FileStatus file, Reading reading, Configuration hadoop)
            throws InterruptedIOException {
        try (CsvRecords start = new CsvRecords(file.getPath(), reading.options(), hadoop)) {
            String[] first = start.next();
            if (first == null) {
                return Optional.empty();
            }
            return Concurrently.map(
                            LineRange.of(file, RANGE_BYTES, hadoop),
                            CORES,
                            range -> new CsvSurvey(range.file(), reading).read(range, first, hadoop))
                    .stream()
                    .reduce((earlier, later) -> {
                        earlier.isPlain &= later.isPlain;
                        return earlier.add(later);
                    });
        } catch (InterruptedIOException interrupted) {
            throw interrupted;
        } catch (IOException | UncheckedIOException | EvenJoinException inSomeRange) {
            return Optional.empty();
        }
    }

    private CsvSurvey read(Configuration hadoop) throws IOException {
        try (CsvRecords records = new CsvRecords(file, options, hadoop)) {
            return readFromStart(records);
        }
    }

    private CsvSurvey read(LineRange range, String[] first, Configuration hadoop) throws IOException {
        try (FSDataInputStream stored = file.getFileSystem(hadoop).open(file)) {
            BufferedReader text = range.textIn(stored);
            if (range.start() == 0) {
                return readFromStart(new CsvRecords(InputText.afterTitle(text, options), options, 0));
            }
            nameColumns(first, options.flag("header", true), 1);
            return readRest(new CsvRecords(text, options, first.length), first, 1);
        }
    }

    private CsvSurvey readFromStart(CsvRecords records) {
        boolean hasHeader = options.flag("header", true);
        String[] first = records.next();
        long firstLine = records.line();
        isPlain &= first != null && firstLine == 1 && CsvFormat.isPlain(first, quoting);
        if (first == null) {
            return this;
        }
        quotes.add(first, firstLine);
        nameColumns(first, hasHeader, firstLine);
        if (!hasHeader) {
            addRecord(first, firstLine);
        }
        return readRest(records, first, firstLine);
    }

    private CsvSurvey readRest(CsvRecords records, String[] first, long firstLine) {
        boolean hasHeader = options.flag("header", true);
        for (String[] fields = records.next(); fields != null; fields = records.next()) {
            CsvRowCheck.requireLaterRow(fields, file, records.line(), first, firstLine, hasHeader);
            quotes.add(fields, records.line());
            addRecord(fields, records.line());
        }
        quotes.requireNoneIn(file);
        isPlain &= !records.hasSkippedBlanks();
        return this;
    }

    private void nameColumns(String[] first, boolean isHeader, long line) {
        // UTF-16 without a mark is valid UTF-8, in which every other character is NUL.
        if (Stream.of(first).anyMatch(field -> field != null && field.indexOf(0) >= 0)) {
            throw TextErrors.otherEncoding(file, options.encoding());
        }
        if (isHeader && first.length > 1 && Stream.of(first).skip(1).allMatch(StringUtils::isBlank)) {
            throw TextErrors.atLine(
                    file, line, "should name the columns, but has no name after its first field.", IF_TITLED);
        }
        boolean isNamedBySchema = !isHeader
                && declared.names().size() == first.length
                && !declared.names().stream().allMatch(name -> name.matches("_c\\d+"));
        for (int i = 0; i < first.length; i++) {
            String given = isHeader ? TextFile.strip(Objects.toString(first[i], "")) : "";
            String name = isNamedBySchema ? declared.names().get(i) : StringUtils.defaultIfEmpty(given, "_c" + i);
            if (ColumnNames.find(name, names).isPresent()) {
                throw TextErrors.atLine(
                        file,
                        line,
                        "names two columns '" + name + "'.",
                        "Rename one. If the file has no header, give --option header=false.");
            }
            names.add(name);
            columns.add(new CsvColumn());
            checks.add(declared.of(name).map(declared::fits));
        }
    }

    private void addRecord(String[] fields, long line) {
        isPlain = isPlain && CsvFormat.isPlain(fields, quoting);
        for (int i = 0; i < fields.length; i++) {
            String value = fields[i];
            if (value == null || value.equals(nullValue)) {
                continue;
            }
            if (checks.get(i).isEmpty()) {
                columns.get(i).add(value);
            } else if (!value.isEmpty() && !checks.get(i).get().test(value)) {
                throw declared.misfit(file, line, names.get(i), value);
            }
        }
    }

    private CsvSurvey add(CsvSurvey other) {
        if (!names.equals(other.names)) {
            throw new EvenJoinException(
                    ErrorCode.MALFORMED_INPUT,
                    "%s has the columns %s, but %s has %s.".formatted(other.file, other.names, file, names),
                    "Give all the table's files the same header and separator.");
        }
        IntStream.range(0, names.size()).forEach(i -> columns.get(i).add(other.columns.get(i)));
        return this;
    }

    private StructType schema() {
        declared.requireAmong(names, file);
        boolean infers = options.flag("inferSchema", true);
        return DataTypes.createStructType(IntStream.range(0, names.size())
                .mapToObj(i -> infers && declared.of(names.get(i)).isEmpty()
                        ? columns.get(i).field(names.get(i))
                        : DataTypes.createStructField(
                                names.get(i), declared.of(names.get(i)).orElse(DataTypes.StringType), true))
                .toList());
    }
}
