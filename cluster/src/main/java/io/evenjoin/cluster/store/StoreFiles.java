package io.evenjoin.cluster.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** Looks at a replica's files. One that cannot be read must not pass for an empty one, or for one that has promised nothing. */
final class StoreFiles {
    private StoreFiles() {}

    /** Unlike {@link Files#exists}, it throws if the disk gives no answer. */
    static boolean exists(Path path) throws IOException {
        try {
            Files.readAttributes(path, BasicFileAttributes.class);
            return true;
        } catch (NoSuchFileException absent) {
            return false;
        }
    }
}
