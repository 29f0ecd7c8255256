package io.evenjoin.cluster.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.commons.io.function.IOSupplier;

/** Repeats a read of a directory until its files have not changed during the read. */
final class StableRead {
    /** A daemon changes its files every few seconds, and a read takes milliseconds. */
    private static final int MAX_ATTEMPTS = 1000;

    private StableRead() {}

    /** {@code read} returns empty if the files changed meanwhile. */
    static <T> T retry(Path folder, IOSupplier<Optional<T>> read) throws IOException {
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            Optional<T> result = read.get();
            if (result.isPresent()) {
                return result.get();
            }
        }
        throw new IOException("The files in " + folder + " keep changing, or one is a dangling link.");
    }
}
