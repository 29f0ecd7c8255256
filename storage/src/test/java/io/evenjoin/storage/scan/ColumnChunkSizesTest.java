package io.evenjoin.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColumnChunkSizesTest {
    @Test
    void idsThatCompressAreNotTakenForLongEntries(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("t.parquet");
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (SELECT 'value ' || i % 3 AS v FROM range(100000) t(i)) TO '" + file + "'");
        }

        long[] bytes = InputParquetFile.inspect(
                        new InputFile(file.toUri(), Files.size(file)),
                        new Configuration(),
                        footer -> Optional.of(footer.rowGroupBytes(List.of("v"))))
                .orElseThrow();

        assertThat(bytes[0]).isBetween(1_100_000L, 2_500_000L);
    }
}
