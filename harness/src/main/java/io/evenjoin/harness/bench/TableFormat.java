package io.evenjoin.harness.bench;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;

/**
 * A kind of table for which a stock Spark needs more jars. It is given them by the profile of this name in
 * {@code peers/pom.xml}.
 */
enum TableFormat {
    DELTA("result"),
    ICEBERG("lake.db.result"),

    /** Plain Parquet on an object store. */
    S3("result");

    /** Iceberg runs on no newer Spark. */
    static final String ICEBERGS_SPARK = "4.1";

    private final String table;

    TableFormat(String table) {
        this.table = table;
    }

    /** The name of a table in the warehouse. */
    String table() {
        return table;
    }

    /** The resource that has its forms. */
    String forms() {
        return this == S3 ? "object-store.sql" : "table-formats.sql";
    }

    Map<String, String> settings(Engine engine, Path warehouse) {
        String ours = engine.isPeer() ? "" : ",io.evenjoin.spark.EvenJoinExtensions";
        return switch (this) {
            case S3 -> Map.of();
            case DELTA ->
                Map.of(
                        "spark.sql.extensions",
                        "io.delta.sql.DeltaSparkSessionExtension" + ours,
                        "spark.sql.catalog.spark_catalog",
                        "org.apache.spark.sql.delta.catalog.DeltaCatalog",
                        "spark.sql.warehouse.dir",
                        warehouse.toString());
            case ICEBERG ->
                Map.of(
                        "spark.sql.extensions",
                                "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions" + ours,
                        "spark.sql.catalog.lake", "org.apache.iceberg.spark.SparkCatalog",
                        "spark.sql.catalog.lake.type", "hadoop",
                        "spark.sql.catalog.lake.cache-enabled", "false",
                        "spark.sql.catalog.lake.warehouse", warehouse.toString());
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
