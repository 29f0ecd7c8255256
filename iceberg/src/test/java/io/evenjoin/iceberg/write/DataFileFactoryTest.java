package io.evenjoin.iceberg.write;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.iceberg.catalog.FooterReader;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.iceberg.Files;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.Schema;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.types.Types;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFileFactoryTest {
    private static final MessageType SCHEMA = ParquetSchemaUtil.convert(
            new Schema(optional(1, "id", Types.LongType.get()), optional(2, "score", Types.DoubleType.get())), "rows");

    @Test
    void aColumnHasNoBoundsIfOneOfItsChunksHasNone(@TempDir Path folder) throws IOException {
        var output = new LocalOutputFile(folder.resolve("rows.parquet"));
        var writer = ExampleParquetWriter.builder(output)
                .withType(SCHEMA)
                .withRowGroupRowCountLimit(2)
                .build();
        try (writer) {
            for (double score : new double[] {1, 2, Double.NaN, 100}) {
                writer.write(new SimpleGroup(SCHEMA).append("id", 7L).append("score", score));
            }
        }
        var footer = FooterReader.read(
                Files.localInput(folder.resolve("rows.parquet").toFile()));

        assertThat(footer.getBlocks()).hasSize(2);
        assertThat(DataFileFactory.metrics(footer, MetricsConfig.getDefault()).upperBounds())
                .containsOnlyKeys(1);
    }
}
