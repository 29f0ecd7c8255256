package io.evenjoin.spark.scan;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.spark.nested.NestedType;
import io.evenjoin.spark.shim.NanoTimes;
import io.evenjoin.storage.nested.EntryFormat;
import io.evenjoin.storage.scan.ChunkPrefetcher;
import io.evenjoin.storage.scan.Footer;
import io.evenjoin.storage.scan.FooterCache;
import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.scan.PageSizes;
import io.evenjoin.storage.scan.ScanColumn;
import io.evenjoin.storage.scan.ScanColumn.Kind;
import io.evenjoin.storage.scan.Splits.FileRows;
import java.io.Serializable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.metadata.ColumnPath;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.catalyst.expressions.PlanExpression;
import org.apache.spark.sql.catalyst.util.RebaseDateTime;
import org.apache.spark.sql.catalyst.util.RebaseDateTime.RebaseSpec;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.datasources.DataSourceUtils;
import org.apache.spark.sql.execution.datasources.FileFormat;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.execution.datasources.parquet.ParquetOptions;
import org.apache.spark.sql.execution.datasources.parquet.ParquetUtils;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.SerializableConfiguration;
import scala.Function1;

/**
 * Checks whether our Parquet reader gives exactly Spark's values, for a scan and for each column in
 * each of its files.
 */
