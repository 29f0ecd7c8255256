package io.evenjoin.cli.table;

import static org.apache.parquet.format.converter.ParquetMetadataConverter.SKIP_ROW_GROUPS;

import io.evenjoin.cli.schema.TableSchema;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.scan.Footers;
import io.evenjoin.spark.scan.VersionedParquet;
import io.evenjoin.storage.scan.FooterCache;
import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.scan.UnknownFeatures;
import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.store.StoreFailure;
import io.evenjoin.storage.table.TableFiles;
import io.evenjoin.storage.version.FileVersion;
import io.evenjoin.storage.version.FileVersions;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.parquet.HadoopReadOptions;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.hadoop.Footer;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.StructType;

/**
 * A Parquet table whose footers are all read before the join. Spark itself would run a job to read only one footer. It would find
 * a truncated file halfway through the join, and silently drop a column that only newer files have.
 */
final class ParquetTable implements FileTable {
    /** Files of one schema and writer, with the footer of the first. */
    record Group(List<Path> files, Footer footer, boolean hasRows) {}

    private record GroupKey(List<SchemaElement> schema, List<String> writer, boolean hasRows) implements Serializable {}

    /** Gives equal keys as one object, so that a schema is held and sent once, and not for each file. */
    private record KeyReader(FooterCache cache, Map<GroupKey, GroupKey> seen) implements Footers.Reader<GroupKey> {
        @Override
        public GroupKey read(InputFile file, Configuration hadoop) {
            return seen.computeIfAbsent(keyOf(file, cache, hadoop), key -> key);
        }
    }

    private static final String SPARK_SCHEMA = "org.apache.spark.sql.parquet.row.metadata";

    /** Spark 4.3's vectorized reader fails on a list or a map of these, once it outgrows its first buffer. */
    private static final Pattern NESTED_NANOSECONDS = Pattern.compile("(array|map)<.*timestamp_\\w+\\([7-9]\\)");

    private static final int HEAP_PER_CACHED_BYTE = 64;

    private final Configuration hadoop;
    private final TableFiles files;
    private final FileVersions versions;
    private final RepeatedColumns repeatedColumns;
    private final FooterCache cache = new FooterCache(Runtime.getRuntime().maxMemory() / HEAP_PER_CACHED_BYTE);

    /** One for each schema and writer that the files have. Null until the footers have been read. */
    private List<Group> groups;

    private ParquetTable(Configuration hadoop, TableFiles files) {
        this.hadoop = hadoop;
        this.files = files;
        versions = files.versions();
        repeatedColumns = new RepeatedColumns(files);
    }

    /** Reads the footers of a small table at once, while Spark starts. Those of a large one may be for the workers. */
    static ParquetTable open(Configuration hadoop, TableFiles files) {
        ParquetTable table = new ParquetTable(hadoop, files);
        if (table.isSmall()) {
            table.group(Footers.onDriver(table.inputs(), hadoop, table.keyReader()));
        }
        return table;
    }

    @Override
    public RepeatedColumns repeatedColumns() {
        return repeatedColumns;
    }

    @Override
    public TableFiles files() {
        return files;
    }

    @Override
    public synchronized Dataset<Row> read(SparkSession spark) {
        SQLConf conf = spark.sessionState().conf();
        if (groups == null || (isSmall() && Footers.areReadByWorkers(spark.sparkContext(), conf, fileCount()))) {
            group(Footers.read(spark.sparkContext(), conf, inputs(), hadoop, keyReader()));
        }
        StoredColumns columns = new StoredColumns(spark.sessionState().conf());
        boolean isCurrent = StoredColumns.areCurrent(groups.stream().map(Group::footer));
        TableSchema schema = new TableSchema(groups.stream()
                .map(group ->
                        new TableSchema.Part(group.files(), columns.of(group.footer(), isCurrent), group.hasRows()))
                .toList());
        StructType stored = schema.merged();
        if (Stream.of(stored.fields())
                .map(field -> field.dataType().catalogString())
                .anyMatch(NESTED_NANOSECONDS.asPredicate())) {
            spark.conf().set("spark.sql.parquet.enableNestedColumnVectorizedReader", false);
        }
        return scan(spark, stored, new VersionedParquet(versions, cache, schema.byFile()), Map.of());
    }

