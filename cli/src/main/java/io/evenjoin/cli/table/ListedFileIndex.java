package io.evenjoin.cli.table;

import static java.util.stream.Collectors.toSet;
import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import io.evenjoin.storage.table.TableFiles;
import io.evenjoin.storage.version.FileVersion;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.FileStatusCache;
import org.apache.spark.sql.execution.datasources.InMemoryFileIndex;
import org.apache.spark.sql.execution.datasources.NoopCache$;
import org.apache.spark.sql.execution.datasources.PartitionSpec;
import scala.Option;
import scala.collection.immutable.Map.Map1;

/**
 * Builds a Spark file index of exactly the files that we listed. Spark lists them once more, for their block locations.
 */
final class ListedFileIndex extends FileStatusCache {
    private final FileStatus[] files;

    private ListedFileIndex(FileStatus[] files) {
        this.files = files;
    }

    /** Leaves out a file that appeared between the two listings, and fails if one has disappeared. */
    static FileIndex of(SparkSession spark, TableFiles table, PartitionSpec partitions) {
        Set<Path> listed = table.files().stream().map(FileStatus::getPath).collect(toSet());
        FileStatus[] located = asJava(
                        index(spark, table, partitions, NoopCache$.MODULE$).allFiles())
                .stream()
                .filter(file -> listed.contains(file.getPath()))
                .toArray(FileStatus[]::new);
        Set<Path> gone = new HashSet<>(listed);
        Arrays.stream(located)
                .filter(file -> file.getLen() > 0)
                .map(FileStatus::getPath)
                .forEach(gone::remove);
        if (!gone.isEmpty()) {
            throw FileVersion.changed(gone.iterator().next(), null);
        }
        return index(spark, table, partitions, new ListedFileIndex(located));
    }

    @Override
    public Option<FileStatus[]> getLeafFiles(Path root) {
        return Option.apply(files);
    }

    @Override
    public void putLeafFiles(Path root, FileStatus[] leaves) {}

    @Override
    public void invalidateAll() {}

    private static InMemoryFileIndex index(
            SparkSession spark, TableFiles table, PartitionSpec partitions, FileStatusCache known) {
        String recursive = String.valueOf(partitions.partitionColumns().isEmpty());
        return new InMemoryFileIndex(
                spark,
                asScala(List.of(table.root())).toSeq(),
                new Map1<>("recursiveFileLookup", recursive),
                Option.empty(),
                known,
                Option.apply(partitions),
                Option.empty());
    }
}
