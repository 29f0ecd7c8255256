-- on: device_id
-- how: full
-- probes: files sorted by time, with a bot's burst in one stretch: one giant file, one giant row group, empty files
SET preserve_insertion_order = false;
CREATE MACRO u(i, salt) AS (hash(hash(i, salt), ${SEED}) >> 11) / 9007199254740992.0;
CREATE MACRO device(n) AS printf('%016x', hash(n::BIGINT, 'device'));
CREATE MACRO at_time(x) AS make_timestamp(1798761600000000 + (x * 86400000)::BIGINT * 1000);
SET VARIABLE clicks = (${SCALE} * 20000000)::BIGINT;
SET VARIABLE impressions = (${SCALE} * 6000000)::BIGINT;
CREATE TEMP TABLE numbers AS FROM range(getvariable('clicks')) t(i);
SET preserve_insertion_order = true;
CREATE TEMP VIEW clicks AS
  SELECT i AS click_id,
    if(i / getvariable('clicks') BETWEEN 0.4 AND 0.55, 'bot', device(u(i, 2) * getvariable('impressions'))) AS device_id,
    at_time(i / getvariable('clicks')) AS clicked_at,
    (u(i, 5) * 20)::DECIMAL(9, 4) AS cost
  FROM numbers;
CREATE TEMP VIEW impressions AS
  SELECT i AS impression_id,
    if(i BETWEEN 1000 AND 1009, 'bot', device((0.1 + u(i, 12)) * getvariable('impressions'))) AS device_id,
    at_time(i / getvariable('impressions')) AS shown_at,
    round(u(i, 15) * 5, 3) AS bid
  FROM numbers WHERE i < getvariable('impressions');
COPY (FROM clicks LIMIT 0) TO '${DIR}/left' (FORMAT parquet, PER_THREAD_OUTPUT);
COPY (FROM clicks LIMIT 0) TO '${DIR}/left/empty.parquet';
COPY (FROM clicks WHERE click_id < 1000) TO '${DIR}/left/tiny.parquet' (COMPRESSION zstd);
COPY (FROM clicks WHERE click_id >= 1000) TO '${DIR}/left/giant.parquet' (COMPRESSION zstd);
COPY (FROM impressions LIMIT 0) TO '${DIR}/right' (FORMAT parquet, PER_THREAD_OUTPUT);
COPY impressions TO '${DIR}/right/one-row-group.parquet' (COMPRESSION zstd, ROW_GROUP_SIZE 50000000);
