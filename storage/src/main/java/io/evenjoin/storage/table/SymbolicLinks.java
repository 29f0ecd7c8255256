package io.evenjoin.storage.table;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;

/**
 * Checks a local table's symbolic links. Hadoop ignores them, which in these cases would lose rows or use the wrong
 * folder.
 */
final class SymbolicLinks {
    private SymbolicLinks() {}

    /**
     * Rejects {@code link/..} in a path. Hadoop drops both parts, whereas the operating system goes to the parent of
     * the link's target.
     */
    static void requireNoParentOfLink(String location) {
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

    /** Rejects dangling links, which Hadoop skips, and loops, which it follows 40 times. */
    static void requireValidIn(String folder, Predicate<String> isVisible) throws IOException {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(Path.of(folder), Files::isSymbolicLink)) {
            for (Path link : entries) {
                if (isVisible.test(link.getFileName().toString())) {
                    requireValid(link);
                }
            }
        }
    }

    private static void requireValid(Path entry) throws IOException {
        if (!Files.exists(entry)) {
            throw invalid(entry, "nothing");
        }
        for (Path above = entry.getParent(); above != null; above = above.getParent()) {
            if (Files.isSameFile(above, entry)) {
                throw invalid(entry, "a folder that holds it");
            }
        }
    }

    static EvenJoinException invalid(Path link, String target) {
        return new EvenJoinException(
                ErrorCode.MISSING_INPUT,
                link + " is a link to " + target + ".",
                "Repair the link, or move it out of the table's folder.");
    }
}
