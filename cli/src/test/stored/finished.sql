CREATE TABLE l USING parquet LOCATION '/tmp/evenjoin-fixtures/left';
CREATE TABLE r USING parquet LOCATION '/tmp/evenjoin-fixtures/right';
CREATE TABLE log (v BIGINT, day INT) USING parquet PARTITIONED BY (day) LOCATION '/tmp/evenjoin-fixtures/finished/log';
CREATE TEMPORARY VIEW small AS SELECT * FROM l WHERE v < 50;
CREATE TABLE made USING parquet AS SELECT v, w FROM l JOIN r USING (k);
INSERT INTO log SELECT v, 1
  -- A comment is part of the text.
  FROM small JOIN r USING (k);
INSERT INTO log SELECT v, 2 FROM made;
INSERT INTO log SELECT v, 2 FROM made;
CREATE TABLE r_again USING parquet LOCATION '/tmp/evenjoin-fixtures/right';
SET spark.sql.ansi.enabled=false;
INSERT OVERWRITE DIRECTORY '/tmp/evenjoin-fixtures/finished/directory' USING parquet SELECT v, w FROM l JOIN r_again USING (k);
DROP TABLE made;
