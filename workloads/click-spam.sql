-- on: ip
-- how: left
-- where: right.install_time BETWEEN left.click_time AND left.click_time + INTERVAL 1 DAY
-- probes: skewed under a window: addresses follow Zipf's law in both tables, and one gateway is a giant; 30 and 30 columns
-- After TalkingData's four days of clicks, with the columns that a tracker of app installs adds. Each click is paired with
-- the installs from its address within a day. The rows are in no order.
SET VARIABLE left_rows = (${SCALE} * 9500000)::BIGINT;
SET VARIABLE right_rows = (${SCALE} * 470000)::BIGINT;
${LOG_MACROS}
CREATE MACRO address(i, s, gateway) AS if(u(i, s) < giant(gateway), 5348, 10000 + zipf(u(i, s + 1), n(600), n(2000000)));
COPY (
  SELECT id64(i, 10) AS click_id, ip, app, z(phone, 11, 3000) AS device, z(phone, 12, 200) AS os, channel, ts(floor(u(i, 13) * 4 * 86400)) AS click_time,
    sometimes(phone, 14, 0.6, guid(phone, 15)) AS advertising_id, bundle(app) AS bundle_id, 'network-' || channel // 4 AS media_source,
    app * 20 + z(i, 16, 20) AS campaign_id, word(app, 17) || '_' || word(channel, 18) || '_2026' AS campaign_name, z(i, 19, 40) AS adset_id, z(i, 20, 200) AS creative_id,
    hex8(channel * 64 + z(i, 21, 64), 22) AS publisher_id, sometimes(channel, 23, 0.4, 'sub' || z(i, 24, 900)) AS sub_publisher, agent(z(phone, 11, 3000)) AS user_agent,
    country(ip, 25) AS country, z(ip, 26, 34)::SMALLINT AS province, z(ip, 26, 600)::SMALLINT AS city, z(ip, 27, 12)::TINYINT AS carrier, u(ip, 28) < 0.6 AS is_wifi,
    lang(ip, 25) AS device_language, ['cpi','cpc','cpa'][1 + z(channel, 29, 3)] AS cost_model, (price(app + channel, 30, 400) / 100)::DECIMAL(9, 2) AS cost,
    'CNY' AS currency, ['banner','video','native','offerwall'][1 + z(i, 31, 4)] AS ad_type, u(i, 32) < 0.1 AS is_retargeting,
    z(i, 33, 5)::TINYINT AS redirects, price(i, 34, 250)::SMALLINT AS latency_ms
  FROM (SELECT *, ip * 4096 + pick(i, 5, if(ip < 10000 + n(5000), 4096, 3)) AS phone
    FROM (SELECT i, address(i, 1, 0.003) AS ip, z(i, 3, 700) AS app, z(i, 4, 200) AS channel FROM left_numbers))
) TO '${DIR}/left' (FORMAT parquet, COMPRESSION snappy, ROW_GROUPS_PER_FILE 6);
COPY (
  SELECT guid(i, 60) AS install_id, ip, app, z(phone, 11, 3000) AS device, z(phone, 12, 200) AS os, ts(sec) AS install_time,
    ts(sec - price(i, 61, 900)) AS download_time, sometimes(phone, 14, 0.6, guid(phone, 15)) AS advertising_id, hex32(phone, 62) AS vendor_id, bundle(app) AS bundle_id,
    (1 + app % 9) || '.' || z(i, 63, 6) || '.0' AS app_version, '6.' || z(app, 64, 15) AS sdk_version, 'store-' || z(phone, 65, 12) AS store,
    sometimes(i, 66, 0.5, 'utm_source=network-' || z(i, 67, 50) || '&utm_content=' || hex8(i, 68)) AS install_referrer, agent(z(phone, 11, 3000)) AS user_agent,
    country(ip, 25) AS country, z(ip, 26, 34)::SMALLINT AS province, z(ip, 26, 600)::SMALLINT AS city, z(ip, 27, 12)::TINYINT AS carrier, u(ip, 28) < 0.6 AS is_wifi,
    lang(ip, 25) AS device_language, (720 + 120 * z(phone, 69, 6))::SMALLINT AS screen_width, (1600 + 200 * z(phone, 69, 6))::SMALLINT AS screen_height,
    pick(i, 70, 101)::TINYINT AS battery, price(i, 71, 200000)::INT AS free_megabytes, u(phone, 72) < 0.02 AS is_rooted, u(phone, 73) < 0.01 AS is_emulator,
    u(i, 74) < 0.12 AS is_reinstall, pow(u(i, 75), 5)::FLOAT AS fraud_score, sometimes(i, 76, 0.04, (price(i, 77, 9000) / 100)::DECIMAL(9, 2)) AS first_day_revenue
  FROM (SELECT *, ip * 4096 + pick(i, 55, if(ip < 10000 + n(5000), 4096, 3)) AS phone
    FROM (SELECT i, address(i, 51, 0.003) AS ip, z(i, 53, 700) AS app, floor(u(i, 54) * 4 * 86400) AS sec FROM right_numbers))
) TO '${DIR}/right' (FORMAT parquet, COMPRESSION uncompressed, ROW_GROUPS_PER_FILE 6);
