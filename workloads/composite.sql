-- on: user_id,region
-- how: full
-- probes: a composite key of a UUID string and a number, nulls in either part, one hot pair; Snappy input
SET preserve_insertion_order = false;
CREATE MACRO u(i, salt) AS (hash(hash(i, salt), ${SEED}) >> 11) / 9007199254740992.0;
CREATE MACRO device(n) AS printf('%016x', hash(n::BIGINT, 'device'));
CREATE MACRO at_time(x) AS make_timestamp(1798761600000000 + (x * 86400000)::BIGINT * 1000);
SET VARIABLE clicks = (${SCALE} * 20000000)::BIGINT;
SET VARIABLE impressions = (${SCALE} * 6000000)::BIGINT;
CREATE TEMP TABLE numbers AS FROM range(getvariable('clicks')) t(i);
CREATE MACRO user_uuid(n) AS md5(n::BIGINT::VARCHAR)::UUID::VARCHAR;
CREATE MACRO user_or_null(n, x) AS CASE WHEN x < 0.0005 THEN user_uuid(0) WHEN x < 0.99 THEN user_uuid(n) END;
CREATE MACRO region_or_null(x) AS CASE WHEN x < 0.995 THEN (pow(x, 4) * 3)::INTEGER END;
COPY (
  SELECT i AS click_id,
    user_or_null(u(i, 2) * getvariable('impressions'), u(i, 1)) AS user_id,
    region_or_null(u(i, 3)) AS region,
    at_time(u(i, 4)) AS clicked_at,
    (u(i, 5) * 20)::DECIMAL(9, 4) AS cost,
    'C' || (pow(u(i, 7), 4) * 200)::INTEGER AS country
  FROM numbers
) TO '${DIR}/left' (FORMAT parquet, COMPRESSION snappy, PER_THREAD_OUTPUT, FILE_SIZE_BYTES '128MB');
COPY (
  SELECT i AS impression_id,
    user_or_null((0.1 + u(i, 12)) * getvariable('impressions'), u(i, 11)) AS user_id,
    region_or_null(u(i, 13)) AS region,
    at_time(u(i, 14)) AS shown_at,
    round(u(i, 15) * 5, 3) AS bid,
    'site-' || (pow(u(i, 16), 4) * 20000)::INTEGER || '.example' AS publisher
  FROM numbers WHERE i < getvariable('impressions')
) TO '${DIR}/right' (FORMAT parquet, COMPRESSION snappy, PER_THREAD_OUTPUT, FILE_SIZE_BYTES '128MB');
