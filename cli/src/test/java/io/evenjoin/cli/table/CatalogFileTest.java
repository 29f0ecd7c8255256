package io.evenjoin.cli.table;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.iceberg.catalog.Tables;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogFileTest {
    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"\uFEFFname=lake", "name=lake \t", "name=lake \r", "name\u00A0=\u00A0lake\u200B"})
    void opensTheCatalogThatAnEditorShows(String line) throws IOException {
        assertThat(catalogName(line, UTF_8)).isEqualTo("lake");
    }

    @Test
    void keepsAnEscapedBlank() throws IOException {
        assertThat(catalogName("name=lake\\u0020", UTF_8)).isEqualTo("lake ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"name=\"lake\"", "name='lake'", "name=lake # ours", "name=lake\\ ", "name=C:\\users"})
    void refusesALineWithTwoReadings(String line) {
        assertThatThrownBy(() -> catalogName(line, UTF_8))
                .isInstanceOfSatisfying(
                        EvenJoinException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.BAD_OPTION))
                .hasMessageContaining("lake.properties");
    }

    @Test
    void namesAnotherEncodingAsTheCause() {
        assertThatThrownBy(() -> catalogName("name=lake", UTF_16)).hasMessageContaining("is not text in UTF-8");
    }

    private String catalogName(String firstLine, Charset charset) throws IOException {
        String text = "%s\nuri=jdbc:sqlite:%s/lake.db\nwarehouse=%s/lake\n".formatted(firstLine, folder, folder);
        return Tables.of(Files.writeString(folder.resolve("lake.properties"), text, charset), new Configuration())
                .catalog()
                .name();
    }
}
