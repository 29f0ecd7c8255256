package io.evenjoin.cli.table;

import static scala.jdk.javaapi.CollectionConverters.asScala;

import io.evenjoin.cli.text.CsvSurvey;
import io.evenjoin.cli.text.JsonSurvey;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.definition.ReadOptions;
import io.evenjoin.storage.table.InputFormat;
import io.evenjoin.storage.table.TableFiles;
import io.evenjoin.storage.table.TableLogs;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.datasources.FileFormat;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.PartitionSpec;
import org.apache.spark.sql.types.StructType;
import scala.Option;

/** A table that is one file, or all files under a folder. */
interface FileTable extends InputTable {
    static FileTable open(Configuration hadoop, String location, ReadOptions given) throws IOException {
        return of(hadoop, TableFiles.list(hadoop, location), given, ReadOptions.NONE);
    }

    /** @param csvDefaults stand in for options that are not given, but settle no doubt as those do */
    static FileTable of(Configuration hadoop, TableFiles files, ReadOptions given, ReadOptions csvDefaults)
            throws IOException {
        requirePlain(files);
        TableLogs.requireNone(files);
        InputFormat format = InputFormat.of(files, given);
        ReadOptions options = given.with(Map.of(ReadOptions.FORMAT, format.toString()));
        return switch (format) {
            case PARQUET -> ParquetTable.open(hadoop, files);
            case ORC -> OrcTable.open(hadoop, files, options);
            case CSV -> new TextTable(files, zone -> CsvSurvey.of(files, options, csvDefaults, zone, hadoop));
            case JSON -> new TextTable(files, zone -> JsonSurvey.of(files, options, zone, hadoop));
        };
    }

    TableFiles files();

    RepeatedColumns repeatedColumns();

    @Override
    default String location() {
        return files().root().toString();
    }

    @Override
    default int fileCount() {
        return files().files().size();
    }

    @Override
    default long bytes() {
        return files().bytes();
    }

    /** A scan of exactly the listed files, none of which it may skip. */
    default Dataset<Row> scan(SparkSession spark, StructType stored, FileFormat format, Map<String, String> options) {
        Map<String, String> strict = new HashMap<>(options);
        strict.putAll(Map.of("ignoreMissingFiles", "false", "ignoreCorruptFiles", "false"));
        PartitionSpec partitions =
                repeatedColumns().checked(PartitionSpecs.of(files(), stored), spark, stored, format, strict);
        return spark.baseRelationToDataFrame(new HadoopFsRelation(
                ListedFileIndex.of(spark, List.of(files().root()), files(), partitions),
                partitions.partitionColumns(),
                stored,
                Option.empty(),
                format,
                scala.collection.immutable.Map.from(asScala(strict)),
                spark));
    }

    /** Refuses a location from which Spark would read other rows than the table has. */
    private static void requirePlain(TableFiles table) {
        Path root = table.root();
        if (table.files().get(0).getPath().equals(root)) {
            if (!TableFiles.isVisible(root.getName())) {
                throw new EvenJoinException(
                        ErrorCode.MISSING_INPUT,
                        root + " has the name of a hidden file, which Spark would skip.",
                        "Rename it, so that it starts with neither a dot nor an underscore.");
            }
            return;
        }
        if (table.files().stream()
                .anyMatch(file -> FileKind.NOTICE.matches(file.getPath().getName()))) {
            throw new EvenJoinException(
                    ErrorCode.MISSING_INPUT,
                    root + " is a packed result, and not a plain table.",
                    "Query it with `evenjoin sql --result NAME=DIR`, or as docs/packed.md says.");
        }
    }
}
