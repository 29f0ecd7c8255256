package io.evenjoin.storage.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.stream.StoredWidth;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntUnaryOperator;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each table has one column of UUIDs, which take about 19 bytes each when they are compressed. */
class WidthSamplerTest {
    private static final int ROWS = 40_000;
    private static final long TABLE_ROWS = 100_000_000;

    private final Configuration hadoop = new Configuration();

    @TempDir
    Path scratch;

    @Test
    void orderSavesTheValuesThatNeighboursShare() throws IOException {
        assertThat(sample(row -> row / 50).orElseThrow().savedByOrder()).isBetween(15.0, 24.0);
    }

    @Test
    void soItDoesIfVisitsOverlap() throws IOException {
        assertThat(sample(row -> row / 1000 * 40 + row % 40).orElseThrow().savedByOrder())
                .isBetween(15.0, 24.0);
    }

    @Test
    void valuesThatAreEverywhereAreShortInAnyOrder() throws IOException {
        StoredWidth width = sample(row -> row / 5 % 200).orElseThrow();

        assertThat(width.savedByOrder()).isZero();
        assertThat(width.scattered()).isLessThan(1.5);
    }

    @Test
    void aTableThatIsNotCompactIsNotRead() throws IOException {
        assertThat(sample(row -> row)).isEmpty();
    }

    @Test
    void aMissingFileIsLeftToTheScan() {
        List<InputFile> missing = List.of(new InputFile(scratch.resolve("gone").toUri(), 100));

        assertThat(WidthSampler.of(missing, TABLE_ROWS, TwoColumns.COLUMNS, hadoop))
                .isEmpty();
    }

    private Optional<StoredWidth> sample(IntUnaryOperator value) throws IOException {
        InputFile file = TwoColumns.write(
                scratch.resolve("f"),
                ROWS,
                row -> UUID.nameUUIDFromBytes(
                                String.valueOf(value.applyAsInt(row)).getBytes(UTF_8))
                        .toString(),
                builder -> builder.withCompressionCodec(CompressionCodecName.ZSTD));
        return WidthSampler.of(List.of(file), TABLE_ROWS, TwoColumns.COLUMNS.subList(1, 2), hadoop);
    }
}
