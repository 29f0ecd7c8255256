-- on: device_id
-- how: left
-- probes: 40 columns on the left; on the right a text of about 300 bytes, and of 1 MB in one row of 5,000
SET preserve_insertion_order = false;
CREATE MACRO u(i, salt) AS (hash(hash(i, salt), ${SEED}) >> 11) / 9007199254740992.0;
CREATE MACRO device(n) AS printf('%016x', hash(n::BIGINT, 'device'));
CREATE MACRO at_time(x) AS make_timestamp(1798761600000000 + (x * 86400000)::BIGINT * 1000);
SET VARIABLE clicks = (${SCALE} * 4000000)::BIGINT;
SET VARIABLE impressions = (${SCALE} * 1000000)::BIGINT;
CREATE TEMP TABLE numbers AS FROM range(getvariable('clicks')) t(i);
COPY (
  SELECT i AS click_id,
    device(pow(u(i, 2), 2) * getvariable('impressions')) AS device_id,
    (u(i, 21) * 1000)::INTEGER AS n1, round(u(i, 31), 4) AS x1, u(i, 41) < 0.3 AS flag1,
    'tag-' || (u(i, 51) * 300)::INTEGER AS tag1, if(u(i, 61) < 0.2, device(u(i, 71) * 1e9), NULL) AS token1,
    (u(i, 22) * 1000)::INTEGER AS n2, round(u(i, 32), 4) AS x2, u(i, 42) < 0.3 AS flag2,
    'tag-' || (u(i, 52) * 300)::INTEGER AS tag2, if(u(i, 62) < 0.2, device(u(i, 72) * 1e9), NULL) AS token2,
    (u(i, 23) * 1000)::INTEGER AS n3, round(u(i, 33), 4) AS x3, u(i, 43) < 0.3 AS flag3,
    'tag-' || (u(i, 53) * 300)::INTEGER AS tag3, if(u(i, 63) < 0.2, device(u(i, 73) * 1e9), NULL) AS token3,
    (u(i, 24) * 1000)::INTEGER AS n4, round(u(i, 34), 4) AS x4, u(i, 44) < 0.3 AS flag4,
    'tag-' || (u(i, 54) * 300)::INTEGER AS tag4, if(u(i, 64) < 0.2, device(u(i, 74) * 1e9), NULL) AS token4,
    (u(i, 25) * 1000)::INTEGER AS n5, round(u(i, 35), 4) AS x5, u(i, 45) < 0.3 AS flag5,
    'tag-' || (u(i, 55) * 300)::INTEGER AS tag5, if(u(i, 65) < 0.2, device(u(i, 75) * 1e9), NULL) AS token5,
    (u(i, 26) * 1000)::INTEGER AS n6, round(u(i, 36), 4) AS x6, u(i, 46) < 0.3 AS flag6,
    'tag-' || (u(i, 56) * 300)::INTEGER AS tag6, if(u(i, 66) < 0.2, device(u(i, 76) * 1e9), NULL) AS token6,
    (u(i, 27) * 1000)::INTEGER AS n7, round(u(i, 37), 4) AS x7, u(i, 47) < 0.3 AS flag7,
    'tag-' || (u(i, 57) * 300)::INTEGER AS tag7, if(u(i, 67) < 0.2, device(u(i, 77) * 1e9), NULL) AS token7,
    at_time(u(i, 4)) AS clicked_at,
    (u(i, 5) * 20)::DECIMAL(9, 4) AS cost,
    'C' || (pow(u(i, 7), 4) * 200)::INTEGER AS country
  FROM numbers
) TO '${DIR}/left' (FORMAT parquet, COMPRESSION zstd, PER_THREAD_OUTPUT, FILE_SIZE_BYTES '128MB');
COPY (
  SELECT i AS impression_id,
    device(u(i, 12) * getvariable('impressions')) AS device_id,
    repeat(md5(i::VARCHAR), if(u(i, 13) < 0.0002, 32768, 1 + (u(i, 17) * 17)::INTEGER)) AS creative,
    at_time(u(i, 14)) AS shown_at,
    round(u(i, 15) * 5, 3) AS bid,
    'site-' || (pow(u(i, 16), 4) * 20000)::INTEGER || '.example' AS publisher
  FROM numbers WHERE i < getvariable('impressions')
) TO '${DIR}/right' (FORMAT parquet, COMPRESSION zstd, PER_THREAD_OUTPUT, FILE_SIZE_BYTES '128MB');
