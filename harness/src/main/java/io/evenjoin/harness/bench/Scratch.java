package io.evenjoin.harness.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The folder that one benchmark works in. */
record Scratch(Path root) implements AutoCloseable {
    static Scratch in(Path parent) throws IOException {
        return new Scratch(Files.createTempDirectory(Files.createDirectories(parent.toAbsolutePath()), "bench-"));
    }

    Path heavyKeys() {
        return root.resolve("heavy-keys");
    }

    Path sparkHome() {
        return root.resolve("spark-home");
    }

    Path spill() {
        return root.resolve("spill");
    }

    static List<Path> dataFiles(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(".parquet")).toList();
        }
    }

    static long dataBytes(Path folder) throws IOException {
        return dataFiles(folder).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    static void delete(Path folder) throws IOException {
        if (Files.exists(folder)) {
            try (Stream<Path> paths = Files.walk(folder)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        delete(root);
    }
}
