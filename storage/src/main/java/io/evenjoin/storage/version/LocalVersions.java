package io.evenjoin.storage.version;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Reads the {@link FileVersion} of a local file. It asks the operating system, because Hadoop's {@code FileStatus} has
 * neither the inode nor the change time.
 */
final class LocalVersions {
    /** Identifies this process's view of the disks: on Linux, the boot and the mount namespace. */
    static final String MOUNTS = mounts();

    private static final String ATTRIBUTES =
            FileSystems.getDefault().supportedFileAttributeViews().contains("unix")
                    ? "unix:size,lastModifiedTime,ino,ctime,dev"
                    : "size,lastModifiedTime";

    /** File systems that may give a file a new inode number once the kernel has dropped it from its cache. */
    private static final Pattern UNSTABLE_INODES = Pattern.compile("fuse.*|cifs|smb.*");

    private static final Map<Object, Boolean> KEEPS_INODES_BY_DEVICE = new ConcurrentHashMap<>();

    private LocalVersions() {}

    static boolean isLocal(org.apache.hadoop.fs.Path file) {
        return "file".equals(file.toUri().getScheme());
    }

    /** Follows symbolic links. The device number is left out, because a restart may change it. */
    static FileVersion of(org.apache.hadoop.fs.Path file) throws IOException {
        Path path = Path.of(file.toUri().getPath());
        Map<String, Object> found = Files.readAttributes(path, ATTRIBUTES);
        boolean hasStableInode =
                KEEPS_INODES_BY_DEVICE.computeIfAbsent(found.getOrDefault("dev", 0), device -> keepsInodes(path));
        String identity = (hasStableInode ? found.get("ino") : "") + " " + found.get("ctime");
        long modifiedMillis = ((FileTime) found.get("lastModifiedTime")).toMillis();
        return new FileVersion((Long) found.get("size"), modifiedMillis, identity, MOUNTS);
    }

    private static boolean keepsInodes(Path file) {
        try {
            return !UNSTABLE_INODES.matcher(Files.getFileStore(file).type()).matches();
        } catch (IOException noMountTable) {
            return true;
        }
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
