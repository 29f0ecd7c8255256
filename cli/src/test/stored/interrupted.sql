CREATE TABLE l USING parquet LOCATION '/tmp/evenjoin-fixtures/left';
CREATE TABLE r USING parquet LOCATION '/tmp/evenjoin-fixtures/right';
CREATE TABLE typed (c CHAR(4), s STRUCT<a: ARRAY<VARCHAR(3)>>, t STRING, d INT DEFAULT 7) USING parquet;
CREATE TABLE made USING csv OPTIONS (sep '\\t') PARTITIONED BY (day) AS SELECT k, v, int(v % 2) day FROM l;
CREATE TABLE IF NOT EXISTS made (other STRING) USING json;
CREATE TABLE log (v BIGINT, day INT) USING parquet PARTITIONED BY (day) LOCATION '/tmp/evenjoin-fixtures/interrupted/log';
INSERT INTO log SELECT v, day FROM made JOIN r USING (k);
INSERT OVERWRITE DIRECTORY '/tmp/evenjoin-fixtures/interrupted/sums' USING parquet SELECT count(*) n, sum(v) of_log, (SELECT sum(v + day) FROM made) of_made FROM log;