record ScanEligibility(
        FooterCache footers,
        List<String> fields,
        List<ScanColumn> columns,
        String datetimeRebaseMode,
        String int96RebaseMode)
        implements Serializable {
    private static final Map<DataType, Kind> KINDS = Map.ofEntries(
            Map.entry(DataTypes.BooleanType, Kind.BOOLEAN),
            Map.entry(DataTypes.ByteType, Kind.TINYINT),
            Map.entry(DataTypes.ShortType, Kind.SMALLINT),
            Map.entry(DataTypes.IntegerType, Kind.INT),
            Map.entry(DataTypes.LongType, Kind.BIGINT),
            Map.entry(DataTypes.FloatType, Kind.FLOAT),
            Map.entry(DataTypes.DoubleType, Kind.DOUBLE),
            Map.entry(DataTypes.DateType, Kind.DATE),
            Map.entry(DataTypes.TimestampType, Kind.TIMESTAMP),
            Map.entry(DataTypes.TimestampNTZType, Kind.TIMESTAMP_NTZ),
            Map.entry(DataTypes.BinaryType, Kind.BINARY));

    /** A file, with the columns that Spark's reader must read in it, and the row groups that nobody need read. */
    record Checked(
            FileRows rows,
            StoredSchemas.Schema schema,
            List<String> unsupported,
            BitSet pruned,
            List<Footer.Text> text,
            double sharedPart)
            implements Serializable {
        Checked about(InputFile file) {
            return new Checked(
                    new FileRows(file, rows.rowGroupRows(), rows.rowGroupBytes()),
                    schema,
                    unsupported,
                    pruned,
                    text,
                    sharedPart);
        }

        Checked with(List<Footer.Text> seen) {
            return new Checked(rows, schema, unsupported, pruned, seen, sharedPart);
        }
    }

    static Optional<ScanEligibility> of(FileSourceScanExec scan) {
        // Table formats such as Delta subclass Spark's format and change its rows, as with deletion
        // vectors.
        FileFormat format = scan.relation().fileFormat();
        if (format.getClass() != ParquetFileFormat.class
                && !(format instanceof GuardedParquet)
                && !(format instanceof VersionedParquet)
                && !(format instanceof SnapshotParquet)) {
            return Optional.empty();
        }
        SQLConf conf = scan.relation().sparkSession().sessionState().conf();
        ParquetOptions options = new ParquetOptions(scan.relation().options(), conf);
        List<ScanColumn> columns = asJava(storedSchema(scan)).stream()
                .flatMap(field -> NestedType.isNested(field.dataType()) && ParquetScan.readsLeaves(conf)
                        ? leaves(field).stream()
                        : column(field).stream())
                .toList();
        boolean plain =
                scan.requiredSchema().size() + scan.relation().partitionSchema().size()
                                == scan.output().size()
                        && scan.fileConstantMetadataColumns().isEmpty()
                        && !storedSchema(scan)
                                .exists(field -> field.name()
                                        .equalsIgnoreCase(ParquetFileFormat.ROW_INDEX_TEMPORARY_COLUMN_NAME()))
                        && !scan.partitionFilters().exists(filter -> filter.exists(PlanExpression.class::isInstance))
                        && scan.optionalBucketSet().isEmpty()
                        && !options.ignoreCorruptFiles()
                        && !options.ignoreMissingFiles()
                        && !(conf.parquetFieldIdReadEnabled() && ParquetUtils.hasFieldIds(scan.requiredSchema()))
                        && !conf.isParquetINT96TimestampConversion();
        return plain
                ? Optional.of(new ScanEligibility(
                        footersOf(format),
                        List.of(storedSchema(scan).fieldNames()),
                        columns,
                        options.datetimeRebaseModeInRead(),
                        options.int96RebaseModeInRead()))
                : Optional.empty();
    }

    /** The columns that a scan reads from its files. A table format's scan may have the rows' positions after them. */
    static StructType storedSchema(FileSourceScanExec scan) {
        StructField[] fields = scan.requiredSchema().fields();
        boolean hasPositions = scan.relation().fileFormat() instanceof SnapshotParquet
                && fields.length > 0
                && fields[fields.length - 1].name().equals(ParquetFileFormat.ROW_INDEX_TEMPORARY_COLUMN_NAME());
        return hasPositions ? new StructType(Arrays.copyOf(fields, fields.length - 1)) : scan.requiredSchema();
    }

    private static FooterCache footersOf(FileFormat format) {
        if (format instanceof SnapshotParquet snapshot) {
            return snapshot.footers();
        }
        return format instanceof VersionedParquet versioned ? versioned.footers() : FooterCache.NONE;
    }

    /**
     * Reads the files' footers, and leaves out those that are encrypted.
     *
     * @param filter must be serialisable
     */
    List<Checked> checkAll(
            FileSourceScanExec scan,
            ScanListing listing,
            Function<Footer, BitSet> filter,
            Broadcast<SerializableConfiguration> settings) {
        List<InputFile> files = listing.files();
        boolean onWorkers = listing.isReadByWorkers();
        StoredSchemas.Distinct schemas = new StoredSchemas.Distinct();
        // Workers do not send the file's path and version back, which would be most of their answer.
        List<List<Checked>> found = Footers.read(
                scan.session().sparkContext(),
                scan.relation().sparkSession().sessionState().conf(),
                files,
                listing::home,
                settings,
                (file, hadoop) -> check(file, filter, schemas, hadoop).stream()
                        .map(checked -> onWorkers ? withDictionariesSeen(checked, hadoop) : checked)
                        .map(checked -> checked.about(null))
                        .toList());
        List<Checked> all = IntStream.range(0, files.size())
                .boxed()
                .flatMap(index -> found.get(index).stream().map(checked -> checked.about(files.get(index))))
                .toList();
        if (scan.relation().fileFormat() instanceof VersionedParquet table) {
            table.stored()
                    .note(
                            all.stream().map(checked -> checked.rows().file()).toList(),
                            all.stream().map(Checked::schema).toList());
        }
        return all;
    }

    private Optional<Checked> check(
            InputFile file, Function<Footer, BitSet> filter, StoredSchemas.Distinct schemas, Configuration hadoop) {
        return footers.inspect(
                file,
                hadoop,
                footer -> Optional.of(new Checked(
                        new FileRows(file, footer.rowGroupRows(), footer.rowGroupBytes(fields)),
                        schemas.of(footer),
                        columns.stream()
                                .filter(column -> !footer.canRead(column) || needsRebase(column, footer))
                                .map(ScanColumn::name)
                                .toList(),
                        filter.apply(footer),
                        footer.rowGroupText(fields),
                        // Each task that shares a row group would fetch all of it.
                        ChunkPrefetcher.isUsedFor(file, hadoop) ? 1 : footer.sharedPart(fields))));
    }

    /** Spares {@link PageMeasurement} a visit of every file. On an object store, only that fetches several dictionaries at once. */
    private Checked withDictionariesSeen(Checked checked, Configuration hadoop) {
        InputFile file = checked.rows().file();
        boolean hasDoubts = IntStream.range(0, checked.text().size())
                .anyMatch(group -> checked.text().get(group).mayBeFarLarger()
                        && !checked.pruned().get(group));
        return hasDoubts && !ChunkPrefetcher.isUsedFor(file, hadoop)
                ? checked.with(PageSizes.textByDictionaries(file, fields, checked.pruned(), hadoop))
                : checked;
    }

    /** Old writers use the hybrid Julian calendar, whose dates Spark rebases or refuses. */
    private boolean needsRebase(ScanColumn column, Footer footer) {
        Function1<String, String> properties = key -> footer.property(key).orElse(null);
        return switch (column.kind()) {
            case DATE -> rebases(DataSourceUtils.datetimeRebaseSpec(properties, datetimeRebaseMode), column, footer);
            case TIMESTAMP ->
                rebases(DataSourceUtils.datetimeRebaseSpec(properties, datetimeRebaseMode), column, footer)
                        || rebases(DataSourceUtils.int96RebaseSpec(properties, int96RebaseMode), column, footer);
            case BOOLEAN, TINYINT, SMALLINT, INT, BIGINT, FLOAT, DOUBLE, DECIMAL, TIMESTAMP_NTZ, STRING, BINARY ->
                false;
            case TIMESTAMP_NANOS, TIMESTAMP_NTZ_NANOS -> false;
        };
    }

    /**
     * EXCEPTION is Spark 3.5's default for the files of other writers. It refuses ancient values, and reads all others
     * as they are.
     */
    private static boolean rebases(RebaseSpec spec, ScanColumn column, Footer footer) {
        String mode = spec.mode().toString();
        return !mode.equals("CORRECTED") && !(mode.equals("EXCEPTION") && hasNoAncientValue(column, footer));
    }

    /**
     * Whether the statistics show no value from before the switch to the Gregorian calendar. That day's number is also
     * a safe bound for milliseconds and microseconds. INT96 has no statistics, and so never passes.
     */
    private static boolean hasNoAncientValue(ScanColumn column, Footer footer) {
        ColumnPath path = ColumnPath.get(footer.pathOf(column).toArray(String[]::new));
        return footer.withStatistics()
                .filter(file -> file.getBlocks().stream()
                        .flatMap(group -> group.getColumns().stream())
                        .filter(chunk -> chunk.getPath().equals(path))
                        .allMatch(chunk -> chunk.getStatistics().hasNonNullValue()
                                ? chunk.getStatistics().genericGetMin() instanceof Number least
                                        && least.longValue() >= RebaseDateTime.lastSwitchJulianDay()
                                : chunk.getStatistics().getNumNulls() == chunk.getValueCount()))
                .isPresent();
    }

    /** The columns that stand for a nested field. None if our reader cannot read them all. */
    private static List<ScanColumn> leaves(StructField field) {
        List<NestedType.Part> parts = new NestedType(field.dataType()).parts();
        List<ScanColumn> leaves = parts.stream()
                .filter(part -> EntryFormat.fits(
                        part.path().maxRepetition(), part.path().maxDefinition()))
                .flatMap(part -> column(DataTypes.createStructField(field.name(), part.valueType(), true))
                        .filter(leaf -> !leaf.isNanos())
                        .map(leaf -> leaf.at(part.path()))
                        .stream())
                .toList();
        return leaves.size() == parts.size() ? leaves : List.of();
    }

    static Optional<ScanColumn> column(StructField field) {
        if (field.dataType() instanceof DecimalType decimal) {
            return Optional.of(new ScanColumn(field.name(), Kind.DECIMAL, decimal.precision(), decimal.scale()));
        }
        if (NanoTimes.hasAllDigits(field.dataType())) {
            Kind kind = NanoTimes.isInstant(field.dataType()) ? Kind.TIMESTAMP_NANOS : Kind.TIMESTAMP_NTZ_NANOS;
            return Optional.of(new ScanColumn(field.name(), kind));
        }
        return Optional.ofNullable(field.dataType() instanceof StringType ? Kind.STRING : KINDS.get(field.dataType()))
                .map(kind -> new ScanColumn(field.name(), kind));
    }
}
