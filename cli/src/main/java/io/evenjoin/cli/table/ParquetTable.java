package io.evenjoin.cli.table;

import static org.apache.parquet.format.converter.ParquetMetadataConverter.SKIP_ROW_GROUPS;

import io.evenjoin.cli.schema.TableSchema;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.scan.FileHomes;
import io.evenjoin.spark.scan.Footers;
import io.evenjoin.spark.scan.StoredSchemas;
import io.evenjoin.spark.scan.StoredSchemas.Schema;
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
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.SerializableConfiguration;

/**
 * A Parquet table whose footers are all read before the join. Spark itself would run a job to read only one footer. It would find
 * a truncated file halfway through the join, and silently drop a column that only newer files have.
 */
final class ParquetTable implements FileTable {
    /** Files of one schema and writer, with the footer of the first. */
    record Group(List<Path> files, Footer footer, boolean hasRows) {}

    private record SchemaReader(FooterCache cache, StoredSchemas.Distinct distinct) implements Footers.Reader<Schema> {
        /** A file that our reader refuses gets a schema of its own, so that parquet-java reads its footer and reports any error. */
        @Override
        public Schema read(InputFile file, Configuration hadoop) {
            Schema own = new Schema(List.of(), List.of(file.path().toString()), true);
            try {
                return cache.inspect(file, hadoop, footer -> Optional.of(distinct.of(footer)))
                        .orElse(own);
            } catch (EvenJoinException refused) {
                return own;
            } catch (UncheckedIOException failure) {
                throw explain(new Path(file.path()), file.version(), hadoop, failure.getCause());
            }
        }
    }

    /** Takes all files to be like the sampled ones, if those agree and only the workers could tell otherwise. */
    private final class Guessing implements FileTable, Guess {
        private final RepeatedColumns ifRight = new RepeatedColumns(files);
        private final Schema first = sampled.get(0);
        private volatile boolean isUsed;

        @Override
        public TableFiles files() {
            return files;
        }

        @Override
        public RepeatedColumns repeatedColumns() {
            return ifRight;
        }

        @Override
        public Dataset<Row> read(SparkSession spark) {
            if (!isReadByWorkers(spark) || !first.hasRows() || first.elements().isEmpty() || !agree(sampled)) {
                return ParquetTable.this.read(spark);
            }
            isUsed = true;
            return scanOf(this, spark, groupsOf(Collections.nCopies(fileCount(), first)));
        }

        @Override
        public boolean isUsed() {
            return isUsed;
        }

        @Override
        public boolean holds(SparkSession spark) {
            return !isUsed || agree(schemasOfAll(spark));
        }

        private boolean agree(List<Schema> found) {
            Set<Schema> seen = Collections.newSetFromMap(new IdentityHashMap<>());
            return found.stream().filter(seen::add).allMatch(first::hasColumnsOf);
        }
    }

    /** A table of one schema is by far the most common. So a few files are enough to notice most others. */
    private static final int SAMPLED_FILES = 16;

    /** Spark 4.3's vectorized reader fails on a list or a map of these, once it outgrows its first buffer. */
    private static final Pattern NESTED_NANOSECONDS = Pattern.compile("(array|map)<.*timestamp_\\w+\\([7-9]\\)");

    private static final int HEAP_PER_CACHED_BYTE = 64;

    private final Configuration hadoop;
    private final TableFiles files;
    private final FileVersions versions;
    private final List<InputFile> inputs;
    private final StoredSchemas schemas = new StoredSchemas();
    private final RepeatedColumns repeatedColumns;
    private final FooterCache cache = new FooterCache(Runtime.getRuntime().maxMemory() / HEAP_PER_CACHED_BYTE);

    /** The schemas of all files of a small table, and of a few of a large one's, from the first to the last. */
    private final List<Schema> sampled;

    /** One for each schema and writer that the files have. Null until the footers have been read. */
    private List<Group> groups;

