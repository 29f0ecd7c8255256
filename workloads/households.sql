-- on: device_ip
-- how: full
-- probes: a full join of small products, about 8 x 3 rows each; 35 and 30 columns of short hashes; gzip, in small files
-- After Avazu's click log, whose ids are 8 hexadecimal digits. As there, one device id is on 82% of the rows, the busiest
-- address is on 0.5% of the impressions, and there are 17 clicks for 100 impressions. Each file is one stretch of time.
SET VARIABLE left_rows = (${SCALE} * 16000000)::BIGINT;
SET VARIABLE right_rows = (${SCALE} * 2720000)::BIGINT;
${LOG_MACROS}
CREATE MACRO device(home, i, s) AS if(u(i, s) < 0.82, 'a99f214a', hex8(home * 4 + pick(i, s + 1, 3), 2));
COPY (
  SELECT id64(i, 10) AS id, (26030200 + floor(left_part(i) * 10) * 100 + floor(left_part(i) * 240) % 24)::INT AS log_hour, 1001 + z(site, 11, 7) AS c1,
    z(site, 12, 3) AS banner_pos, hex8(site, 13) AS site_id, hex8(site // 2, 14) AS site_domain, hex8(z(site, 15, 26), 16) AS site_category,
    hex8(app, 17) AS app_id, hex8(app // 16, 18) AS app_domain, hex8(z(app, 19, 36), 20) AS app_category, device(home, i, 21) AS device_id,
    hex8(home, 1) AS device_ip, hex8(z(home * 4 + pick(i, 22, 3), 23, 8000), 24) AS device_model, z(home, 25, 4) AS device_type, z(i, 26, 4) AS device_conn_type,
    15000 + ad AS c14, slot_width(ad // 200) AS c15, slot_height(ad // 200) AS c16, 1700 + ad // 6 AS c17, z(ad, 27, 4) AS c18, 35 + 4 * z(ad, 28, 68) AS c19,
    if(u(i, 29) < 0.47, -1, 100000 + z(site, 30, 170)) AS c20, z(ad // 6, 31, 60) AS c21,
    country(home, 32) AS country, z(home, 33, 400)::SMALLINT AS region, lang(home, 32) AS device_language, z(home, 34, 300)::SMALLINT AS carrier,
    ['android','ios','other'][1 + z(home, 35, 3)] AS os, '4.' || z(app, 36, 12) AS sdk_version, ['banner','native','video'][1 + z(ad, 37, 3)] AS ad_format,
    (z(site, 38, 30) / 20)::FLOAT AS floor_price, (price(i, 39, 500) / 100)::DECIMAL(9, 2) AS win_price, z(i, 40, 20)::TINYINT AS frequency,
    sometimes(i, 41, 0.8, u(i, 42) < 0.6) AS viewable, u(i, 43) < 0.2 AS landscape
  FROM (SELECT i, if(u(i, 3) < 0.005, -1, pick(i, 4, n(1900000))) AS home, z(i, 5, 2600) AS ad,
      if(u(i, 6) < 0.36, 0, z(i, 7, 4700)) AS site, if(u(i, 6) < 0.36, z(i, 7, 8500), 0) AS app FROM left_numbers)
) TO '${DIR}/left' (FORMAT parquet, COMPRESSION gzip, ROW_GROUPS_PER_FILE 1);
COPY (
  SELECT id64(i, 60) AS click_id, ts(floor(right_part(i) * 10 * 86400)) AS clicked_at, hex8(home, 1) AS device_ip, device(home, i, 61) AS device_id,
    hex8(z(home * 4 + pick(i, 62, 3), 23, 8000), 24) AS device_model, z(home, 25, 4) AS device_type, z(i, 63, 4) AS device_conn_type, 1001 + z(site, 11, 7) AS c1,
    z(site, 12, 3) AS banner_pos, hex8(site, 13) AS site_id, hex8(site // 2, 14) AS site_domain, hex8(z(site, 15, 26), 16) AS site_category,
    hex8(app, 17) AS app_id, hex8(app // 16, 18) AS app_domain, hex8(z(app, 19, 36), 20) AS app_category,
    15000 + ad AS c14, slot_width(ad // 200) AS c15, slot_height(ad // 200) AS c16, 1700 + ad // 6 AS c17, z(ad, 27, 4) AS c18, 35 + 4 * z(ad, 28, 68) AS c19,
    if(u(i, 64) < 0.47, -1, 100000 + z(site, 30, 170)) AS c20, z(ad // 6, 31, 60) AS c21,
    pick(i, 65, 320)::SMALLINT AS tap_x, pick(i, 66, 50)::SMALLINT AS tap_y, price(i, 67, 30000)::INT AS ms_to_click,
    (price(i, 68, 200) / 100)::DECIMAL(9, 2) AS click_price, host(ad // 6) AS landing_domain, u(i, 69) < 0.07 AS is_duplicate, country(home, 32) AS country
  FROM (SELECT i, if(i % (1 + getvariable('right_rows') // 8) = 0, -1, pick(i, 54, n(1000000)) + n(950000)) AS home, z(i, 55, 2600) AS ad,
      if(u(i, 56) < 0.36, 0, z(i, 57, 4700)) AS site, if(u(i, 56) < 0.36, z(i, 57, 8500), 0) AS app FROM right_numbers)
) TO '${DIR}/right' (FORMAT parquet, COMPRESSION gzip, ROW_GROUPS_PER_FILE 1);
