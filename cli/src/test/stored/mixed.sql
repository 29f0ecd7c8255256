/tmp/evenjoin-fixtures/left /tmp/evenjoin-fixtures/right --on k --overwrite --out /tmp/evenjoin-fixtures/mixed/joined
CREATE TABLE log (v BIGINT) USING parquet LOCATION '/tmp/evenjoin-fixtures/mixed/log';
INSERT INTO log SELECT v FROM parquet.`/tmp/evenjoin-fixtures/mixed/joined`;
