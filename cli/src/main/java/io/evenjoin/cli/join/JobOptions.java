package io.evenjoin.cli.join;

import io.evenjoin.cli.session.ResultSettings;
import io.evenjoin.cli.session.Session;
import io.evenjoin.cli.session.SparkSettings;
import io.evenjoin.cli.table.IcebergCatalog;
import io.evenjoin.cli.table.InputTable;
import io.evenjoin.cli.table.NamedValues;
import io.evenjoin.cli.table.PartitionTypes;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.catalog.InferredPartitionValue;
import io.evenjoin.spark.catalog.PartitionSpellings;
import io.evenjoin.spark.failure.JobMonitor;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.InputFiles;
import io.evenjoin.spark.write.Partitioning;
import io.evenjoin.spark.write.WriteRequest;
import io.evenjoin.storage.commit.Baseline;
import io.evenjoin.storage.commit.JobDescription;
import io.evenjoin.storage.commit.ObjectStoreOutput;
import io.evenjoin.storage.commit.Output;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.definition.JoinDefinition;
import io.evenjoin.storage.parquet.FileOptions;
import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.store.Location;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.commons.io.function.Uncheck;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One join and its destination: the arguments of {@code join}, or one line of a batch. */
public final class JobOptions {
    private static final String INDICATOR_COLUMN = "_merge";
    private static final String CRYPTO_FACTORY = "parquet.crypto.factory.class";

    @Mixin
    private JoinOptions join;

    @Option(names = "--out", paramLabel = "DIR", description = "The result's folder, local, on HDFS or on S3.")
    private Optional<String> out = Optional.empty();

    @Option(
            names = "--out-table",
            paramLabel = "NAME",
            description = "Instead of --out: an Iceberg table of --catalog, such as ads.joined. It may be on S3.")
    private Optional<String> outTable = Optional.empty();

    @Option(
            names = "--partition",
            paramLabel = "COLUMN=VALUE",
            description =
                    "Writes one partition of the table in --out or --out-table. Repeat it for each partition column, outermost first.")
    private List<String> partition = new ArrayList<>();

    /**
     * Gains the replacement of a result in one command; there is no gain to measure. It is off because it deletes the
     * old result, and always joins again. Turn it on to refresh a result. See journal/commit.md.
     */
    @Option(
            names = "--overwrite",
            description =
                    "Replaces an earlier result once the new one is ready. A folder is missing for a moment; a table is not.")
    private boolean overwrite;

    /**
     * Gains an error before a repeated key multiplies rows; no gain was measured. It is off because it costs a pass
     * over the keys, and most joins here repeat theirs. Turn it on if a side must have unique keys. No journal entry
     * covers it; see docs/command-line.md.
     */
    @Option(
            names = "--validate",
            paramLabel = "1:1|1:m|m:1",
            description = "First checks that no key that could match occurs twice on a side marked 1.")
    private String cardinality = "m:m";

    /**
     * Gains a column that tells padded rows from pairs; there is no gain to measure. It is off because it changes the
     * result's columns. Turn it on if nulls cannot tell them apart. No journal entry covers it; see
     * docs/command-line.md.
     */
    @Option(names = "--indicator", description = "Adds the column _merge: both, left_only or right_only.")
    private boolean indicator;

    /**
     * Gains a join that would be refused; there is no gain to measure. It is off because it stores protected rows in
     * clear. Turn it on only if the output's place protects them otherwise. See
     * journal/bug-s17-join-wrote-encrypted-rows-in-clear.md.
     */
    @Option(
            names = "--allow-unencrypted",
            description = "Writes the result in clear even if an input or the site's Parquet is encrypted.")
    private boolean allowUnencrypted;

    @Option(
            names = "--run-id",
            paramLabel = "ID",
            description =
                    "A scheduler's name for this run. A retry with the same id keeps its result, even if the inputs have changed.")
    private Optional<String> runId = Optional.empty();

    @Mixin
    private SizeOptions size;

    /** What the first preparation found in the output. It holds for every later one, in any Spark application. */
    private volatile Baseline baseline;

    private volatile boolean isBesideStatements;

    /** Notes that this is a line of a batch that also has SQL statements. */
    public void noteStatements() {
        isBesideStatements = true;
    }

    public JoinDefinition definition() {
        return join.definition();
    }

    /** Opens the inputs and builds the job. It checks all that can be checked without reading a row. */
    public JoinJob prepare(Session session) throws IOException {
        return prepare(session, table -> InputTable.open(session.hadoop(), table));
    }

    JoinJob prepare(Session session, Concurrently.FileTask<InputTable.Source, InputTable> tables) throws IOException {
        return prepare(session, tables, () -> {});
    }

