package io.evenjoin.cluster.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;

/** Tells a disk from an empty one or an older copy that has taken its place, even if no write has failed meanwhile. */
final class DiskStamp {
    static final String FILE = "evenjoin-stamp";

    private final Path file;
    private Optional<String> written = Optional.empty();

    DiskStamp(Path folder) {
        this.file = folder.resolve(FILE);
    }

    /** Fails once if the folder lacks the last stamp. A new stamp overwrites the old in place, so a full disk takes it too. */
    void renew() throws IOException {
        Optional<String> expected = written;
        written = Optional.empty();
        if (expected.isPresent() && !expected.get().equals(Files.readString(file))) {
            throw new IOException(file + " is not the one that was written last.");
        }
        String next = UUID.randomUUID().toString();
        Files.writeString(file, next, CREATE, WRITE);
        written = Optional.of(next);
    }
}
