-- on: display_id
-- how: inner
-- probes: every row has exactly one partner, so no filter of keys can help; 16-byte binary keys; 40 and 12 columns
-- After Criteo's data: 13 counts and 26 hashed categories for each display, and the outcomes of its attribution data.
-- The two tables are in unrelated orders. The features have LZ4, and the outcomes the encodings of Parquet's version 2.
SET VARIABLE left_rows = (${SCALE} * 5000000)::BIGINT;
SET VARIABLE right_rows = (${SCALE} * 5000000)::BIGINT;
${LOG_MACROS}
CREATE MACRO hashed(i, s, kinds) AS hex8(z(i, s, kinds), s + 100);
COPY (
  SELECT unhex(hex32(i, 1)) AS display_id,
    sometimes(i, 30, 0.55, z(i, 10, 60)) AS i1, z(i, 11, 3000) AS i2, sometimes(i, 32, 0.79, z(i, 12, 600)) AS i3,
    sometimes(i, 33, 0.78, z(i, 13, 50)) AS i4, sometimes(i, 34, 0.97, z(i, 14, 200000)) AS i5, sometimes(i, 35, 0.78, z(i, 15, 2000)) AS i6,
    sometimes(i, 36, 0.96, z(i, 16, 300)) AS i7, z(i, 17, 50) AS i8, sometimes(i, 38, 0.96, z(i, 18, 1500)) AS i9,
    sometimes(i, 39, 0.55, z(i, 19, 4)) AS i10, sometimes(i, 40, 0.96, z(i, 20, 40)) AS i11, sometimes(i, 41, 0.23, z(i, 21, 20)) AS i12,
    sometimes(i, 42, 0.78, z(i, 22, 80)) AS i13,
    hashed(i, 50, 1400) AS c1, hashed(i, 51, 550) AS c2, hashed(i, 52, 9000000) AS c3, hashed(i, 53, 2000000) AS c4,
    hashed(i, 54, 300) AS c5, hashed(i, 55, 24) AS c6, hashed(i, 56, 12000) AS c7, hashed(i, 57, 630) AS c8,
    hashed(i, 58, 3) AS c9, hashed(i, 59, 90000) AS c10, hashed(i, 60, 5600) AS c11, hashed(i, 61, 8000000) AS c12,
    hashed(i, 62, 3200) AS c13, hashed(i, 63, 27) AS c14, hashed(i, 64, 15000) AS c15, hashed(i, 65, 5000000) AS c16,
    hashed(i, 66, 10) AS c17, hashed(i, 67, 5600) AS c18, sometimes(i, 49, 0.56, hashed(i, 68, 2100)) AS c19, sometimes(i, 49, 0.56, hashed(i, 69, 4)) AS c20,
    hashed(i, 70, 7000000) AS c21, hashed(i, 71, 18) AS c22, hashed(i, 72, 15) AS c23, hashed(i, 73, 280000) AS c24,
    sometimes(i, 49, 0.56, hashed(i, 74, 100)) AS c25, sometimes(i, 49, 0.56, hashed(i, 75, 140000)) AS c26
  FROM left_numbers
) TO '${DIR}/left' (FORMAT parquet, COMPRESSION lz4_raw, ROW_GROUP_SIZE 491520, ROW_GROUPS_PER_FILE 10);
COPY (
  SELECT unhex(hex32(display, 1)) AS display_id, (right_part(i) * 30 * 86400)::INT AS logged_second, zipf(u(i, 80), n(100000), n(2000000)) AS uid,
    z(i, 81, 700) AS campaign, u(i, 82) < 0.25 AS click, u(i, 82) < 0.04 AS conversion,
    sometimes(i, 82, 0.04, (right_part(i) * 30 * 86400 + price(i, 83, 2000000))::INT) AS conversion_second, sometimes(i, 82, 0.04, id64(i, 84)) AS conversion_id,
    u(i, 82) < 0.02 AS attribution, pow(u(i, 85), 4) / 100 AS cost, sometimes(i, 82, 0.04, u(i, 86) / 2) AS cpo,
    if(u(i, 87) < 0.5, -1, price(i, 88, 2000000))::INT AS time_since_last_click
  -- Multiplying by a prime that is larger than the number of rows permutes them.
  FROM (SELECT i, i::HUGEINT * 2305843009213693951 % getvariable('left_rows') AS display FROM right_numbers)
) TO '${DIR}/right' (FORMAT parquet, COMPRESSION zstd, PARQUET_VERSION v2, ROW_GROUPS_PER_FILE 8);
