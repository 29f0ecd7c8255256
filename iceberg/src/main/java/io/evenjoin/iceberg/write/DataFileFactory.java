package io.evenjoin.iceberg.write;

import io.evenjoin.iceberg.catalog.FooterReader;
import io.evenjoin.storage.commit.StorageFailure;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.Table;
import org.apache.iceberg.parquet.ParquetUtil;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;

/**
 * Builds Iceberg's entries for written files from their footers. Reading a footer also shows that its file is complete.
 */
record DataFileFactory(JobFiles folder, Table table) {
    List<DataFile> describe(List<io.evenjoin.storage.parquet.DataFile> files) {
        MetricsConfig wanted = MetricsConfig.forTable(table);
        return FooterReader.map(
                files,
                file -> table.io().newInputFile(folder.location(file.name()), file.bytes()),
                (file, footer) -> describe(file, footer, wanted));
    }

    private DataFile describe(io.evenjoin.storage.parquet.DataFile file, ParquetMetadata footer, MetricsConfig wanted) {
        Metrics metrics = metrics(footer, wanted);
        if (metrics.recordCount() != file.rows()) {
            throw StorageFailure.countsDisagree(
                    file.name() + " has " + metrics.recordCount() + " rows, but its task reported " + file.rows());
        }
        return DataFiles.builder(table.spec())
                .withPath(folder.location(file.name()))
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(file.bytes())
                .withMetrics(metrics)
                .withSplitOffsets(ParquetUtil.getSplitOffsets(footer))
                .build();
    }

    /**
     * A file's metrics, without bounds for a column that has a NaN. A column chunk with a NaN has no bounds, which
     * Iceberg takes to mean that it holds only nulls. The other chunks' bounds would then apply to the whole file, and
     * readers would skip matching rows.
     */
    static Metrics metrics(ParquetMetadata footer, MetricsConfig wanted) {
        Set<Integer> unbounded = footer.getBlocks().stream()
                .flatMap(group -> group.getColumns().stream())
                .filter(chunk -> !chunk.getStatistics().hasNonNullValue()
                        && chunk.getStatistics().getNumNulls() != chunk.getValueCount())
                .map(chunk -> chunk.getPrimitiveType().getId().intValue())
                .collect(Collectors.toSet());
        Metrics all = ParquetUtil.footerMetrics(footer, Stream.empty(), wanted);
        return new Metrics(
                all.recordCount(),
                all.columnSizes(),
                all.valueCounts(),
                all.nullValueCounts(),
                all.nanValueCounts(),
                without(all.lowerBounds(), unbounded),
                without(all.upperBounds(), unbounded));
    }

    private static Map<Integer, ByteBuffer> without(Map<Integer, ByteBuffer> bounds, Set<Integer> ids) {
        Map<Integer, ByteBuffer> kept = new HashMap<>(bounds);
        kept.keySet().removeAll(ids);
        return kept;
    }
}
