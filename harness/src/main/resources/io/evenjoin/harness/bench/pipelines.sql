-- The join of the workload nightly as pipelines write it. A form begins at "-- form:", and the first is the measure of all others.
-- Its query must mean the same to Spark and to DuckDB, and must keep click_id. These lines may follow its name:
--   before: a statement that runs before each write, and is not timed
--   write:  what precedes the query, if that is not INSERT OVERWRITE DIRECTORY. All Parquet files under ${OUT} are the result.
--           A MERGE is the whole statement, and the query then gives the rows of the table after it.
-- ${COLUMNS} and ${JOIN} are those of the bare write, and campaigns is a small table.

-- form: bare
SELECT ${COLUMNS} FROM ${JOIN}

-- form: constants
SELECT ${COLUMNS}, DATE '2027-01-05' AS dt, 'nightly' AS source FROM ${JOIN}

-- form: one-sided
SELECT ${COLUMNS}, cost * 1.1 AS gross, coalesce(upper(publisher), 'NONE') AS site FROM ${JOIN}

-- form: filter-over
SELECT ${COLUMNS} FROM ${JOIN} WHERE country IS DISTINCT FROM 'C7' AND coalesce(bid, 1) > 0.01

-- form: filter-under
SELECT ${COLUMNS}
FROM (SELECT * FROM clicks WHERE cost > 0.04) c
FULL JOIN (SELECT impression_id, device_id, CAST(shown_campaign AS BIGINT) AS shown_campaign, shown_at, bid, publisher
  FROM impressions WHERE bid > 0.01) i
ON c.device_id = i.device_id

-- form: udf-side
-- The function takes microseconds, and is never negative.
SELECT ${COLUMNS}
FROM (SELECT * FROM clicks WHERE costly(click_id) >= 0) c FULL JOIN impressions i ON c.device_id = i.device_id

-- form: lookup
SELECT ${COLUMNS}, advertiser FROM ${JOIN} LEFT JOIN campaigns ON click_campaign = campaign

-- form: both-sides
SELECT ${COLUMNS}, cost - bid AS margin FROM ${JOIN}

-- form: both-decimal
SELECT ${COLUMNS}, cost - CAST(bid AS DECIMAL(9, 4)) AS margin FROM ${JOIN}

-- form: both-text
SELECT ${COLUMNS}, CASE WHEN clicked_at > shown_at THEN publisher ELSE 'organic' END AS credited FROM ${JOIN}

-- form: both-flag
SELECT ${COLUMNS}, clicked_at > shown_at AS later FROM ${JOIN}

-- form: both-filter
SELECT ${COLUMNS} FROM ${JOIN} WHERE click_campaign IS DISTINCT FROM shown_campaign

-- form: static-partition
-- before: DROP TABLE IF EXISTS t
-- before: CREATE TABLE t USING parquet PARTITIONED BY (dt) LOCATION '${OUT}' AS SELECT ${COLUMNS}, 'mon' AS dt FROM ${JOIN} LIMIT 0
-- before: INSERT INTO t PARTITION (dt = 'mon') (click_id) VALUES (-1)
-- write: INSERT OVERWRITE t PARTITION (dt = 'mon')
SELECT ${COLUMNS} FROM ${JOIN}

-- form: insert-into
-- before: DROP TABLE IF EXISTS t
-- before: CREATE TABLE t USING parquet PARTITIONED BY (dt) LOCATION '${OUT}' AS SELECT ${COLUMNS}, 'mon' AS dt FROM ${JOIN} LIMIT 0
-- write: INSERT INTO t
SELECT ${COLUMNS}, 'mon' AS dt FROM ${JOIN}

-- form: create-table
-- before: DROP TABLE IF EXISTS t
-- write: CREATE TABLE t USING parquet LOCATION '${OUT}' AS
SELECT ${COLUMNS} FROM ${JOIN}

-- form: dynamic-day
-- before: DROP TABLE IF EXISTS t
-- before: CREATE TABLE t USING parquet OPTIONS (partitionOverwriteMode 'dynamic') PARTITIONED BY (dt) LOCATION '${OUT}' AS SELECT ${COLUMNS}, 1 AS dt FROM ${JOIN} LIMIT 0
-- write: INSERT OVERWRITE t
SELECT ${COLUMNS}, coalesce(day(clicked_at), 0) AS dt FROM ${JOIN}

-- form: dynamic-hours
-- before: DROP TABLE IF EXISTS t
-- before: CREATE TABLE t USING parquet OPTIONS (partitionOverwriteMode 'dynamic') PARTITIONED BY (hr) LOCATION '${OUT}' AS SELECT ${COLUMNS}, 1 AS hr FROM ${JOIN} LIMIT 0
-- write: INSERT OVERWRITE t
SELECT ${COLUMNS}, coalesce(hour(clicked_at), 24) AS hr FROM ${JOIN}
