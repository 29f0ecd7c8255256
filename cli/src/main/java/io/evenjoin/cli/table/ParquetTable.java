package io.evenjoin.cli.table;

import static org.apache.parquet.format.converter.ParquetMetadataConverter.SKIP_ROW_GROUPS;

import io.evenjoin.cli.schema.TableSchema;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.scan.VersionedParquet;
import io.evenjoin.storage.scan.FooterCache;
import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.scan.UnknownFeatures;
import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.table.TableFiles;
import io.evenjoin.storage.version.FileVersions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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
import org.apache.spark.sql.types.StructType;

/**
 * A Parquet table whose footers have all been read. Spark itself would run a job to read only one footer. It would find
 * a truncated file halfway through the join, and silently drop a column that only newer files have.
 *
 * @param groups one for each schema and writer that the files have
 */
record ParquetTable(TableFiles files, FileVersions versions, FooterCache cache, List<Group> groups)
        implements FileTable {
    /** Files of one schema and writer, with the footer of the first. */
    record Group(List<Path> files, Footer footer, boolean hasRows) {}

    private record GroupKey(List<SchemaElement> schema, Object writer, boolean hasRows) {}

    private static final String SPARK_SCHEMA = "org.apache.spark.sql.parquet.row.metadata";

    /** Spark 4.3's vectorized reader fails on a list or a map of these, once it outgrows its first buffer. */
    private static final Pattern NESTED_NANOSECONDS = Pattern.compile("(array|map)<.*timestamp_\\w+\\([7-9]\\)");

    private static final int HEAP_PER_CACHED_BYTE = 64;

    static ParquetTable open(Configuration hadoop, TableFiles files) throws IOException {
        ParquetReadOptions schemaOnly = HadoopReadOptions.builder(hadoop)
                .withMetadataFilter(SKIP_ROW_GROUPS)
                .build();
        FileVersions versions = files.versions();
        FooterCache cache = new FooterCache(Runtime.getRuntime().maxMemory() / HEAP_PER_CACHED_BYTE);
        Map<GroupKey, List<FileStatus>> bySchema = new LinkedHashMap<>();
        Concurrently.map(files.files(), file -> Map.entry(keyOf(file, versions, cache, hadoop), file))
                .forEach(each -> bySchema.computeIfAbsent(each.getKey(), any -> new ArrayList<>())
                        .add(each.getValue()));
        List<Group> groups = Concurrently.map(
                List.copyOf(bySchema.entrySet()),
                group -> new Group(
                        group.getValue().stream().map(FileStatus::getPath).toList(),
                        footer(group.getValue().get(0), group.getKey().schema(), versions, hadoop, schemaOnly),
                        group.getKey().hasRows()));
        return new ParquetTable(files, versions, cache, groups);
    }

    @Override
    public Dataset<Row> read(SparkSession spark) {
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

    private static Footer footer(
            FileStatus file,
            List<SchemaElement> schema,
            FileVersions versions,
            Configuration hadoop,
            ParquetReadOptions options)
            throws IOException {
        try (ParquetFileReader reader = ParquetFileReader.open(HadoopInputFile.fromStatus(file, hadoop), options)) {
            return new Footer(file.getPath(), reader.getFooter());
        } catch (IOException | RuntimeException failure) {
            EvenJoinException error = explain(file, versions, hadoop, failure);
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
    private static GroupKey keyOf(FileStatus file, FileVersions versions, FooterCache cache, Configuration hadoop) {
        Path path = file.getPath();
        InputFile input =
                new InputFile(path.toUri(), file.getLen(), versions.find(path).orElseThrow());
        try {
            return cache.inspect(
                            input,
                            hadoop,
                            footer -> Optional.of(new GroupKey(
                                    footer.schema(),
                                    List.of(footer.property(SPARK_SCHEMA), footer.createdBy()),
                                    LongStream.of(footer.rowGroupRows()).sum() > 0)))
                    .orElse(new GroupKey(List.of(), path, true));
        } catch (EvenJoinException refused) {
            return new GroupKey(List.of(), path, true);
        } catch (UncheckedIOException failure) {
            throw explain(file, versions, hadoop, failure.getCause());
        }
    }

    private static EvenJoinException explain(
            FileStatus file, FileVersions versions, Configuration hadoop, Exception failure) {
        if (JobFailures.mayComeOfChangedInput(failure)) {
            versions.find(file.getPath()).orElseThrow().requireOf(file.getPath(), hadoop);
        }
        return JobFailures.ofReading(file.getPath().toString(), failure);
    }
}
