package io.evenjoin.spark.scan;

import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.scan.Slice;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.PartitionedFileUtil;
import org.apache.spark.sql.execution.datasources.FileStatusWithMetadata;
import scala.jdk.javaapi.CollectionConverters;

/** The files that Spark listed for a scan, in the order of their paths. */
final class Listing {
    private final List<InputFile> files;
    private final Map<InputFile, Listed> listed = new HashMap<>();

    private record Listed(FileStatusWithMetadata status, InternalRow partitionValues) {}

    /** Rows to read, with the values that their folder's name gives them. */
    record Part(Slice slice, InternalRow partitionValues) implements Serializable {}

    Listing(FileSourceScanExec scan) {
        // A path that was named twice is read twice.
        List<InputFile> all = new ArrayList<>();
        CollectionConverters.asJava(scan.selectedPartitions().filePartitionIterator())
                .forEachRemaining(partition -> CollectionConverters.asJava(partition.files())
                        .forEachRemaining(status -> {
                            InputFile file = new InputFile(status.getPath().toUri(), status.getLen());
                            all.add(file);
                            listed.put(file, new Listed(status, partition.values()));
                        }));
        files = all.stream()
                .filter(file -> file.lengthBytes() > 0)
                .sorted(Comparator.comparing(InputFile::path))
                .toList();
    }

    List<InputFile> files() {
        return files;
    }

    Part part(Slice slice) {
        return new Part(slice, listed.get(slice.file()).partitionValues());
    }

    /** The machines that hold most of the largest slice, if its file's rows are of about one size. */
    List<String> hosts(List<Slice> split) {
        Slice slice = Collections.max(split, Comparator.comparingLong(Slice::rows));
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
}
