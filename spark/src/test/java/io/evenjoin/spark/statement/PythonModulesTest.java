package io.evenjoin.spark.statement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PythonModulesTest {
    /** The function {@code gross} of the module {@code shop.prices}. */
    private static final byte[] PICKLE =
            HexFormat.of().parseHex("80059519000000000000008c0b73686f702e707269636573948c0567726f73739493942e");

    @ParameterizedTest
    @ValueSource(strings = {"code", "code.zip"})
    void onlyAChangeOfTheNamedModuleCounts(String name, @TempDir Path folder) throws IOException {
        Path place = folder.resolve(name);
        List<String> first = digestsWith(place, "prices.py", "def gross(v): return v * 2");

        assertThat(digestsWith(place, "other.py", "")).isEqualTo(first);
        assertThat(digestsWith(place, "prices.py", "def gross(v): return v * 3"))
                .isNotEqualTo(first);
    }

    private static List<String> digestsWith(Path place, String file, String source) throws IOException {
        try (FileSystem archive =
                place.toString().endsWith(".zip") ? FileSystems.newFileSystem(place, Map.of("create", true)) : null) {
            Path root = archive == null ? place : archive.getPath("/");
            Files.writeString(Files.createDirectories(root.resolve("shop")).resolve(file), source);
        }
        return PythonModules.digests(PICKLE, List.of(place.toString()));
    }
}
