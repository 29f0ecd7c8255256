-- on: device_id
-- how: full
-- probes: the tables of a night of analysts: nightly's devices, a second skewed key (campaign_id), and more columns
SET preserve_insertion_order = false;
CREATE MACRO u(i, salt) AS (hash(hash(i, salt), ${SEED}) >> 11) / 9007199254740992.0;
CREATE MACRO device(n) AS printf('%016x', hash(n::BIGINT, 'device'));
CREATE MACRO at_time(x) AS make_timestamp(1798761600000000 + (x * 86400000)::BIGINT * 1000);
SET VARIABLE clicks = (${SCALE} * 20000000)::BIGINT;
SET VARIABLE impressions = (${SCALE} * 6000000)::BIGINT;
CREATE MACRO campaign(i, salt, shift) AS CASE
  WHEN u(i, salt) < 0.005 THEN -1 - floor(u(i, salt + 1) * ceil(20 * ${SCALE}))::BIGINT
  WHEN u(i, salt) > 0.99 THEN NULL
  ELSE floor((shift + u(i, salt + 1)) * getvariable('impressions') / 4)::BIGINT END;
CREATE TEMP TABLE numbers AS FROM range(getvariable('clicks')) t(i);
COPY (
  SELECT i AS click_id,
    CASE
      WHEN u(i, 1) < 0.002 / sqrt(${SCALE}) THEN 'unknown-device'
      WHEN u(i, 1) > 0.97 THEN 'crawler'
      WHEN u(i, 1) > 0.96 THEN 'bot-' || floor(pow(u(i, 2), 3) * 200 * ${SCALE})::INTEGER
      WHEN u(i, 1) > 0.93 THEN 'click-farm-' || floor(u(i, 2) * 3)::INTEGER
      WHEN u(i, 1) > 0.92 THEN NULL
      WHEN i < 6 THEN 'kiosk-' || i % 3
      ELSE device(u(i, 2) * getvariable('impressions'))
    END AS device_id,
    campaign(i, 20, 0) AS campaign_id,
    at_time(u(i, 4)) AS clicked_at,
    (u(i, 5) * 20)::DECIMAL(9, 4) AS cost,
    CASE WHEN u(i, 6) < 0.05 THEN NULL ELSE 'C' || (pow(u(i, 7), 4) * 200)::INTEGER END AS country,
    ['android', 'ios', 'web', 'tv'][1 + floor(pow(u(i, 8), 2) * 4)::INTEGER] AS platform,
    '/offer/' || (pow(u(i, 9), 3) * 5000)::INTEGER AS landing_page,
    u(i, 10) < 0.04 AS converted
  FROM numbers
) TO '${DIR}/left' (FORMAT parquet, COMPRESSION zstd, PER_THREAD_OUTPUT, FILE_SIZE_BYTES '128MB');
COPY (
  SELECT i AS impression_id,
    CASE
      WHEN u(i, 11) < 0.002 / sqrt(${SCALE}) THEN 'unknown-device'
      WHEN i % (getvariable('impressions') // 20) = 7 THEN 'crawler'
      WHEN i < 4 THEN 'click-farm-' || i % 2
      WHEN u(i, 11) > 0.998 THEN 'bot-' || floor(pow(u(i, 12), 3) * 200 * ${SCALE})::INTEGER
      WHEN u(i, 11) > 0.968 THEN 'kiosk-' || floor(u(i, 12) * 4)::INTEGER
      WHEN u(i, 11) > 0.958 THEN NULL
      ELSE device((0.1 + u(i, 12)) * getvariable('impressions'))
    END AS device_id,
    campaign(i, 30, 0.1) AS campaign_id,
    at_time(u(i, 14)) AS shown_at,
    round(u(i, 15) * 5, 3) AS bid,
    'site-' || (pow(u(i, 16), 4) * 20000)::INTEGER || '.example' AS publisher,
    ['banner', 'video', 'native'][1 + floor(u(i, 17) * 3)::INTEGER] AS ad_format,
    u(i, 18) < 0.7 AS viewable
  FROM numbers WHERE i < getvariable('impressions')
) TO '${DIR}/right' (FORMAT parquet, COMPRESSION zstd, PER_THREAD_OUTPUT, FILE_SIZE_BYTES '128MB');
