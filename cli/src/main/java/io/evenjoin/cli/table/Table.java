package io.evenjoin.cli.table;

import static org.apache.parquet.format.converter.ParquetMetadataConverter.SKIP_ROW_GROUPS;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.watch.JobFailures;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.parquet.HadoopReadOptions;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.hadoop.Footer;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.execution.datasources.parquet.ParquetToSparkSchemaConverter;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.StructType;

/**
 * An input table whose footers have all been read. Left alone, Spark would run a job to read just one of them: it would
 * find a truncated file only halfway through the join, and silently drop a column that only newer files have.
 */
public record Table(TableFiles files, List<Footer> footers) implements Source {
    private static final String SPARK_SCHEMA = "org.apache.spark.sql.parquet.row.metadata";

    static Table open(Configuration hadoop, String location) throws IOException {
        TableFiles files = TableFiles.list(hadoop, location);
        ParquetReadOptions schemaOnly = HadoopReadOptions.builder(hadoop)
                .withMetadataFilter(SKIP_ROW_GROUPS)
                .build();
        List<Footer> footers = Concurrently.map(files.files(), file -> footer(file, hadoop, schemaOnly));
        Set<List<Object>> schemas = new HashSet<>();
        return new Table(
                files,
                footers.stream().filter(footer -> schemas.add(schemaOf(footer))).toList());
    }

    @Override
    public String location() {
        return files.root().toString();
    }

    @Override
    public int fileCount() {
        return files.files().size();
    }

    @Override
    public long bytes() {
        return files.bytes();
    }

    @Override
    public Dataset<Row> read(SparkSession spark) {
        return spark.read()
                .schema(schema(spark.sessionState().conf()))
                .option("__globPaths__", false)
                .option("recursiveFileLookup", files.partitionColumns().isEmpty())
                .parquet(files.root().toString());
    }

    private static Footer footer(FileStatus file, Configuration hadoop, ParquetReadOptions options) throws IOException {
        try (ParquetFileReader reader = ParquetFileReader.open(HadoopInputFile.fromStatus(file, hadoop), options)) {
            return new Footer(file.getPath(), reader.getFooter());
        } catch (IOException | RuntimeException failure) {
            throw JobFailures.ofReading(file.getPath().toString(), failure);
        }
    }

    private static List<Object> schemaOf(Footer footer) {
        FileMetaData file = footer.getParquetMetadata().getFileMetaData();
        return List.of(file.getSchema(), file.getKeyValueMetaData().getOrDefault(SPARK_SCHEMA, ""));
    }

    /** Every column that any file has. */
    private StructType schema(SQLConf conf) {
        ParquetToSparkSchemaConverter converter = new ParquetToSparkSchemaConverter(conf);
        StructType merged = new StructType();
        for (Footer footer : footers) {
            try {
                merged = merged.merge(ParquetFileFormat.readSchemaFromFooter(footer, converter), false);
            } catch (Exception failure) {
                throw new EvenJoinException(
                        ErrorCode.UNREADABLE_COLUMN,
                        "Spark cannot read the columns of " + footer.getFile() + ": " + JobFailures.gist(failure),
                        "Rewrite the column as a type that Spark reads, the same in all the table's files.",
                        failure);
            }
        }
        return merged;
    }
}
