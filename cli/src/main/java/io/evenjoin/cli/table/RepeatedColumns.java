package io.evenjoin.cli.table;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import io.evenjoin.cli.schema.UnreadableColumns;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.table.TableFiles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.commons.io.function.Uncheck;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.paths.SparkPath;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.datasources.FileFormat;
import org.apache.spark.sql.execution.datasources.PartitionPath;
import org.apache.spark.sql.execution.datasources.PartitionSpec;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import scala.Function1;
import scala.collection.Iterator;

/**
 * Checks the partition columns that a table's files also store, as Polars's do. Spark gives every row its folder's value,
 * and never looks at the stored one. So the driver reads those columns once.
 */
final class RepeatedColumns {
    private final TableFiles table;
    private final Map<PartitionSpec, PartitionSpec> checked = new HashMap<>();

    RepeatedColumns(TableFiles table) {
        this.table = table;
    }

    /** Puts a column among the {@link UnreadableColumns} if a file contradicts its folder. */
    synchronized PartitionSpec checked(
            PartitionSpec partitions,
            SparkSession spark,
            StructType stored,
            FileFormat format,
            Map<String, String> options) {
        return checked.computeIfAbsent(partitions, any -> {
            StructField[] columns = partitions.partitionColumns().fields().clone();
            for (int level = 0; level < columns.length; level++) {
                StructField column = columns[level];
                if (stored.contains(column) && !UnreadableColumns.isOne(column)) {
                    columns[level] = contradiction(
                                    partitions, level, () -> reader(column, spark, stored, format, options))
                            .map(file -> unreadable(column, file))
                            .orElse(column);
                }
            }
            return new PartitionSpec(new StructType(columns), partitions.partitions());
        });
    }

    private Optional<Path> contradiction(
            PartitionSpec partitions, int level, Supplier<Function1<PartitionedFile, Iterator<InternalRow>>> readers) {
        StructField column = partitions.partitionColumns().fields()[level];
        Map<Path, InternalRow> folders = asJava(partitions.partitions()).stream()
                .collect(Collectors.toMap(PartitionPath::path, PartitionPath::values));
        int filesPerThread = 1 + table.files().size() / Runtime.getRuntime().availableProcessors();
        // A reader reuses its row, so each thread needs its own.
        List<Supplier<Optional<FileStatus>>> searches = new ArrayList<>();
        for (int from = 0; from < table.files().size(); from += filesPerThread) {
            List<FileStatus> files = table.files()
                    .subList(from, Math.min(from + filesPerThread, table.files().size()));
            Function1<PartitionedFile, Iterator<InternalRow>> reader = readers.get();
            searches.add(() -> files.stream()
                    .filter(file -> !hasOnly(
                            folders.get(file.getPath().getParent()).get(level, column.dataType()),
                            column,
                            file,
                            reader))
                    .findFirst());
        }
        return Uncheck.get(() -> Concurrently.map(searches, searches.size(), Supplier::get)).stream()
                .flatMap(Optional::stream)
                .map(FileStatus::getPath)
                .findFirst();
    }

    /** A null contradicts nothing, since a file may lack the column. Reading to the end closes the file. */
    private static boolean hasOnly(
            Object value,
            StructField column,
            FileStatus file,
            Function1<PartitionedFile, Iterator<InternalRow>> reader) {
        try {
            return reader.apply(whole(file))
                            .count(row -> !row.isNullAt(0) && !Objects.deepEquals(row.get(0, column.dataType()), value))
                    == 0;
        } catch (EvenJoinException failure) {
            throw failure;
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            throw JobFailures.ofReading(file.getPath().toString(), failure);
        }
    }

    private static Function1<PartitionedFile, Iterator<InternalRow>> reader(
            StructField column, SparkSession spark, StructType stored, FileFormat format, Map<String, String> options) {
        Map<String, String> byRows = new HashMap<>(options);
        byRows.put(FileFormat.OPTION_RETURNING_BATCH(), "false");
        return format.buildReaderWithPartitionValues(
                spark,
                stored,
                new StructType(),
                new StructType().add(column),
                asScala(List.<Filter>of()).toSeq(),
                scala.collection.immutable.Map.from(asScala(byRows)),
                spark.sessionState().newHadoopConf());
    }

    private static PartitionedFile whole(FileStatus file) {
        return new PartitionedFile(
                InternalRow.empty(),
                SparkPath.fromFileStatus(file),
                0,
                file.getLen(),
                new String[0],
                file.getModificationTime(),
                file.getLen(),
                scala.collection.immutable.Map.from(asScala(Map.<String, Object>of())));
    }

    private static StructField unreadable(StructField column, Path file) {
        return UnreadableColumns.field(
                column.name(),
                column.dataType(),
                "%s has other values in its column '%s' than the name of its folder gives."
                        .formatted(file, column.name()),
                "Give the folders another column's name, so that the table has both, or leave the column out, as with --select.");
    }
}
