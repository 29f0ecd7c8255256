-- on: device_id
-- how: full
-- probes: a list and a struct on the left and a map on the right, with a key that is hot in both
SET preserve_insertion_order = false;
CREATE MACRO u(i, salt) AS (hash(hash(i, salt), ${SEED}) >> 11) / 9007199254740992.0;
CREATE MACRO device(n) AS printf('%016x', hash(n::BIGINT, 'device'));
SET VARIABLE clicks = (${SCALE} * 10000000)::BIGINT;
SET VARIABLE impressions = (${SCALE} * 3000000)::BIGINT;
CREATE TEMP TABLE numbers AS FROM range(getvariable('clicks')) t(i);
COPY (
  SELECT i AS click_id,
    if(u(i, 1) < 0.001 / sqrt(${SCALE}), 'unknown-device', device(u(i, 2) * getvariable('impressions'))) AS device_id,
    [(u(i, n) * 1000)::INTEGER FOR n IN range((u(i, 3) * 5)::INTEGER)] AS segments,
    if(u(i, 4) < 0.1, NULL, {country: 'C' || (pow(u(i, 5), 4) * 200)::INTEGER, latitude: round(u(i, 6) * 90, 2)}) AS place
  FROM numbers
) TO '${DIR}/left' (FORMAT parquet, COMPRESSION zstd, PER_THREAD_OUTPUT, FILE_SIZE_BYTES '128MB');
COPY (
  SELECT i AS impression_id,
    if(u(i, 11) < 0.001 / sqrt(${SCALE}), 'unknown-device', device((0.1 + u(i, 12)) * getvariable('impressions'))) AS device_id,
    map(['size', 'slot'], ['s' || (u(i, 13) * 9)::INTEGER, 'p' || (u(i, 14) * 40)::INTEGER]) AS labels
  FROM numbers WHERE i < getvariable('impressions')
) TO '${DIR}/right' (FORMAT parquet, COMPRESSION zstd, PER_THREAD_OUTPUT, FILE_SIZE_BYTES '128MB');
