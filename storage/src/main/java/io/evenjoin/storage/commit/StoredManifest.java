package io.evenjoin.storage.commit;

import static java.util.Objects.requireNonNull;

import io.evenjoin.storage.parquet.DataFile;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;

/**
 * A {@link Manifest} as JSON. The components' names are the file's, so none may be renamed or removed, and none may be a
 * class of the running program. A new component is null or zero in older files; see docs/stored-formats.md.
 *
 * <p>The constructors refuse a file that lacks what every release has written.
 */
record StoredManifest(
        String jobId,
        String committedAt,
        Input left,
        Input right,
        Map<String, String> options,
        BigInteger rows,
        List<File> files,
        StoredReport report,
        int revision) {
    StoredManifest {
        requireNonNull(jobId);
        requireNonNull(left);
        requireNonNull(right);
        options.values().forEach(value -> requireNonNull(value));
        requireNonNull(rows);
        files = List.copyOf(files);
        requireNonNull(report);
    }

    static StoredManifest of(Manifest manifest) {
        return new StoredManifest(
                manifest.jobId(),
                manifest.committedAt(),
                Input.of(manifest.left()),
                Input.of(manifest.right()),
                manifest.options(),
                manifest.rows(),
                manifest.files().stream().map(File::of).toList(),
                StoredReport.of(manifest.report()),
                manifest.revision());
    }

    Manifest live() {
        return new Manifest(
                jobId,
                committedAt,
                left.live(),
                right.live(),
                options,
                rows,
                files.stream().map(File::live).toList(),
                report.live(),
                revision);
    }

    record Input(String path, int files, long bytes, String digest) {
        Input {
            requireNonNull(path);
            requireNonNull(digest);
        }

        static Input of(InputDescription input) {
            return new Input(input.path(), input.files(), input.bytes(), input.digest());
        }

        InputDescription live() {
            return new InputDescription(path, files, bytes, digest);
        }
    }

    /** @param inFolder follows from the name, and is not read */
    record File(String name, long rows, long bytes, boolean inFolder) {
        File {
            requireNonNull(name);
        }

        static File of(DataFile file) {
            return new File(file.name(), file.rows(), file.bytes(), file.isInFolder());
        }

        DataFile live() {
            return new DataFile(name, rows, bytes);
        }
    }
}
