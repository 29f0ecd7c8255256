package io.evenjoin.storage.table;

import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.StorageFailure;
import io.evenjoin.storage.parquet.TimestampEncoding;
import io.evenjoin.storage.scan.Footer;
import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.scan.InputParquetFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/**
 * Chooses how a write stores its timestamps: as preferred, unless the files that will lie beside its own have only the
 * other encoding. A sample of them is enough. It can mislead only in a table that already has both.
 *
 * <p>A folder such as {@code day=5} is a partition of the folder above it, whose other partitions decide if it has no
 * files to keep.
 *
 * @param columns the written columns that have an instant at any depth
 */
public record TableTimestamps(Configuration hadoop, List<String> columns, TimestampEncoding preferred) {
    /** So many files of the other encoding, and none of the preferred, stand for the whole table. */
    private static final int ENOUGH_FILES = 8;
    /** With those that say nothing, as when they are older than the column. */
    private static final int MAX_FILES = 32;

    private static final int MAX_FAILED_READS = 3;

    /** For a write that keeps the files of this qualified folder. */
    public TimestampEncoding forAddingTo(Path folder) {
        return among(folder, name -> true).orElseGet(() -> forReplacing(folder));
    }

    /** For a write that creates this qualified folder, or replaces all that it holds. */
    public TimestampEncoding forReplacing(Path folder) {
        for (Path partition = folder; isPartition(partition); partition = partition.getParent()) {
            String own = partition.getName();
            int prefix = own.indexOf('=') + 1;
            Optional<TimestampEncoding> found = among(
                    partition.getParent(), name -> name.regionMatches(true, 0, own, 0, prefix) && !name.equals(own));
            if (found.isPresent()) {
                return found.get();
            }
        }
        return preferred;
    }

    public static boolean isPartition(Path folder) {
        return folder.getName().contains("=");
    }

    private Optional<TimestampEncoding> among(Path folder, Predicate<String> entries) {
        try {
            return columns.isEmpty()
                    ? Optional.empty()
                    : among(new FileSample(folder.getFileSystem(hadoop), folder, entries));
        } catch (IOException failure) {
            throw StorageFailure.opening(folder, failure);
        }
    }

    /** A file that is out of reach fails the write only if no other file has an answer. */
    private Optional<TimestampEncoding> among(FileSample sample) throws IOException {
        Optional<TimestampEncoding> other = Optional.empty();
        IOException lastFailure = null;
        int answers = 0;
        int failures = 0;
        for (int files = 0; files < MAX_FILES && answers < ENOUGH_FILES && failures < MAX_FAILED_READS; files++) {
            Optional<FileStatus> file = sample.next();
            if (file.isEmpty()) {
                break;
            }
            try {
                Optional<TimestampEncoding> stored = encodingIn(file.get());
                if (stored.equals(Optional.of(preferred))) {
                    return stored;
                }
                if (stored.isPresent()) {
                    other = stored;
                    answers++;
                }
            } catch (UncheckedIOException failure) {
                lastFailure = failure.getCause();
                failures++;
            }
        }
        if (other.isEmpty() && lastFailure != null) {
            throw lastFailure;
        }
        return other;
    }

    /** A file that has both was written as INT96, which leaves nanoseconds and the times in a variant as INT64. */
    private Optional<TimestampEncoding> encodingIn(FileStatus file) {
        try {
            return InputParquetFile.inspect(
                            new InputFile(file.getPath().toUri(), file.getLen()), hadoop, Footer::withStatistics)
                    .stream()
                    .flatMap(footer -> footer.getFileMetaData().getSchema().getColumns().stream())
                    .filter(leaf -> columns.stream().anyMatch(leaf.getPath()[0]::equalsIgnoreCase))
                    .flatMap(leaf -> TimestampEncoding.of(leaf.getPrimitiveType()).stream())
                    .min(Comparator.naturalOrder());
        } catch (EvenJoinException goneOrForbiddenOrNotParquet) {
            return Optional.empty();
        } catch (UncheckedIOException failure) {
            // S3 refuses an archived object only once it is read.
            if (StorageFailure.deniedInput(file.getPath(), failure).isEmpty()) {
                throw failure;
            }
            return Optional.empty();
        }
    }
}
