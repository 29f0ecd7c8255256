package io.evenjoin.spark.tableformat;

import io.evenjoin.spark.EvenJoinExtensions;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.SparkSession;

/** A table format: the settings that its own documentation gives a user, and how to ask it about a table. */
enum Format {
    DELTA {
        @Override
        Map<String, Object> settings(String warehouse) {
            return Map.of(
                    "spark.sql.extensions",
                    "io.delta.sql.DeltaSparkSessionExtension," + OURS,
                    "spark.sql.catalog.spark_catalog",
                    "org.apache.spark.sql.delta.catalog.DeltaCatalog",
                    "spark.sql.warehouse.dir",
                    warehouse,
                    "spark.databricks.delta.snapshotPartitions",
                    "1");
        }

        @Override
        List<String> files(SparkSession spark, String table) {
            return List.of(spark.table(table).inputFiles());
        }

        @Override
        long snapshots(SparkSession spark, String table) {
            return spark.sql("DESCRIBE HISTORY " + table).collectAsList().size();
        }
    },
    ICEBERG {
        @Override
        Map<String, Object> settings(String warehouse) {
            return Map.of(
                    "spark.sql.extensions", "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions," + OURS,
                    "spark.sql.catalog.lake", "org.apache.iceberg.spark.SparkCatalog",
                    "spark.sql.catalog.lake.type", "hadoop",
                    "spark.sql.catalog.lake.warehouse", warehouse,
                    "spark.sql.catalog.lake.cache-enabled", "false",
                    "spark.sql.defaultCatalog", "lake");
        }

        @Override
        List<String> files(SparkSession spark, String table) {
            return spark.sql("SELECT file_path FROM %s.data_files".formatted(table))
                    .as(Encoders.STRING())
                    .collectAsList();
        }

        @Override
        long snapshots(SparkSession spark, String table) {
            return spark.table(table + ".snapshots").count();
        }
    };

    private static final String OURS = EvenJoinExtensions.class.getName();

    abstract Map<String, Object> settings(String warehouse);

    /** The data files of the current snapshot. */
    abstract List<String> files(SparkSession spark, String table);

    abstract long snapshots(SparkSession spark, String table);

    /** The properties under which a table marks its deleted rows, and leaves their files as they are. */
    String deletionVectors() {
        return this == DELTA
                ? "delta.enableDeletionVectors = true"
                : "'format-version' = 3, write.delete.mode = 'merge-on-read'";
    }
}
