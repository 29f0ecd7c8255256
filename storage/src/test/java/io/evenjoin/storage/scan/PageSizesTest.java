package io.evenjoin.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.evenjoin.storage.scan.PageSizes.Measured;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.BitSet;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** DuckDB's footers do not have the sizes of the values. */
class PageSizesTest {
    private static final int GROUP_ROWS = 8192;
    private static final int ROWS = 4 * GROUP_ROWS;

    @TempDir
    Path scratch;

    @Test
    void saysNothingOfRowGroupsWhoseValuesAreShortOrAboutEquallyLong() throws Exception {
        assertThat(measure("'site ' || k % 100")).isEmpty();
        assertThat(measure(varied("160 + k % 100"))).isEmpty();
        assertThat(inDoubt()).containsExactly(false, false, false, false);
    }

    @ParameterizedTest
    @CsvSource({"20, 5000", "200, 700", "300, 1"})
    void measuresTheRowGroupThatRepeatsAValueOfAnotherLength(int usual, int other) throws Exception {
        String text =
                "if(k // %d = 2 AND k %% 2 = 0, repeat('x', %d), %s)".formatted(GROUP_ROWS, other, varied("" + usual));

        assertThat(measure(text)).singleElement().satisfies(group -> {
            assertThat(group.rowGroup()).isEqualTo(2);
            assertThat(group.size().bytes())
                    .isCloseTo(GROUP_ROWS * (Integer.BYTES + (usual + other) / 2.0), within(1.0));
        });
        assertThat(inDoubt()).containsExactly(false, false, true, false);
    }

    /** For each row group of the file that was measured last. */
    private List<Boolean> inDoubt() throws Exception {
        Path file = scratch.resolve("file.parquet");
        return PageSizes.textByDictionaries(
                        new InputFile(file.toUri(), Files.size(file)),
                        List.of("text"),
                        new BitSet(),
                        new Configuration())
                .stream()
                .map(Footer.Text::mayBeFarLarger)
                .toList();
    }

    private static String varied(String length) {
        return "left(repeat(md5((k % 100)::TEXT), 40), " + length + ")";
    }

    private List<Measured> measure(String text) throws Exception {
        Path file = scratch.resolve("file.parquet");
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (SELECT %s AS text FROM range(%d) t(k)) TO '%s' (ROW_GROUP_SIZE %d)"
                    .formatted(text, ROWS, file, GROUP_ROWS));
        }
        RowRange all = new RowRange(new InputFile(file.toUri(), Files.size(file), null), ROWS, 0, ROWS);
        return PageSizes.measure(all, List.of("text"), 1 << 30, new Configuration());
    }
}
