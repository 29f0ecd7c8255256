package io.evenjoin.cli.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.batch.BatchFile.Line;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchFileTest {
    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\uFEFFl r --where 'a > 1' --out o",
                "\uFEFF# Tonight\r\nl r --where 'a > 1' \\\r\n  --out o\r\n",
                "l r --where 'a > 1' \\ \t\n  --out o \u00A0\u200B\n",
                "l r --where 'a > 1'\\\n  --out o",
                "l r\\\n--where 'a > 1' \\ # why\n--out o\\",
                "l r --where \"a \\\n> 1\" --out o",
                "-- from C:\\jobs\\\n# or D:\\\nl r --where 'a > 1' --out o"
            })
    void readsAJoinAsAnEditorShowsIt(String text) throws IOException {
        assertThat(read(text))
                .extracting(Line::words)
                .containsExactly(List.of("l", "r", "--where", "a > 1", "--out", "o"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\uFEFFSELECT 'a \r\nb';\r\nSELECT 2;\r\n",
                "\uFEFF-- One file\nSELECT 'a \nb';\n\uFEFFSELECT 2;",
                "SELECT 'a \nb'; \u00A0\n\u00A0SELECT 2;\t"
            })
    void readsStatementsAsAnEditorShowsThem(String text) throws IOException {
        assertThat(read(text))
                .extracting(line -> line.statement().orElse("a join").replace("\u00A0", ""))
                .containsExactly("SELECT 'a \nb'", "SELECT 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16", "UTF-16LE", "windows-1252"})
    void namesAnotherEncodingAsTheCause(String charset) throws IOException {
        String job = charset.startsWith("UTF") ? "l r --on k --out o" : "l r --on k --out Zürich";
        Path file = Files.writeString(folder.resolve("jobs"), job, Charset.forName(charset));

        Run.of("batch", file).failed(2, "BAD_OPTION", "jobs is not text in UTF-8");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\uFEFF\r\n", "# Nothing\n-- tonight\n"})
    void refusesAFileWithoutJobs(String text) throws IOException {
        Run.of("batch", Files.writeString(folder.resolve("jobs"), text)).failed(2, "BAD_OPTION", "jobs has no job");
    }

    private List<Line> read(String text) throws IOException {
        return BatchFile.read(Files.writeString(folder.resolve("jobs"), text)).lines();
    }
}
