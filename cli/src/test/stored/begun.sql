CREATE TABLE l USING parquet LOCATION '/tmp/evenjoin-fixtures/left';
CREATE TABLE log (v BIGINT, day INT) USING parquet PARTITIONED BY (day) LOCATION '/tmp/evenjoin-fixtures/begun/log';
INSERT INTO log SELECT v, v % 2 FROM l;
