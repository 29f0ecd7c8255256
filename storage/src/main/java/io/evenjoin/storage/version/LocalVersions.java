package io.evenjoin.storage.version;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;

/** The versions of local files. Hadoop's status of one has neither its inode nor its change time. */
final class LocalVersions {
    /** Equal in two processes that see the same file at every path: on Linux, one boot and one mount namespace. */
    static final String MOUNTS = mounts();

    private static final String ATTRIBUTES =
            FileSystems.getDefault().supportedFileAttributeViews().contains("unix")
                    ? "unix:size,lastModifiedTime,ino,ctime"
                    : "size,lastModifiedTime";

    private LocalVersions() {}

    static boolean isLocal(org.apache.hadoop.fs.Path file) {
        return "file".equals(file.toUri().getScheme());
    }

    /** Follows links. The device's number is left out, because a restart may change it. */
    static FileVersion of(org.apache.hadoop.fs.Path file) throws IOException {
        Map<String, Object> found = Files.readAttributes(Path.of(file.toUri().getPath()), ATTRIBUTES);
        long modifiedMillis = ((FileTime) found.get("lastModifiedTime")).toMillis();
        return new FileVersion(
                (Long) found.get("size"), modifiedMillis, found.get("ino") + " " + found.get("ctime"), MOUNTS);
    }

    private static String mounts() {
        try {
            return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip()
                    + Files.readSymbolicLink(Path.of("/proc/self/ns/mnt"));
        } catch (IOException notLinux) {
            return "unknown";
        }
    }
}
