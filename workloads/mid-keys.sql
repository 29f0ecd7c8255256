-- on: device_id
-- how: full
-- probes: no giant, but many keys near the bar for hot: products too rare for a sample, and frequent keys with three partners
SET preserve_insertion_order = false;
CREATE MACRO u(i, salt) AS (hash(hash(i, salt), ${SEED}) >> 11) / 9007199254740992.0;
CREATE MACRO device(n) AS printf('%016x', hash(n::BIGINT, 'device'));
CREATE MACRO at_time(x) AS make_timestamp(1798761600000000 + (x * 86400000)::BIGINT * 1000);
CREATE MACRO keys(n) AS ceil(n * ${SCALE})::BIGINT;
SET VARIABLE clicks = (${SCALE} * 20000000)::BIGINT;
SET VARIABLE impressions = (${SCALE} * 6000000)::BIGINT;
CREATE TEMP TABLE numbers AS FROM range(getvariable('clicks')) t(i);
COPY (
  SELECT i AS click_id,
    CASE
      WHEN i < 3 * keys(20) THEN 'kiosk-' || i // 3
      WHEN u(i, 1) < 0.015 THEN 'shared-' || floor(pow(u(i, 2), 1.25) * keys(40))::INTEGER
      WHEN u(i, 1) > 0.7 THEN 'crawler-' || floor(pow(u(i, 2), 2) * keys(20))::INTEGER
      ELSE device(u(i, 2) * getvariable('impressions'))
    END AS device_id,
    (pow(u(i, 3), 3) * 50000)::INTEGER AS click_campaign,
    at_time(u(i, 4)) AS clicked_at,
    (u(i, 5) * 20)::DECIMAL(9, 4) AS cost,
    CASE WHEN u(i, 6) < 0.05 THEN NULL ELSE 'C' || (pow(u(i, 7), 4) * 200)::INTEGER END AS country
  FROM numbers
) TO '${DIR}/left' (FORMAT parquet, COMPRESSION zstd, PER_THREAD_OUTPUT, FILE_SIZE_BYTES '128MB');
COPY (
  SELECT i AS impression_id,
    CASE
      WHEN i < 3 * keys(20) THEN 'crawler-' || i // 3
      WHEN u(i, 11) < 0.015 THEN 'shared-' || floor(pow(u(i, 12), 1.25) * keys(40))::INTEGER
      WHEN u(i, 11) > 0.7 THEN 'kiosk-' || floor(pow(u(i, 12), 2) * keys(20))::INTEGER
      ELSE device((0.1 + u(i, 12)) * getvariable('impressions'))
    END AS device_id,
    (pow(u(i, 13), 3) * 50000)::INTEGER AS shown_campaign,
    at_time(u(i, 14)) AS shown_at,
    round(u(i, 15) * 5, 3) AS bid,
    'site-' || (pow(u(i, 16), 4) * 20000)::INTEGER || '.example' AS publisher
  FROM numbers WHERE i < getvariable('impressions')
) TO '${DIR}/right' (FORMAT parquet, COMPRESSION zstd, PER_THREAD_OUTPUT, FILE_SIZE_BYTES '128MB');
