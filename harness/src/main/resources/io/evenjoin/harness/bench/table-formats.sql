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

-- form: one-row
-- What the format itself takes to replace a partition, without a join.
-- before: DROP TABLE IF EXISTS ${TABLE}
-- before: CREATE TABLE ${TABLE} ${USING} PARTITIONED BY (dt) AS SELECT ${COLUMNS}, DATE '2027-01-05' AS dt FROM ${JOIN} WHERE false
-- write: INSERT OVERWRITE ${TABLE} PARTITION (dt = '2027-01-05') (click_id)
SELECT 0 AS click_id

-- form: by-hour
-- before: DROP TABLE IF EXISTS ${TABLE}
-- before: CREATE TABLE ${TABLE} ${USING} PARTITIONED BY (hr) AS SELECT ${COLUMNS}, 0 AS hr FROM ${JOIN} WHERE false
-- write: INSERT OVERWRITE ${TABLE}
SELECT ${COLUMNS}, hour(clicked_at) AS hr FROM ${JOIN}

-- form: merge-by-id
-- before: DROP TABLE IF EXISTS ${TABLE}
-- before: CREATE TABLE ${TABLE} ${USING} AS SELECT click_id, device_id, clicked_at, cost, 0L AS shown FROM clicks
-- write: MERGE INTO ${TABLE} t USING impressions s ON click_id = 3 * impression_id WHEN MATCHED THEN UPDATE SET shown = impression_id
SELECT click_id, c.device_id, clicked_at, cost, coalesce(impression_id, 0) AS shown FROM clicks c LEFT JOIN impressions ON click_id = 3 * impression_id

-- form: merge-by-minute
-- before: DROP TABLE IF EXISTS ${TABLE}
-- before: CREATE TABLE ${TABLE} ${USING} AS SELECT click_id, device_id, clicked_at, cost, 0L AS shown FROM clicks
-- write: MERGE INTO ${TABLE} t USING (SELECT device_id, CAST(date_trunc('minute', shown_at) AS TIMESTAMP_NTZ) AS start, count(*) AS n FROM impressions GROUP BY ALL) s ON t.device_id = s.device_id AND clicked_at >= start AND clicked_at < start + INTERVAL 1 MINUTE WHEN MATCHED THEN UPDATE SET shown = n WHEN NOT MATCHED THEN INSERT (click_id, device_id, clicked_at, cost, shown) VALUES (0, s.device_id, start, NULL, n)
SELECT coalesce(click_id, 0) AS click_id, coalesce(t.device_id, s.device_id) AS device_id, coalesce(clicked_at, start) AS clicked_at, cost, coalesce(n, 0) AS shown
FROM clicks t FULL JOIN (SELECT device_id, date_trunc('minute', shown_at) AS start, count(*) AS n FROM impressions GROUP BY ALL) s
ON t.device_id = s.device_id AND date_trunc('minute', clicked_at) = start
