-- on: user_id
-- how: left
-- probes: ids of 36 characters in wider rows, as trackers log them; some users are far more active than others
SET preserve_insertion_order = false;
CREATE MACRO u(i, salt) AS (hash(hash(i, salt), ${SEED}) >> 11) / 9007199254740992.0;
CREATE MACRO id(n, kind) AS md5(kind || n::BIGINT || '/${SEED}')::UUID::VARCHAR;
CREATE MACRO at_time(x) AS make_timestamp(1798761600000000 + (x * 86400000)::BIGINT * 1000);
CREATE MACRO one_of(x, count) AS (pow(x, 4) * count)::INTEGER;
SET VARIABLE clicks = (${SCALE} * 10000000)::BIGINT;
SET VARIABLE impressions = (${SCALE} * 3000000)::BIGINT;
CREATE TEMP TABLE numbers AS FROM range(getvariable('clicks')) t(i);
COPY (
  SELECT id(i, 'click') AS click_id,
    if(u(i, 1) < 0.02, NULL, id(pow(u(i, 2), 1.5) * getvariable('impressions'), 'user')) AS user_id,
    id(one_of(u(i, 3), 20000), 'campaign') AS campaign_id,
    at_time(u(i, 4)) AS clicked_at,
    (u(i, 5) * 20)::DECIMAL(9, 4) AS cost,
    'C' || one_of(u(i, 6), 200) AS country,
    'https://shop-' || one_of(u(i, 7), 3000) || '.example/products/' || one_of(u(i, 8), 1000000) || '?ref=ad' AS landing_page,
    'Mozilla/5.0 (Linux; Android ' || 9 + one_of(u(i, 9), 7) || ') AppleWebKit/537.36 Chrome/' || 100 + one_of(u(i, 10), 60)
      || '.0 Mobile Safari/537.36' AS user_agent,
    (u(i, 21) * 4294967295)::BIGINT AS ip_address,
    u(i, 22) < 0.04 AS converted
  FROM numbers
) TO '${DIR}/left' (FORMAT parquet, COMPRESSION zstd, PER_THREAD_OUTPUT, FILE_SIZE_BYTES '128MB');
COPY (
  SELECT id(i, 'impression') AS impression_id,
    id(pow(u(i, 12), 1.5) * 1.1 * getvariable('impressions'), 'user') AS user_id,
    id(one_of(u(i, 13), 100000), 'creative') AS creative_id,
    at_time(u(i, 14)) AS shown_at,
    round(u(i, 15) * 5, 3) AS bid,
    'site-' || one_of(u(i, 16), 20000) || '.example' AS publisher,
    ['banner', 'video', 'native', 'audio'][1 + one_of(u(i, 17), 3)] AS format,
    if(u(i, 18) < 0.3, NULL, (u(i, 19) * 30000)::INTEGER) AS visible_ms
  FROM numbers WHERE i < getvariable('impressions')
) TO '${DIR}/right' (FORMAT parquet, COMPRESSION zstd, PER_THREAD_OUTPUT, FILE_SIZE_BYTES '128MB');
