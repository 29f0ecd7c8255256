package io.evenjoin.cli.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.KnownBug;
import io.evenjoin.storage.definition.ReadOptions;
import io.evenjoin.storage.table.InputText;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.Uncheck;
import org.apache.commons.lang3.ArrayUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.compress.CompressionCodecFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CutFileTest {
    private final Configuration hadoop = new Configuration();

    /** A cut between the two members leaves a whole file. */
    @ParameterizedTest
    @ValueSource(strings = {"gz", "bz2", "deflate", "snappy", "lz4"})
    void aCutAtAnyByteIsAnError(String extension, @TempDir Path folder) throws IOException {
        Path file = folder.resolve("t.csv." + extension);
        byte[] first = compressed("k,v\n1,a\n", file);
        byte[] whole = ArrayUtils.addAll(first, compressed("2,b\n3,c\n", file));

        assertThat(text(whole, file)).contains("k,v\n1,a\n2,b\n3,c\n");
        assertThat(text(compressed("", file), file)).contains("");
        assertThat(text(
                                compressed(
                                        IntStream.range(10_000, 66_000)
                                                .mapToObj(String::valueOf)
                                                .collect(Collectors.joining()),
                                        file),
                                file)
                        .map(String::length))
                .contains(280_000);
        assertThat(IntStream.range(1, whole.length)
                        .filter(length ->
                                text(Arrays.copyOf(whole, length), file).isPresent()))
                .containsExactly(first.length);
    }

    /** Hadoop's blocks of Snappy have no trailer, so the first of two is a whole file. */
    @Test
    @KnownBug(value = "F5", symptom = "1,a")
    void aCutBetweenTwoBlocksIsAnErrorToo(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("t.csv.snappy");
        byte[] first = compressed("k,v\n1,a\n", file);
        byte[] whole = ArrayUtils.addAll(first, compressed("2,b\n3,c\n", file));

        assertThat(text(Arrays.copyOf(whole, first.length), file)).isEmpty();
    }

    private byte[] compressed(String text, Path file) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out =
                new CompressionCodecFactory(hadoop).getCodec(pathOf(file)).createOutputStream(bytes)) {
            out.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }

    private Optional<String> text(byte[] bytes, Path file) {
        Uncheck.run(() -> Files.write(file, bytes));
        try (Reader text = InputText.open(pathOf(file), ReadOptions.NONE, hadoop)) {
            return Optional.of(IOUtils.toString(text));
        } catch (IOException refused) {
            return Optional.empty();
        }
    }

    private static org.apache.hadoop.fs.Path pathOf(Path file) {
        return new org.apache.hadoop.fs.Path(file.toUri());
    }
}
