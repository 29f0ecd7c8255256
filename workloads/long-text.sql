-- on: site_id
-- how: left
-- probes: pages of 2 to 7 KB of text beside a small right side; 1 M and 20,000 rows
SET preserve_insertion_order = false;
CREATE MACRO u(i, salt) AS (hash(hash(i, salt), ${SEED}) >> 11) / 9007199254740992.0;
CREATE MACRO at_time(x) AS make_timestamp(1798761600000000 + (x * 86400000)::BIGINT * 1000);
SET VARIABLE clicks = (${SCALE} * 1000000)::BIGINT;
SET VARIABLE impressions = (${SCALE} * 20000)::BIGINT;
CREATE TEMP TABLE numbers AS FROM range(getvariable('clicks')) t(i);
-- Words follow a power law, so the text compresses about as well as prose does.
CREATE MACRO word(n) AS translate(left(hash(n)::VARCHAR, 2 + (log2(1 + n) / 2)::INTEGER), '0123456789', 'etaoinsrld');
CREATE TEMP TABLE sentences AS
  SELECT list(array_to_string([word(floor(pow(30000, u(s, w)))) FOR w IN range(16)], ' ') || '.' ORDER BY s) AS sentence
  FROM range(200000) t(s);
SET VARIABLE sentences = (FROM sentences);
COPY (
  SELECT i AS page_id,
    (pow(u(i, 2), 3) * 1.05 * getvariable('impressions'))::BIGINT AS site_id,
    at_time(u(i, 4)) AS fetched_at,
    array_to_string(list_select(getvariable('sentences'),
      [1 + (hash(i, n, ${SEED}) % 200000)::BIGINT FOR n IN range(22 + (u(i, 5) * 44)::INTEGER)]), ' ') AS body
  FROM numbers
) TO '${DIR}/left' (FORMAT parquet, COMPRESSION zstd, PER_THREAD_OUTPUT, ROW_GROUP_SIZE 16384, FILE_SIZE_BYTES '128MB');
COPY (
  SELECT i AS site_id,
    'site-' || i || '.example' AS domain,
    'C' || (pow(u(i, 7), 4) * 200)::INTEGER AS country,
    round(u(i, 15), 3) AS quality
  FROM numbers WHERE i < getvariable('impressions')
) TO '${DIR}/right' (FORMAT parquet, COMPRESSION zstd, PER_THREAD_OUTPUT, FILE_SIZE_BYTES '128MB');
