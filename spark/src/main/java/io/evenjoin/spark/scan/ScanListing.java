package io.evenjoin.spark.scan;

import io.evenjoin.spark.shim.SinceSpark40;
import io.evenjoin.storage.scan.FieldRenames;
import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.scan.RowRange;
import io.evenjoin.storage.version.FileVersions;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.datasources.FileStatusWithMetadata;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import scala.jdk.javaapi.CollectionConverters;

/** The files that Spark listed for a scan, in the order of their paths. */
final class ScanListing {
    /** A host is preferred for a split if it holds at least this fraction of the bytes that the best host holds. */
    private static final double NEARLY_ALL = 0.9;

    private final List<InputFile> files;
    private final Map<InputFile, Listed> listed = new HashMap<>();

    private record Listed(FileStatusWithMetadata status, InternalRow partitionValues) {}

    /** Some rows of a file, with the file's partition values. */
    record FileRange(RowRange rowRange, InternalRow partitionValues) implements Serializable {}

    ScanListing(FileSourceScanExec scan, Configuration hadoop) {
        List<Listed> selected = new ArrayList<>();
        CollectionConverters.asJava(SinceSpark40.selectedFiles(scan))
                .forEach(partition -> CollectionConverters.asJava(partition.files())
                        .forEach(status -> selected.add(new Listed(status, partition.values()))));
        FileVersions versions = versions(scan.relation(), selected, hadoop);
        // A path that was named twice is read twice, each time with the values of its own partition.
        Map<Path, Integer> timesListed = new HashMap<>();
        List<InputFile> all = new ArrayList<>();
        for (Listed each : selected) {
            Path path = each.status().getPath();
            InputFile file = new InputFile(
                    path.toUri(),
                    each.status().getLen(),
                    versions.find(path).orElse(null),
                    timesListed.merge(path, 1, Integer::sum) - 1,
                    scan.relation().fileFormat() instanceof SnapshotParquet snapshot
                            ? snapshot.renames(path)
                            : FieldRenames.NONE);
            all.add(file);
            listed.put(file, each);
        }
        files = all.stream()
                .filter(file -> file.lengthBytes() > 0)
                .sorted(Comparator.comparing(InputFile::path))
                .toList();
    }

    List<InputFile> files() {
        return files;
    }

    FileRange fileRange(RowRange rowRange) {
        return new FileRange(rowRange, listed.get(rowRange.file()).partitionValues());
    }

    /** The hosts that hold the most bytes of these rows, assuming rows of equal size within a file. */
    List<String> hosts(List<RowRange> split) {
        Map<String, Long> bytesByHost = new TreeMap<>();
        for (RowRange rowRange : split) {
            double rowBytes = (double) rowRange.file().lengthBytes() / rowRange.fileRows();
            long from = (long) (rowRange.fromRow() * rowBytes);
            long to = (long) (rowRange.toRow() * rowBytes);
            for (BlockLocation block : blocks(rowRange.file())) {
                long bytes = Math.min(to, block.getOffset() + block.getLength()) - Math.max(from, block.getOffset());
                hostsOf(block)
                        .filter(host -> bytes >= 0 && !host.equals("localhost"))
                        .forEach(host -> bytesByHost.merge(host, bytes, Long::sum));
            }
        }
        long most = bytesByHost.values().stream().reduce(0L, Math::max);
        return bytesByHost.keySet().stream()
                .filter(host -> bytesByHost.get(host) >= NEARLY_ALL * (double) most)
                .toList();
    }

    private List<BlockLocation> blocks(InputFile file) {
        return listed.get(file).status().fileStatus() instanceof LocatedFileStatus located
                        && located.getBlockLocations() != null
                ? List.of(located.getBlockLocations())
                : List.of();
    }

    private static Stream<String> hostsOf(BlockLocation block) {
        try {
            return Stream.of(block.getHosts());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * The file versions that a write has pinned, or else the current ones. The profile, the routing
     * and any rerun read the same.
     */
    private static FileVersions versions(HadoopFsRelation table, List<Listed> files, Configuration hadoop) {
        if (table.fileFormat() instanceof VersionedParquet format) {
            return format.versions();
        }
        return ScannedFiles.mayChange(table.location())
                ? FileVersions.of(
                        files.stream().map(file -> file.status().getPath()).toList(), hadoop)
                : FileVersions.NONE;
    }
}
