-- on: device_id
-- how: inner
-- probes: Snappy input in small files with row groups of 8,192 rows, as a streaming job leaves it
SET preserve_insertion_order = false;
CREATE MACRO u(i, salt) AS (hash(hash(i, salt), ${SEED}) >> 11) / 9007199254740992.0;
CREATE MACRO device(n) AS printf('%016x', hash(n::BIGINT, 'device'));
CREATE MACRO at_time(x) AS make_timestamp(1798761600000000 + (x * 86400000)::BIGINT * 1000);
SET VARIABLE clicks = (${SCALE} * 20000000)::BIGINT;
SET VARIABLE impressions = (${SCALE} * 6000000)::BIGINT;
CREATE TEMP TABLE numbers AS FROM range(getvariable('clicks')) t(i);
COPY (
  SELECT i AS click_id,
    device(pow(u(i, 2), 2) * getvariable('impressions')) AS device_id,
    (pow(u(i, 3), 3) * 50000)::INTEGER AS click_campaign,
    at_time(u(i, 4)) AS clicked_at,
    (u(i, 5) * 20)::DECIMAL(9, 4) AS cost,
    'C' || (pow(u(i, 7), 4) * 200)::INTEGER AS country
  FROM numbers
) TO '${DIR}/left' (FORMAT parquet, COMPRESSION snappy, PER_THREAD_OUTPUT, ROW_GROUP_SIZE 8192, ROW_GROUPS_PER_FILE 16);
COPY (
  SELECT i AS impression_id,
    device(u(i, 12) * getvariable('impressions')) AS device_id,
    at_time(u(i, 14)) AS shown_at,
    round(u(i, 15) * 5, 3) AS bid,
    'site-' || (pow(u(i, 16), 4) * 20000)::INTEGER || '.example' AS publisher
  FROM numbers WHERE i < getvariable('impressions')
) TO '${DIR}/right' (FORMAT parquet, COMPRESSION snappy, PER_THREAD_OUTPUT, ROW_GROUP_SIZE 8192, ROW_GROUPS_PER_FILE 16);
