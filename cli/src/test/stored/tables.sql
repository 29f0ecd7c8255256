CREATE TABLE l USING parquet LOCATION '/tmp/evenjoin-fixtures/left';
CREATE TABLE r USING parquet LOCATION '/tmp/evenjoin-fixtures/right';
CREATE TABLE appended (v BIGINT, day INT) USING parquet OPTIONS (partitionOverwriteMode 'dynamic') PARTITIONED BY (day) LOCATION '/tmp/evenjoin-fixtures/appended/table';
CREATE TABLE partitions (v BIGINT, day INT) USING parquet OPTIONS (partitionOverwriteMode 'dynamic') PARTITIONED BY (day) LOCATION '/tmp/evenjoin-fixtures/partitions/table';
CREATE TABLE own_input (v BIGINT, day INT) USING parquet OPTIONS (partitionOverwriteMode 'dynamic') PARTITIONED BY (day) LOCATION '/tmp/evenjoin-fixtures/own_input/table';
CREATE TABLE uncatalogued (v BIGINT, day INT) USING parquet OPTIONS (partitionOverwriteMode 'static') PARTITIONED BY (day) LOCATION '/tmp/evenjoin-fixtures/uncatalogued/table';
CREATE TABLE bucket_appended (v BIGINT, day INT) USING parquet OPTIONS (partitionOverwriteMode 'dynamic') PARTITIONED BY (day) LOCATION 'gs://bucket/appended';
CREATE TABLE bucket_partitions (v BIGINT, day INT) USING parquet OPTIONS (partitionOverwriteMode 'dynamic') PARTITIONED BY (day) LOCATION 'gs://bucket/partitions';