    /**
     * @param tables opens the inputs, except when the job starts over
     * @param precondition see {@link CommittedJoin}
     */
    public JoinJob prepare(
            Session session, Concurrently.FileTask<InputTable.Source, InputTable> tables, Runnable precondition)
            throws IOException {
        Cardinality declared = new Cardinality(cardinality);
        String destination = destination(session);
        InputTables inputs = InputTables.open(join, tables);
        SparkSession spark = ResultSettings.forJoin(session.spark());
        requireNoEncryption(spark, inputs);
        Map<String, String> options = manifestOptions(spark);
        JoinQuery query = inputs.query(
                spark,
                outTable.isPresent() && !partition.isEmpty()
                        ? IcebergCatalog.of(session.hadoop()).partitionColumns(destination)
                        : List.of());
        options.putAll(query.optionsAsRun());
        options.putAll(inputs.left().optionsAsRead().forManifest(Side.LEFT));
        options.putAll(inputs.right().optionsAsRead().forManifest(Side.RIGHT));
        if (options.containsKey(JobDescription.RUN_ID)) {
            options.put(
                    JobDescription.GIVEN_READ_OPTIONS,
                    join.source(Side.LEFT).options().values() + " "
                            + join.source(Side.RIGHT).options().values());
        }
        size.requireStorable(query);
        requireNewColumns(query.selectedNames());
        requireOneSpelling(session.hadoop());
        Dataset<Row> joined = query.joined();
        WriteRequest request = new WriteRequest(
                destination,
                overwrite,
                inputs.left().location(),
                inputs.right().location(),
                options,
                size.limit(definition()),
                Partitioning.NONE,
                outTable.isPresent() || size.isPacked()
                        ? FileOptions.DEFAULT
                        : FileOptions.DEFAULT.with(ResultTimestamps.of(joined, destination, isBesideStatements)));
        JobMonitor monitor = session.monitor();
        JoinJob.Source source = new JoinJob.Source(
                spark,
                InputFiles.of(joined),
                inputs.left().bytes() + inputs.right().bytes(),
                () -> {
                    requireTypesOfTable(joined, session.hadoop());
                    return PlannedJoin.of(joined);
                },
                () -> output(joined, request),
                progress -> declared.uniqueSides().forEach(side -> {
                    progress.update("validate", 0);
                    declared.requireUnique(side, query.matchableKeys(side), monitor);
                }),
                () -> {
                    // Another job may have committed the other spelling since.
                    Uncheck.run(() -> requireOneSpelling(session.hadoop()));
                    requireTypesOfTable(joined, session.hadoop());
                    precondition.run();
                });
        if (baseline == null) {
            baseline = overwrite ? baseline(source.output().get(), inputs) : Baseline.NOTHING;
        }
        return new JoinJob(
                source,
                request,
                baseline,
                monitor,
                () -> prepare(session, table -> InputTable.open(session.hadoop(), table), precondition));
    }

    private Baseline baseline(Output output, InputTables inputs) {
        return outTable.isPresent()
                ? IcebergCatalog.baseline(output, List.of(inputs.left(), inputs.right()))
                : output.baseline();
    }

