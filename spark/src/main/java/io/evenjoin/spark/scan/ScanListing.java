package io.evenjoin.spark.scan;

import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.scan.RowRange;
import io.evenjoin.storage.version.FileVersions;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.PartitionedFileUtil;
import org.apache.spark.sql.execution.datasources.FileStatusWithMetadata;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import scala.jdk.javaapi.CollectionConverters;

/** The files that Spark listed for a scan, in the order of their paths. */
final class ScanListing {
    private final List<InputFile> files;
    private final Map<InputFile, Listed> listed = new HashMap<>();

    private record Listed(FileStatusWithMetadata status, InternalRow partitionValues) {}

    /** Some rows of a file, with the file's partition values. */
    record FileRange(RowRange rowRange, InternalRow partitionValues) implements Serializable {}

    ScanListing(FileSourceScanExec scan, Configuration hadoop) {
        List<Listed> selected = new ArrayList<>();
        CollectionConverters.asJava(scan.selectedPartitions().filePartitionIterator())
                .forEachRemaining(partition -> CollectionConverters.asJava(partition.files())
                        .forEachRemaining(status -> selected.add(new Listed(status, partition.values()))));
        FileVersions versions = versions(scan.relation(), selected, hadoop);
        // A path that was named twice is read twice.
        List<InputFile> all = new ArrayList<>();
        for (Listed each : selected) {
            Path path = each.status().getPath();
            InputFile file = new InputFile(
                    path.toUri(), each.status().getLen(), versions.find(path).orElse(null));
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

    /**
     * The preferred hosts of a split: those that hold most of its largest range, assuming rows of
     * equal size.
     */
    List<String> hosts(List<RowRange> split) {
        RowRange rowRange = Collections.max(split, Comparator.comparingLong(RowRange::rows));
        Listed file = listed.get(rowRange.file());
        double rowBytes = (double) rowRange.file().lengthBytes() / rowRange.fileRows();
        return Stream.of(PartitionedFileUtil.getPartitionedFile(
                                file.status(),
                                file.status().getPath(),
                                file.partitionValues(),
                                (long) (rowRange.fromRow() * rowBytes),
                                (long) (rowRange.rows() * rowBytes))
                        .locations())
                .filter(host -> !host.equals("localhost"))
                .toList();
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
