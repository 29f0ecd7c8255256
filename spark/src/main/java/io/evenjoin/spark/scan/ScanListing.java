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

    /** Rows to read, with the values that their folder's name gives them. */
    record Part(RowRange slice, InternalRow partitionValues) implements Serializable {}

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

    Part part(RowRange slice) {
        return new Part(slice, listed.get(slice.file()).partitionValues());
    }

    /** The machines that hold most of the largest slice, if its file's rows are of about one size. */
    List<String> hosts(List<RowRange> split) {
        RowRange slice = Collections.max(split, Comparator.comparingLong(RowRange::rows));
        Listed file = listed.get(slice.file());
        double rowBytes = (double) slice.file().lengthBytes() / slice.fileRows();
        return Stream.of(PartitionedFileUtil.getPartitionedFile(
                                file.status(),
                                file.status().getPath(),
                                file.partitionValues(),
                                (long) (slice.fromRow() * rowBytes),
                                (long) (slice.rows() * rowBytes))
                        .locations())
                .filter(host -> !host.equals("localhost"))
                .toList();
    }

    /** Those that a write has taken, or else those of now: the profile, the routing and any rerun read the same ones. */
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
