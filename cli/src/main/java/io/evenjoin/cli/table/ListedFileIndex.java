package io.evenjoin.cli.table;

import static scala.jdk.javaapi.CollectionConverters.asScala;

import io.evenjoin.storage.table.TableFiles;
import java.util.List;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.FileStatusCache;
import org.apache.spark.sql.execution.datasources.InMemoryFileIndex;
import org.apache.spark.sql.execution.datasources.PartitionSpec;
import scala.Option;
import scala.collection.immutable.Map.Map1;

/**
 * Builds a Spark file index of exactly the files that we listed. It poses as a cache, so that Spark lists nothing.
 */
final class ListedFileIndex extends FileStatusCache {
    private final Path firstRoot;
    private final FileStatus[] files;

    private ListedFileIndex(Path firstRoot, FileStatus[] files) {
        this.firstRoot = firstRoot;
        this.files = files;
    }

    static FileIndex of(SparkSession spark, List<Path> roots, TableFiles table, PartitionSpec partitions) {
        String recursive = String.valueOf(partitions.partitionColumns().isEmpty());
        return new InMemoryFileIndex(
                spark,
                asScala(roots).toSeq(),
                new Map1<>("recursiveFileLookup", recursive),
                Option.empty(),
                new ListedFileIndex(roots.get(0), table.files().toArray(FileStatus[]::new)),
                Option.apply(partitions),
                Option.empty());
    }

    @Override
    public Option<FileStatus[]> getLeafFiles(Path root) {
        return Option.apply(root.equals(firstRoot) ? files : new FileStatus[0]);
    }

    @Override
    public void putLeafFiles(Path root, FileStatus[] leaves) {}

    @Override
    public void invalidateAll() {}
}
