package io.evenjoin.spark.statement;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.apache.commons.codec.digest.DigestUtils;

/** Finds the source of the modules that a pickled function names. Python pickles an imported function by its name alone. */
final class PythonModules {
    /** The opcode of a text whose length is in the next byte. */
    private static final byte SHORT_TEXT = (byte) 0x8c;

    /** A function may hold a dictionary of millions of words. */
    private static final int MAX_NAMES = 1000;

    private static final Pattern MODULE = Pattern.compile("(?!pyspark\\b)\\w+(\\.\\w+)*");

    private PythonModules() {}

    /**
     * A digest of each such module that lies in one of these folders or archives. Any text that looks like a module's name
     * counts, since one too many can only make two functions differ.
     */
    static List<String> digests(byte[] pickle, List<String> searchPath) throws IOException {
        List<String> found = new ArrayList<>();
        for (String module : namesIn(pickle)) {
            for (String place : searchPath) {
                for (String suffix : List.of(".py", "/__init__.py")) {
                    read(new File(place), module.replace('.', '/') + suffix)
                            .ifPresent(source -> found.add(module + " " + DigestUtils.sha256Hex(source)));
                }
            }
        }
        return found.stream().distinct().sorted().toList();
    }

    private static List<String> namesIn(byte[] pickle) {
        return IntStream.range(0, pickle.length - 1)
                .filter(at -> pickle[at] == SHORT_TEXT && at + 2 + Byte.toUnsignedInt(pickle[at + 1]) <= pickle.length)
                .mapToObj(at -> new String(pickle, at + 2, Byte.toUnsignedInt(pickle[at + 1]), ISO_8859_1))
                .filter(MODULE.asMatchPredicate())
                .distinct()
                .limit(MAX_NAMES)
                .toList();
    }

    private static Optional<byte[]> read(File place, String file) throws IOException {
        if (!place.isFile() || !place.getName().matches(".*\\.(zip|egg|whl)")) {
            File source = new File(place, file);
            return source.isFile() ? Optional.of(Files.readAllBytes(source.toPath())) : Optional.empty();
        }
        try (ZipFile archive = new ZipFile(place)) {
            ZipEntry entry = archive.getEntry(file);
            return entry == null
                    ? Optional.empty()
                    : Optional.of(archive.getInputStream(entry).readAllBytes());
        }
    }
}
