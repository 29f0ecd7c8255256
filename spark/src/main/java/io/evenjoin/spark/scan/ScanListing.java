package io.evenjoin.spark.scan;

import io.evenjoin.spark.shim.SinceSpark40;
import io.evenjoin.storage.scan.FieldRenames;
import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.scan.RowRange;
import io.evenjoin.storage.scan.Splits;
import io.evenjoin.storage.scan.Splits.FileRows;
import io.evenjoin.storage.version.FileVersions;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.datasources.FileStatusWithMetadata;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import scala.jdk.javaapi.CollectionConverters;

/** The files that Spark listed for a scan, in the order of their paths. */
final class ScanListing {
    private final List<InputFile> files;
    private final boolean isReadByWorkers;
    private final Map<InputFile, Listed> listed = new HashMap<>();
    private final Map<InputFile, String> homes = new HashMap<>();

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
        isReadByWorkers = Footers.areReadByWorkers(
                scan.session().sparkContext(),
                scan.relation().sparkSession().sessionState().conf(),
                files.size());
    }

    /** Whether the workers read its footers. */
    boolean isReadByWorkers() {
        return isReadByWorkers;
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
            FileHomes.addBytesByHost(statusOf(rowRange.file()), from, to, bytesByHost);
        }
        return FileHomes.best(bytesByHost);
    }

    /** Orders the files by host. One whose footer a worker has read stays with that worker's, where it is still open. */
    List<FileRows> byHost(List<FileRows> some) {
        return Splits.byHost(some, whole -> isReadByWorkers ? List.of(home(whole.file())) : hosts(List.of(whole)));
    }

    /** See {@link FileHomes}. */
    synchronized String home(InputFile file) {
        if (homes.isEmpty()) {
            Iterator<String> found =
                    FileHomes.of(files.stream().map(this::statusOf).toList()).iterator();
            files.forEach(each -> homes.put(each, found.next()));
        }
        return homes.get(file);
    }

    private FileStatus statusOf(InputFile file) {
        return listed.get(file).status().fileStatus();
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
