package io.evenjoin.storage.table;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;

/** Hadoop knows nothing of a local disk's symbolic links. These are the cases in which that would cost rows or files. */
final class SymbolicLinks {
    private SymbolicLinks() {}

    /** Hadoop strikes out {@code link/..}, where the system goes to the parent of the link's target. */
    static void requireNoStepBack(String location) {
        Path walked = Path.of(location.startsWith("/") ? "/" : "");
        for (Path name : Path.of(location)) {
            if (name.toString().equals("..") && Files.isSymbolicLink(walked.normalize())) {
                throw new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        "'" + location + "' steps back out of a link, and so could mean two places.",
                        "Give the path without '..'.");
            }
            walked = walked.resolve(name);
        }
    }

    /** Hadoop passes over a link to nowhere, and follows a loop 40 times. */
    static void requireSoundIn(String folder, Predicate<String> isVisible) throws IOException {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(Path.of(folder), Files::isSymbolicLink)) {
            for (Path link : entries) {
                if (isVisible.test(link.getFileName().toString())) {
                    requireSound(link);
                }
            }
        }
    }

    private static void requireSound(Path entry) throws IOException {
        if (!Files.exists(entry)) {
            throw unsound(entry, "nothing");
        }
        for (Path above = entry.getParent(); above != null; above = above.getParent()) {
            if (Files.isSameFile(above, entry)) {
                throw unsound(entry, "a folder that holds it");
            }
        }
    }

    private static EvenJoinException unsound(Path link, String target) {
        return new EvenJoinException(
                ErrorCode.MISSING_INPUT,
                link + " is a link to " + target + ".",
                "Mend the link, or move it out of the table's folder.");
    }
}
