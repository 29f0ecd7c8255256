-- on: k
-- how: left
-- probes: a click rate of 2%: 20 M and 0.4 M rows, near-unique text keys, and a few values of up to 1 MB
SET VARIABLE left_rows = (${SCALE} * 20000000)::BIGINT;
SET VARIABLE right_rows = (${SCALE} * 400000)::BIGINT;
${LOG_MACROS}
CREATE MACRO id(n) AS md5('k' || n::BIGINT)::UUID::VARCHAR;
CREATE MACRO at_time(x) AS make_timestamp(1798761600000000 + (x * 86400000)::BIGINT * 1000);
COPY (
  SELECT i AS impression_id,
    id(if(u(i, 1) < 0.01, floor(u(i, 2) * getvariable('left_rows')), i)) AS k,
    at_time(u(i, 4)) AS shown_at,
    round(u(i, 15) * 5, 3) AS bid,
    'site-' || (pow(u(i, 16), 4) * 20000)::INTEGER || '.example' AS publisher,
    if(u(i, 8) < 0.000005, repeat(md5(i::VARCHAR), 16384), 'n' || (u(i, 9) * 1000)::INTEGER) AS note
  FROM left_numbers
) TO '${DIR}/left' (FORMAT parquet, COMPRESSION zstd, PER_THREAD_OUTPUT, FILE_SIZE_BYTES '128MB');
COPY (
  SELECT i AS click_id,
    id(floor(u(i, 12) * getvariable('left_rows'))) AS k,
    at_time(u(i, 14)) AS clicked_at,
    (u(i, 5) * 20)::DECIMAL(9, 4) AS cost,
    repeat(md5(i::VARCHAR), if(u(i, 13) < 0.0001, 32768, 1)) AS payload
  FROM right_numbers
) TO '${DIR}/right' (FORMAT parquet, COMPRESSION zstd, PER_THREAD_OUTPUT, FILE_SIZE_BYTES '128MB');
