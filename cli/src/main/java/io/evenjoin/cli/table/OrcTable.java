package io.evenjoin.cli.table;

import io.evenjoin.cli.orc.OrcFormat;
import io.evenjoin.cli.schema.TableSchema;
import io.evenjoin.cli.schema.UnreadableColumns;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.scan.VersionedFormat;
import io.evenjoin.spark.shim.CatalystRules;
import io.evenjoin.storage.definition.ReadOptions;
import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.store.StoreFailure;
import io.evenjoin.storage.table.TableFiles;
import io.evenjoin.storage.version.FileVersions;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.orc.OrcConf;
import org.apache.orc.OrcFile;
import org.apache.orc.Reader;
import org.apache.orc.TypeDescription;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.util.CharVarcharUtils;
import org.apache.spark.sql.execution.datasources.orc.OrcUtils;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** An ORC table whose footers have all been read. */
record OrcTable(
        TableFiles files,
        FileVersions versions,
        RepeatedColumns repeatedColumns,
        ReadOptions options,
        List<Footer> footers)
        implements FileTable {
    private static final List<String> COLUMNS_OF_A_TRANSACTION =
            List.of("operation", "originalTransaction", "bucket", "rowId", "currentTransaction", "row");

    record Footer(Path file, TypeDescription schema, boolean hasRows, boolean isEncrypted, boolean isOfSpark) {}

    static OrcTable open(Configuration hadoop, TableFiles files, ReadOptions options) throws IOException {
        return new OrcTable(
                files,
                files.versions(),
                new RepeatedColumns(files),
                options,
                Concurrently.map(files.files(), file -> footer(file.getPath(), hadoop)));
    }

    @Override
    public ReadOptions optionsAsRead() {
        return options.with(Map.of(ReadOptions.COLUMNS, schema().merged().json()));
    }

    @Override
    public Dataset<Row> read(SparkSession spark) {
        TableSchema schema = schema();
        StructType columns = schema.merged();
        OrcFormat format = new OrcFormat(footers.stream()
                .filter(footer -> isMisreadBySpark(footer, columns))
                .map(Footer::file)
                .collect(Collectors.toSet()));
        return scan(
                spark,
                columns,
                VersionedFormat.of(format, versions, schema.byFile()),
                Map.of(OrcConf.FORCE_POSITIONAL_EVOLUTION.getAttribute(), "false"));
    }

    private static boolean isMisreadBySpark(Footer footer, StructType table) {
        boolean isShifted = footer.schema().getFieldNames().stream().allMatch(name -> name.startsWith("_col"))
                && !columnsOf(footer).equals(table);
        if (isShifted && footer.isOfSpark() && hasTimes(footer.schema())) {
            throw new EvenJoinException(
                    ErrorCode.UNSUPPORTED_FORMAT,
                    footer.file()
                            + " has only columns such as _col0, which Spark matches by position, and the table's other files differ from it.",
                    "Write it again with the table's columns, or move it out of the folder.");
        }
        return isShifted || (!footer.isOfSpark() && hasTimes(footer.schema()));
    }

    private TableSchema schema() {
        return new TableSchema(footers.stream()
                .map(footer -> new TableSchema.Part(List.of(footer.file()), columnsOf(footer), footer.hasRows()))
                .toList());
    }

    private static StructType columnsOf(Footer footer) {
        // Without the key, ORC's reader silently gives an encrypted column's masked values.
        if (footer.isEncrypted() || footer.schema().getCategory() != TypeDescription.Category.STRUCT) {
            throw new EvenJoinException(
                    ErrorCode.UNSUPPORTED_FORMAT,
                    footer.file() + (footer.isEncrypted() ? " has encrypted columns." : " has values, but no columns."),
                    "Convert it to Parquet, or join it in Spark SQL.");
        }
        List<String> names = footer.schema().getFieldNames();
        if (names.equals(COLUMNS_OF_A_TRANSACTION)) {
            throw new EvenJoinException(
                    ErrorCode.UNSUPPORTED_FORMAT,
                    footer.file()
                            + " belongs to a transactional table of Hive, whose files also hold deleted and aborted rows.",
                    "Export the table with Hive, as plain ORC or Parquet.");
        }
        StoredColumns.requireDistinct(names, footer.file());
        return CatalystRules.asNullable(new StructType(IntStream.range(0, names.size())
                .mapToObj(
                        i -> convert(names.get(i), footer.schema().getChildren().get(i), footer.file()))
                .toArray(StructField[]::new)));
    }

    private static StructField convert(String name, TypeDescription type, Path file) {
        try {
            StructType alone =
                    OrcUtils.toCatalystSchema(TypeDescription.createStruct().addField("alone", type.clone()));
            return DataTypes.createStructField(
                    name, CharVarcharUtils.replaceCharVarcharWithString(alone.fields()[0].dataType()), true);
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            return UnreadableColumns.unknownToSpark(name, file, "it has the type " + type + ".");
        }
    }

    private static boolean hasTimes(TypeDescription schema) {
        return IntStream.rangeClosed(0, schema.getMaximumId())
                .anyMatch(id -> schema.findSubtype(id).getCategory().getName().matches("date|timestamp.*"));
    }

    /** Only Spark stores instants in ORC's TIMESTAMP, which has no zone. */
    private static void declareTimestamps(TypeDescription type) {
        if (type.getCategory() == TypeDescription.Category.TIMESTAMP) {
            type.setAttribute(OrcUtils.CATALYST_TYPE_ATTRIBUTE_NAME(), DataTypes.TimestampNTZType.typeName());
        } else if (type.getChildren() != null) {
            type.getChildren().forEach(OrcTable::declareTimestamps);
        }
    }

    private static Footer footer(Path file, Configuration hadoop) {
        try (Reader reader =
                StoreFailure.retrying(file.toUri(), () -> OrcFile.createReader(file, OrcFile.readerOptions(hadoop)))) {
            boolean isOfSpark = reader.hasMetadataValue("org.apache.spark.version");
            TypeDescription schema = reader.getSchema().clone();
            if (!isOfSpark) {
                declareTimestamps(schema);
            }
            return new Footer(
                    file, schema, reader.getNumberOfRows() > 0, reader.getColumnEncryptionKeys().length > 0, isOfSpark);
        } catch (IOException | RuntimeException failure) {
            Signatures.require("ORC", List.of("ORC"), file, hadoop);
            throw JobFailures.ofReading(file.toString(), failure);
        }
    }
}
