package io.evenjoin.cluster.layout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/** Changes to files that a power loss leaves either undone or whole. */
public final class SafeFiles {
    public static final JsonMapper JSON =
            JsonMapper.builder().disable(MapperFeature.AUTO_DETECT_IS_GETTERS).build();

    private SafeFiles() {}

    public static void writeJson(Path file, Object value) throws IOException {
        write(file, JSON.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
    }

    public static void write(Path file, String text) throws IOException {
        write(file, text.getBytes(UTF_8));
    }

    /** Leaves a file alone that already holds the bytes, so that a node can restart on a full disk. */
    public static void write(Path file, byte[] bytes) throws IOException {
        if (Files.exists(file) && Arrays.equals(Files.readAllBytes(file), bytes)) {
            return;
        }
        Files.createDirectories(file.getParent());
        publish(Files.write(file.resolveSibling(file.getFileName() + ".new"), bytes), file);
    }

    /** Forces a file or a whole folder to disk, and only then gives it its name. */
    public static void publish(Path staged, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(staged)) {
            for (Path path : paths.toList()) {
                force(path);
            }
        }
        Files.move(staged, target, ATOMIC_MOVE);
        force(target.getParent());
    }

    private static void force(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
