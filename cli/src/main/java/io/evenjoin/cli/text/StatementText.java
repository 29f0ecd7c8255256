package io.evenjoin.cli.text;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import io.evenjoin.cli.schema.UnreadableColumns;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.script.TextReader;
import io.evenjoin.storage.definition.ReadOptions;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.io.function.Uncheck;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.csv.CSVFileFormat;

/** Gives a batch's statements the surveys and the reader of {@code join}. Their tables keep Spark's columns and defaults. */
public final class StatementText implements TextReader {
    /** Those that the surveys know, and those that change nothing in how a file is read. */
    private static final Pattern KNOWN_OPTIONS = Pattern.compile(
            "(?i)mode|inferSchema|header|sep|quote|escape|encoding|nullValue|multiLine|(date|timestamp|timestampNTZ)Format"
                    + "|path|basePath|pathGlobFilter|recursiveFileLookup|modified(Before|After)|partitionOverwriteMode"
                    + "|compression|codec|quoteAll|ignoreNullFields|maxRecordsPerFile"
                    + "|samplingRatio|preferDate|prefersDecimal|primitivesAsString|inferTimestamp|dropFieldIfAllNull");

    private static final ReadOptions CSV_DEFAULTS =
            new ReadOptions(Map.of("header", "false", "sep", ",", "nullValue", "", "trim", "false"));

    /** Many lines may read the same files. */
    private final Map<List<Object>, TextLayout> layouts = new HashMap<>();

    @Override
    public synchronized Optional<HadoopFsRelation> survey(
            HadoopFsRelation table, List<FileStatus> files, Set<String> used, boolean isDeclared) {
        ReadOptions options = new ReadOptions(asJava(table.options()));
        TableColumns columns = new TableColumns(table.dataSchema(), used, isDeclared);
        if (files.isEmpty()
                || files.stream().anyMatch(file -> file.getPath().getName().matches("(?i).*\\.(zstd?|gzip)"))) {
            return Optional.empty();
        }
        if (!needsSparksReader(table, options)) {
            return Optional.of(readBy(surveyed(table, files, options, columns), table));
        }
        // The survey ignores Spark's own options. So its failure proves nothing, but its marks hold.
        try {
            TextLayout found = surveyed(table, files, options.with(Map.of("trim", "true")), columns);
            return Optional.of(readBy(
                    new TextLayout(
                            found.columns(),
                            options,
                            table.fileFormat(),
                            options.with(SPARKS_CHECKS).values()),
                    table));
        } catch (RuntimeException underOtherOptions) {
            return Optional.empty();
        }
    }

    private TextLayout surveyed(
            HadoopFsRelation table, List<FileStatus> files, ReadOptions options, TableColumns columns) {
        List<String> versions = files.stream()
                .map(file -> file.getPath() + " " + file.getLen() + " " + file.getModificationTime())
                .toList();
        return layouts.computeIfAbsent(
                List.of(versions, isCsv(table), options, columns, zoneOf(table)),
                any -> Uncheck.get(() -> layout(table, files, options, columns)));
    }

    private static HadoopFsRelation readBy(TextLayout layout, HadoopFsRelation table) {
        return new HadoopFsRelation(
                table.location(),
                table.partitionSchema(),
                layout.columns(),
                table.bucketSpec(),
                layout.format(),
                scala.collection.immutable.Map.from(asScala(layout.sparkOptions())),
                table.sparkSession());
    }

    @Override
    public void requireSoundUseIn(LogicalPlan query) {
        UnreadableColumns.requireNoneIn(query);
    }

    private static boolean needsSparksReader(HadoopFsRelation table, ReadOptions options) {
        boolean hasSessionsZone =
                options.find("timeZone").equals(Optional.of(zoneOf(table).getId()));
        return !options.values().keySet().stream()
                        .filter(name -> !(hasSessionsZone && name.equals("timezone")))
                        .allMatch(KNOWN_OPTIONS.asMatchPredicate())
                || !options.find("sep").orElse(",").matches("\\\\t|[^\\\\]+")
                || !(options.find("quote").orElse("\"") + escapeOf(options)).matches("(\\p{Punct}{2})?")
                || !table.sparkSession()
                        .conf()
                        .get("spark.sql.legacy.timeParserPolicy")
                        .equalsIgnoreCase("CORRECTED");
    }

    private static TextLayout layout(
            HadoopFsRelation table, List<FileStatus> listed, ReadOptions options, TableColumns columns)
            throws IOException {
        Configuration hadoop = table.sparkSession().sessionState().newHadoopConf();
        Path first = listed.get(0).getPath();
        TableFiles files = new TableFiles(first.getFileSystem(hadoop), first.getParent(), listed);
        try {
            return isCsv(table)
                    ? CsvSurvey.of(
                            files,
                            CSV_DEFAULTS.with(options.values()),
                            escapeOf(options),
                            columns,
                            zoneOf(table),
                            hadoop)
                    : JsonSurvey.of(files, options, columns, zoneOf(table), hadoop);
        } catch (EvenJoinException failure) {
            if (failure.code() != ErrorCode.MALFORMED_INPUT) {
                throw failure;
            }
            throw new EvenJoinException(failure.code(), failure.problem(), remedyInSql(failure.remedy()), failure);
        }
    }

    private static String remedyInSql(String remedy) {
        return remedy.replace(CsvSurvey.IF_TITLED, "")
                        .replace("--option", "the option")
                        .replace("the option schema", "the table's columns")
                        .strip()
                + " Options go in the table's OPTIONS, as in OPTIONS (quote ''). With mode 'PERMISSIVE', Spark reads it unchecked.";
    }

    private static String escapeOf(ReadOptions options) {
        return options.find("escape").orElse(options.find("quote").equals(Optional.of("")) ? "" : "\\");
    }

    private static boolean isCsv(HadoopFsRelation table) {
        return table.fileFormat() instanceof CSVFileFormat;
    }

    private static ZoneId zoneOf(HadoopFsRelation table) {
        return DateTimeUtils.getZoneId(
                table.sparkSession().sessionState().conf().sessionLocalTimeZone());
    }
}
