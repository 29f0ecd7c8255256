package io.evenjoin.storage.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.storage.version.FileVersions;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import java.util.HexFormat;
import org.apache.hadoop.fs.FileStatus;

/**
 * Identifies one input of a join as the job found it, so that a later run can tell whether it has changed.
 *
 * @param digest SHA-256 over every file's full name and version; or a table's id and snapshot
 */
public record InputDescription(String path, int files, long bytes, String digest) {
    public static InputDescription of(String path, Collection<FileStatus> files, FileVersions versions) {
        MessageDigest digest = sha256();
        files.stream().map(versions::describe).sorted().forEachOrdered(line -> digest.update(line.getBytes(UTF_8)));
        long bytes = files.stream().mapToLong(FileStatus::getLen).sum();
        return new InputDescription(path, files.size(), bytes, HexFormat.of().formatHex(digest.digest()));
    }

    /** The path without the snapshot and schema that an Iceberg table's has. */
    String table() {
        return path.replaceFirst("@[^/#]*#[0-9]+", "");
    }

    /** Whether both describe the same files. An input without files never counts as unchanged. */
    boolean provablySameAs(InputDescription other) {
        return files > 0 && other != null && digest.equals(other.digest);
    }

    static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("Every JVM has SHA-256", e);
        }
    }
}
