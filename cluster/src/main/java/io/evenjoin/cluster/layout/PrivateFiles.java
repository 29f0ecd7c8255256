package io.evenjoin.cluster.layout;

import com.sun.security.auth.module.UnixSystem;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Keeps the other users of a machine away from a cluster's files. */
public final class PrivateFiles {
    private static final long ROOT = 0;

    /** The mode of a folder such as /tmp, which root owns but must not close. */
    private static final int STICKY = 01000;

    private PrivateFiles() {}

    /** Creates the folder, or closes the one that is there. */
    public static Path folder(Path folder) throws IOException {
        return close(ownFolder(folder));
    }

    /** For a folder that this process has made. Some mounts give such a one another owner. */
    public static Path close(Path folder) throws IOException {
        return Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    }

    /**
     * Creates the folder, or takes the one that is there, so that others may at most read it. Whoever can replace what
     * is in a node's folder can choose the settings and classes of its daemons.
     */
    public static Path ownFolder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            Files.createDirectories(folder);
        }
        if (ownerOf(folder) != ROOT) {
            requireOwned(folder); // It may be a link, which its owner can point elsewhere.
        }
        requireOwned(folder.toRealPath());
        if (((Integer) Files.getAttribute(folder, "unix:mode") & STICKY) != 0) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION, folder + " is shared by all users.", "Name a new folder inside it.");
        }
        Set<PosixFilePermission> mode = Files.getPosixFilePermissions(folder);
        if (mode.removeAll(Set.of(PosixFilePermission.GROUP_WRITE, PosixFilePermission.OTHERS_WRITE))) {
            Files.setPosixFilePermissions(folder, mode);
        }
        return folder;
    }

    static void requireOwned(Path file) throws IOException {
        if (ownerOf(file) != currentUser()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    file + " belongs to another user.",
                    "Run the command as that user, or choose another --dir.");
        }
    }

    private static long ownerOf(Path file) throws IOException {
        return Integer.toUnsignedLong((Integer) Files.getAttribute(file, "unix:uid", LinkOption.NOFOLLOW_LINKS));
    }

    /** Java 17 reports the id 0 for a user without a name, as in many containers. So Linux is asked first. */
    private static long currentUser() throws IOException {
        Path self = Path.of("/proc/self");
        return Files.exists(self)
                ? Integer.toUnsignedLong((Integer) Files.getAttribute(self, "unix:uid"))
                : new UnixSystem().getUid();
    }
}