    private ParquetTable(Configuration hadoop, TableFiles files) {
        this.hadoop = hadoop;
        this.files = files;
        versions = files.versions();
        repeatedColumns = new RepeatedColumns(files);
        inputs = files.files().stream()
                .map(file -> new InputFile(
                        file.getPath().toUri(),
                        file.getLen(),
                        versions.find(file.getPath()).orElseThrow()))
                .toList();
        int count = isSmall() ? inputs.size() : SAMPLED_FILES;
        sampled = Footers.onDriver(
                IntStream.range(0, count)
                        .mapToObj(place -> inputs.get((int) ((inputs.size() - 1L) * place / Math.max(1, count - 1))))
                        .toList(),
                hadoop,
                reader());
    }

    /** Reads the footers of a small table at once, while Spark starts. Most of a large one's may be for the workers. */
    static ParquetTable open(Configuration hadoop, TableFiles files) {
        ParquetTable table = new ParquetTable(hadoop, files);
        if (table.isSmall()) {
            table.groups = table.groupsOf(table.sampled);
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
    public Optional<Guess> guess() {
        return Optional.of(new Guessing());
    }

    @Override
    public synchronized Dataset<Row> read(SparkSession spark) {
        if (groups == null || (isSmall() && isReadByWorkers(spark))) {
            groups = groupsOf(schemasOfAll(spark));
        }
        return scanOf(this, spark, groups);
    }

    private Dataset<Row> scanOf(FileTable table, SparkSession spark, List<Group> groups) {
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
        return table.scan(spark, stored, new VersionedParquet(versions, cache, schema.byFile(), schemas), Map.of());
    }

    private boolean isSmall() {
        return fileCount() <= Footers.MAX_DRIVER_FILES;
    }

    private boolean isReadByWorkers(SparkSession spark) {
        return Footers.areReadByWorkers(
                spark.sparkContext(), spark.sessionState().conf(), fileCount());
    }

    private SchemaReader reader() {
        return new SchemaReader(cache, new StoredSchemas.Distinct());
    }

    /** Reads the footers that no scan has read. */
    private List<Schema> schemasOfAll(SparkSession spark) {
        List<InputFile> unread =
                inputs.stream().filter(file -> schemas.find(file).isEmpty()).toList();
        if (!unread.isEmpty()) {
            Map<InputFile, String> homes = new HashMap<>();
            Iterator<String> found = FileHomes.of(files.files()).iterator();
            inputs.forEach(file -> homes.put(file, found.next()));
            schemas.note(
                    unread,
                    Footers.read(
                            spark.sparkContext(),
                            spark.sessionState().conf(),
                            unread,
                            homes::get,
                            JavaSparkContext.fromSparkContext(spark.sparkContext())
                                    .broadcast(new SerializableConfiguration(hadoop)),
                            reader()));
        }
        return inputs.stream().map(file -> schemas.find(file).orElseThrow()).toList();
    }

    /** @param found one for each file. Equal ones must be one object. */
    private List<Group> groupsOf(List<Schema> found) {
        ParquetReadOptions schemaOnly = HadoopReadOptions.builder(hadoop)
                .withMetadataFilter(SKIP_ROW_GROUPS)
                .build();
        List<Schema> inOrder = new ArrayList<>();
        IdentityHashMap<Schema, List<FileStatus>> bySchema = new IdentityHashMap<>();
        for (int index = 0; index < found.size(); index++) {
            if (bySchema.putIfAbsent(found.get(index), new ArrayList<>()) == null) {
                inOrder.add(found.get(index));
            }
            bySchema.get(found.get(index)).add(files.files().get(index));
        }
        return Uncheck.get(() -> Concurrently.map(
                inOrder,
                schema -> new Group(
                        bySchema.get(schema).stream().map(FileStatus::getPath).toList(),
                        footer(bySchema.get(schema).get(0), schema.elements(), versions, hadoop, schemaOnly),
                        schema.hasRows())));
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

    private static EvenJoinException explain(Path file, FileVersion version, Configuration hadoop, Exception failure) {
        if (JobFailures.mayComeOfChangedInput(failure)) {
            version.requireOf(file, hadoop);
        }
        return JobFailures.ofReading(file.toString(), failure);
    }
}
