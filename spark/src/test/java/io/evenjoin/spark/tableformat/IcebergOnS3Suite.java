package io.evenjoin.spark.tableformat;

import io.evenjoin.spark.S3Server;
import java.util.HashMap;
import java.util.Map;

/** Through Iceberg's own S3 client, and with a catalog that commits by compare-and-set. */
class IcebergOnS3Suite extends S3Contract {
    private static final String CATALOG = "spark.sql.catalog.lake.";

    @Override
    Format format() {
        return Format.ICEBERG;
    }

    @Override
    Map<String, Object> settings(S3Server server) {
        Map<String, Object> settings = new HashMap<>(server.sparkSettings());
        settings.putAll(Map.of(
                CATALOG + "type", "jdbc",
                CATALOG + "uri", "jdbc:sqlite:file:catalog?mode=memory&cache=shared",
                CATALOG + "jdbc.schema-version", "V1",
                CATALOG + "io-impl", "org.apache.iceberg.aws.s3.S3FileIO",
                CATALOG + "s3.endpoint", server.endpoint(),
                CATALOG + "s3.path-style-access", "true",
                CATALOG + "s3.access-key-id", S3Server.KEY,
                CATALOG + "s3.secret-access-key", S3Server.SECRET,
                CATALOG + "client.region", "us-east-1"));
        return settings;
    }
}