    private boolean isSmall() {
        return fileCount() <= Footers.MAX_DRIVER_FILES;
    }

    private KeyReader keyReader() {
        return new KeyReader(cache, new ConcurrentHashMap<>());
    }

    private List<InputFile> inputs() {
        return files.files().stream()
                .map(file -> new InputFile(
                        file.getPath().toUri(),
                        file.getLen(),
                        versions.find(file.getPath()).orElseThrow()))
                .toList();
    }

    /** @param keys one for each file */
    private synchronized void group(List<GroupKey> keys) {
        ParquetReadOptions schemaOnly = HadoopReadOptions.builder(hadoop)
                .withMetadataFilter(SKIP_ROW_GROUPS)
                .build();
        Map<GroupKey, List<FileStatus>> bySchema = new LinkedHashMap<>();
        IdentityHashMap<GroupKey, List<FileStatus>> byObject = new IdentityHashMap<>();
        for (int index = 0; index < keys.size(); index++) {
            byObject.computeIfAbsent(keys.get(index), key -> bySchema.computeIfAbsent(key, any -> new ArrayList<>()))
                    .add(files.files().get(index));
        }
        groups = Uncheck.get(() -> Concurrently.map(
                List.copyOf(bySchema.entrySet()),
                group -> new Group(
                        group.getValue().stream().map(FileStatus::getPath).toList(),
                        footer(group.getValue().get(0), group.getKey().schema(), versions, hadoop, schemaOnly),
                        group.getKey().hasRows())));
    }

    private static Footer footer(
            FileStatus file,
            List<SchemaElement> schema,
            FileVersions versions,
            Configuration hadoop,
            ParquetReadOptions options)
            throws IOException {
        try (ParquetFileReader reader = StoreFailure.retrying(
                file.getPath().toUri(),
                () -> ParquetFileReader.open(HadoopInputFile.fromStatus(file, hadoop), options))) {
            return new Footer(file.getPath(), reader.getFooter());
        } catch (IOException | RuntimeException failure) {
            EvenJoinException error =
                    explain(file.getPath(), versions.find(file.getPath()).orElseThrow(), hadoop, failure);
            if (error.code() == ErrorCode.CORRUPT_INPUT) {
                Signatures.require("Parquet", List.of("PAR1", "PARE"), file.getPath(), hadoop);
                UnknownFeatures.requireKnownTypes(schema, file.getPath());
            }
            throw error;
        }
    }

    /**
     * A key that is equal for files with the same schema. A file that our reader refuses gets a key of its own, so that
     * parquet-java reads its footer and reports any error.
     */
    private static GroupKey keyOf(InputFile file, FooterCache cache, Configuration hadoop) {
        GroupKey own = new GroupKey(List.of(), List.of(file.path().toString()), true);
        try {
            return cache.inspect(
                            file,
                            hadoop,
                            footer -> Optional.of(new GroupKey(
                                    footer.schema(),
                                    Stream.concat(Stream.of(footer.createdBy()), footer.property(SPARK_SCHEMA).stream())
                                            .toList(),
                                    LongStream.of(footer.rowGroupRows()).sum() > 0)))
                    .orElse(own);
        } catch (EvenJoinException refused) {
            return own;
        } catch (UncheckedIOException failure) {
            throw explain(new Path(file.path()), file.version(), hadoop, failure.getCause());
        }
    }

    private static EvenJoinException explain(Path file, FileVersion version, Configuration hadoop, Exception failure) {
        if (JobFailures.mayComeOfChangedInput(failure)) {
            version.requireOf(file, hadoop);
        }
        return JobFailures.ofReading(file.toString(), failure);
    }
}
