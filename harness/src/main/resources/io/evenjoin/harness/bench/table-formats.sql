-- The forms of pipelines.sql for a Delta or an Iceberg table, which is named ${TABLE} and lies under ${OUT}.

-- form: bare
SELECT ${COLUMNS} FROM ${JOIN}

-- form: create
-- before: DROP TABLE IF EXISTS ${TABLE}
-- write: CREATE TABLE ${TABLE} ${USING} AS
SELECT ${COLUMNS} FROM ${JOIN}

-- form: append
-- before: DROP TABLE IF EXISTS ${TABLE}
-- before: CREATE TABLE ${TABLE} ${USING} AS SELECT ${COLUMNS} FROM ${JOIN} WHERE false
-- write: INSERT INTO ${TABLE}
SELECT ${COLUMNS} FROM ${JOIN}

-- form: one-partition
-- before: DROP TABLE IF EXISTS ${TABLE}
-- before: CREATE TABLE ${TABLE} ${USING} PARTITIONED BY (dt) AS SELECT ${COLUMNS}, DATE '2027-01-05' AS dt FROM ${JOIN} WHERE false
-- write: INSERT OVERWRITE ${TABLE} PARTITION (dt = '2027-01-05')
SELECT ${COLUMNS} FROM ${JOIN}

-- form: by-hour
-- before: DROP TABLE IF EXISTS ${TABLE}
-- before: CREATE TABLE ${TABLE} ${USING} PARTITIONED BY (hr) AS SELECT ${COLUMNS}, 0 AS hr FROM ${JOIN} WHERE false
-- write: INSERT OVERWRITE ${TABLE}
SELECT ${COLUMNS}, hour(clicked_at) AS hr FROM ${JOIN}