    /** Our writer cannot encrypt. Parquet's readers and writers get their keys from the same factory. */
    private void requireNoEncryption(SparkSession spark, InputTables inputs) {
        boolean hasKeys = spark.sessionState().newHadoopConf().get(CRYPTO_FACTORY) != null;
        if (!allowUnencrypted
                && (hasKeys
                        || inputs.left().isEncryptedTable()
                        || inputs.right().isEncryptedTable())) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    (hasKeys ? CRYPTO_FACTORY + " is set" : "An input table is encrypted")
                            + ", and the result would not be encrypted.",
                    "Write the join as an SQL statement, for which Spark encrypts, or pass --allow-unencrypted.");
        }
    }

    private Output output(Dataset<Row> joined, WriteRequest request) {
        if (!IcebergCatalog.holds(request.out())) {
            return CommittedJoin.folder(joined.sparkSession(), request);
        }
        StructType columns = indicator ? joined.schema().add(INDICATOR_COLUMN, DataTypes.StringType) : joined.schema();
        return IcebergCatalog.of(joined.sparkSession().sessionState().newHadoopConf())
                .output(request.out(), columns);
    }

    /** The qualified folder or the table that it writes, with its partition. */
    public String destination(Session session) throws IOException {
        if (out.isPresent() == outTable.isPresent()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "The result needs exactly one destination.",
                    "Give either --out DIR or --out-table NAME.");
        }
        if (outTable.filter(name -> name.contains("/")).isPresent()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "'" + outTable.get() + "' is not a table name.",
                    "Give one such as ads.joined, and name a partition with --partition.");
        }
        if (outTable.isPresent() && size.isPacked()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "A table's readers cannot unpack a result.",
                    "Leave --packed out, or use --out.");
        }
        if (size.isPacked() && out.filter(ObjectStoreOutput::holds).isPresent()) {
            throw new EvenJoinException(
                    ErrorCode.NO_ATOMIC_RENAME,
                    "A packed result cannot be committed to an object store.",
                    "Leave --packed out, or write to a local disk or to hdfs://.");
        }
        if (!partition.isEmpty() && size.isPacked()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION, "--partition does not go with --packed.", "Leave one of them out.");
        }
        return out.isPresent()
                ? TableFiles.qualified(session.hadoop(), out.get() + partitionFolder())
                        .toString()
                : IcebergCatalog.SCHEME + outTable.get() + partitionFolder();
    }

    private Map<String, String> partitionValues() {
        return NamedValues.of("--partition", partition);
    }

    /** The partition's path within its table, escaped as Spark and Hive expect. */
    private String partitionFolder() {
        return partitionValues().entrySet().stream()
                .map(column -> "/" + folderName(column.getKey(), column.getValue()))
                .collect(Collectors.joining());
    }

    /** A name that is equal for all spellings of the partition that it writes into a folder, if it writes one. */
    public Optional<String> partitionAsRead(Session session) throws IOException {
        if (out.isEmpty() || partition.isEmpty()) {
            return Optional.empty();
        }
        String timeZone = session.spark().conf().get(SparkSettings.TIME_ZONE);
        Location table = Location.of(TableFiles.qualified(session.hadoop(), out.get()), session.hadoop());
        return Optional.of(partitionValues().entrySet().stream()
                .map(column -> folderName(
                        column.getKey().toLowerCase(Locale.ROOT),
                        InferredPartitionValue.of(column.getValue(), timeZone)))
                .collect(Collectors.joining("/", table.path() + "/", "")));
    }

    /** Readers would get the rows of a folder that another program has named for the same partition, beside ours. */
    private void requireOneSpelling(Configuration hadoop) throws IOException {
        if (out.isPresent() && !partition.isEmpty()) {
            var table = TableFiles.qualified(hadoop, out.get());
            PartitionSpellings.requireNoOtherOf(
                    table.getFileSystem(hadoop),
                    table,
                    List.copyOf(partitionValues().keySet()),
                    partitionFolder().substring(1));
        }
    }

    private void requireTypesOfTable(Dataset<Row> joined, Configuration hadoop) {
        if (out.isPresent() && !partition.isEmpty()) {
            Uncheck.run(() -> PartitionTypes.requireAsInTable(
                    joined.sparkSession(),
                    joined.schema(),
                    TableFiles.qualified(hadoop, out.get()),
                    TableFiles.qualified(hadoop, out.get() + partitionFolder())));
        }
    }

    /** In a folder, as in Hive, the empty string means null. In an Iceberg table it is a partition of its own. */
    private String folderName(String column, String value) {
        return outTable.isPresent() && value.isEmpty()
                ? ExternalCatalogUtils.escapePathName(column) + "="
                : ExternalCatalogUtils.getPartitionPathString(column, value);
    }

    /**
     * Refuses an indicator or a partition column whose name the result already has. A reader takes a partition column
     * from the folder's name, which would hide the column in the files.
     */
    private void requireNewColumns(List<String> columns) {
        if (indicator && ColumnNames.find(INDICATOR_COLUMN, columns).isPresent()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "--indicator would add a second column '" + INDICATOR_COLUMN + "'.",
                    "Leave the first out with --select.");
        }
        for (String name : partitionValues().keySet()) {
            if (name.isEmpty() || ColumnNames.find(name, columns).isPresent()) {
                throw new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        "--partition cannot have the column '" + name + "', which is empty or in the result already.",
                        "Give it another name, or leave the result's column out with --select.");
            }
        }
    }

    private Map<String, String> manifestOptions(SparkSession spark) {
        Map<String, String> options = definition().options();
        String timeZone = spark.conf().get(SparkSettings.TIME_ZONE);
        if (!timeZone.equals("UTC")) {
            options.put(JoinDefinition.TIME_ZONE, timeZone);
        }
        String settings = ResultSettings.of(spark);
        if (!settings.isEmpty()) {
            options.put("conf", settings);
        }
        String run =
                runId.orElseGet(() -> Setting.RUN_ID.text(spark.sessionState().conf()));
        if (!run.isEmpty()) {
            options.put(JobDescription.RUN_ID, run);
            // A retry may find a newer snapshot, but a command that names another one is another job.
            for (Side side : Side.values()) {
                String table = definition().path(side);
                if (IcebergCatalog.holds(table) && table.contains("@")) {
                    options.put(side.of("left-snapshot", "right-snapshot"), table.substring(table.indexOf('@') + 1));
                }
            }
        } else if (runId.isPresent()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION, "--run-id is empty.", "Give it a value, or leave it out.");
        }
        if (size.isPacked()) {
            options.put(WriteRequest.PACKED, "true");
        }
        if (indicator) {
            if (size.isPacked() || !definition().how().hasRightColumns()) {
                throw new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        "--indicator does not go with "
                                + (size.isPacked()
                                        ? "--packed."
                                        : "--how " + definition().how() + "."),
                        "Leave it out.");
            }
            options.put(JoinDefinition.INDICATOR, INDICATOR_COLUMN);
        }
        return options;
    }
}
