package io.evenjoin.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.RowSelector.Range;
import io.evenjoin.storage.scan.ScanColumn.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A range is in the terms of a batch, and statistics are in those of a file. */
class IntegerBoundsTest {
    private final Configuration hadoop = new Configuration();

    @TempDir
    Path scratch;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            (-7)::TINYINT                           | TINYINT       | 0  | true
            (-70000)::INTEGER                       | BIGINT        | 0  | true
            -7000000000                             | BIGINT        | 0  | true
            DATE '1969-01-01'                       | DATE          | 0  | true
            TIMESTAMP '2026-01-01 00:00:00.000001'  | TIMESTAMP_NTZ | 0  | true
            '1969-01-01 00:00:00.001'::TIMESTAMP_MS | TIMESTAMP_NTZ | 0  | true
            (-7)::DECIMAL(12, 0)                    | DECIMAL       | 12 | true
            4000000000::UINTEGER                    | BIGINT        | 0  | false
            (-7)::DOUBLE                            | DOUBLE        | 0  | false
            """)
    void skipsNoValueInARange(String stored, Kind kind, int precision, boolean skipsOthers)
            throws IOException, SQLException {
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (SELECT " + stored + " AS x) TO '" + file() + "'");
        }
        ScanColumn column = new ScanColumn("x", kind, precision, 0);
        long value;
        try (SplitReader reader = open(column)) {
            value = ((LongColumn) reader.next().column(0)).values()[0];
        }

        assertThat(skips(column, value, value)).isFalse();
        assertThat(skips(column, Long.MIN_VALUE, Long.MAX_VALUE)).isFalse();
        assertThat(skips(column, Long.MIN_VALUE, value - 1)).isEqualTo(skipsOthers);
        assertThat(skips(column, value + 1000, Long.MAX_VALUE)).isEqualTo(skipsOthers);
    }

    private boolean skips(ScanColumn column, long min, long max) throws IOException {
        try (SplitReader reader = open(column)) {
            return reader.skipOutside(List.of(new Range(0, min, max))) > 0;
        }
    }

    private SplitReader open(ScanColumn column) throws IOException {
        RowRange row = new RowRange(new InputFile(file().toUri(), Files.size(file())), 1, 0, 1);
        return new SplitReader(List.of(row), List.of(column), new SplitReader.Limits(10, 1000), hadoop);
    }

    private Path file() {
        return scratch.resolve("table.parquet");
    }
}
