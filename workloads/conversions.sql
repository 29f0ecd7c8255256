-- on: user_id_64
-- how: inner
-- where: left.conversion_time BETWEEN right.date_time AND right.date_time + 86400
-- probes: very selective under a window: 0.1% of the impressions precede a conversion; 41 and 75 columns, 64-bit keys
-- After Xandr's standard feed, in which users without a cookie are 0 and those who opted out are -1: here 24% and 4% of the
-- impressions. Times are seconds since 1970. The impressions span three days, and the conversions the last two.
SET VARIABLE left_rows = (${SCALE} * 20000)::BIGINT;
SET VARIABLE right_rows = (${SCALE} * 6000000)::BIGINT;
${LOG_MACROS}
CREATE MACRO cpm(i, s) AS price(i, s, 12000) / 1000;
COPY (
  SELECT id64(i, 70) AS conversion_id, (1772409600 + (1 + 2 * left_part(i)) * 86400)::BIGINT AS conversion_time,
    sometimes(i, 71, 0.9, id64(usr, 1)) AS user_id_64, 900000 + pixel AS pixel_id, 100000 + pixel // 3 AS advertiser_id, 3900 + pixel % 7 AS buyer_member_id,
    'order-' || hex8(i, 72) AS order_id, sometimes(i, 73, 0.4, '{"sku":"' || hex8(z(i, 74, 90000), 75) || '","qty":' || (1 + z(i, 76, 5)) || '}') AS external_data,
    (price(i, 77, 60000) / 100)::DECIMAL(12, 2) AS order_value, ['USD','EUR','GBP','BRL'][1 + z(pixel, 78, 4)] AS order_currency, 1 + z(i, 76, 5) AS quantity,
    ['purchase','lead','signup','add_to_cart'][1 + z(pixel, 79, 4)] AS conversion_type, 'https://shop.' || host(pixel) || '/thanks?o=' || tok(i, 80) AS page_url,
    sometimes(i, 81, 0.6, pageurl(pixel, i)) AS referrer_url, agent(z(usr, 82, 6000)) AS user_agent, ip24(usr, 12) || '.' || pick(usr, 13, 256) AS ip_address,
    ip24(usr, 12) || '.0' AS ip_address_trunc, country(usr, 10) AS geo_country, 'R' || z(usr, 14, 60) AS geo_region, z(usr, 14, 18000) AS geo_city,
    sometimes(usr, 10, 0.2, 500 + z(usr, 14, 210)) AS geo_dma, (10000 + z(usr, 14, 40000))::VARCHAR AS postal_code, (z(usr, 10, 16) - 8)::TINYINT AS user_tz_offset,
    z(usr, 15, 24)::TINYINT AS operating_system, z(usr, 16, 14)::TINYINT AS browser, z(usr, 10, 16)::TINYINT AS language_id, z(usr, 36, 2500) AS device_id,
    z(usr, 37, 900) AS carrier_id, z(usr, 15, 5)::TINYINT AS device_type, sometimes(usr, 34, 0.25, guid(usr, 35)) AS device_unique_id,
    sometimes(usr, 83, 0.3, hex32(usr, 84)) AS external_uid, u(i, 85) < 0.35 AS is_new_customer, u(pixel, 86) < 0.3 AS is_remarketing,
    43200 AS post_click_expire_minutes, 1440 AS post_view_expire_minutes, cpm(pixel, 87) AS post_click_revenue, cpm(pixel, 88) AS post_view_revenue,
    sometimes(i, 89, 0.15, upper(word(i, 90)) || '10') AS coupon, z(i, 91, 6)::TINYINT AS datacenter_id, guid(i, 92) AS request_uuid, u(usr, 93) < 0.8 AS has_consent
  FROM (SELECT i, z(i, 94, 1500) AS pixel, pick(i, 95, n(5300000)) AS usr FROM left_numbers)
) TO '${DIR}/left' (FORMAT parquet, COMPRESSION snappy, ROW_GROUPS_PER_FILE 1);
COPY (
  SELECT id64(i, 2) AS auction_id_64, (1772409600 + right_part(i) * 3 * 86400)::BIGINT AS date_time, (z(usr, 10, 16) - 8)::TINYINT AS user_tz_offset,
    slot_width(tag)::SMALLINT AS width, slot_height(tag)::SMALLINT AS height, (1 + z(tag, 20, 4))::TINYINT AS media_type, z(tag, 21, 3)::TINYINT AS fold_position,
    'imp' AS event_type, (5 + z(site, 22, 3))::TINYINT AS imp_type, z(site, 23, 3)::TINYINT AS payment_type, cost AS media_cost_dollars_cpm,
    z(camp, 24, 6)::TINYINT AS revenue_type, cost AS buyer_spend, round(cost * (1 + u(i, 25)), 3) AS buyer_bid, cpm(tag, 26) AS ecp, cpm(tag, 27) AS eap,
    1 AS is_imp, z(i, 28, 3)::TINYINT AS is_learn, z(camp, 29, 9)::TINYINT AS predict_type_rev,
    CASE WHEN u(i, 3) < 0.24 THEN 0 WHEN u(i, 3) < 0.28 THEN -1 ELSE id64(usr, 1) END AS user_id_64,
    ip24(usr, 12) || '.' || pick(usr, 13, 256) AS ip_address, ip24(usr, 12) || '.0' AS ip_address_trunc, country(usr, 10) AS geo_country,
    'R' || z(usr, 14, 60) AS geo_region, z(usr, 15, 24)::TINYINT AS operating_system, z(usr, 16, 14)::TINYINT AS browser, z(usr, 10, 16)::TINYINT AS language_id,
    pick(site, 30, 900000)::INT AS venue_id, 100 + z(site, 31, 400) AS seller_member_id, 50000 + site // 5 AS publisher_id, 800000 + site AS site_id,
    host(site) AS site_domain, (9000000 + tag)::INT AS tag_id, 0 AS external_inv_id, z(tag, 32, 30) / 20 AS reserve_price,
    round(cost * 0.85, 3) AS seller_revenue_cpm, ['USD','EUR','GBP','BRL'][1 + z(site, 33, 4)] AS seller_currency,
    [1, 0.92, 0.79, 5.1][1 + z(site, 33, 4)]::DOUBLE AS publisher_exchange_rate, 0.02::DOUBLE AS serving_fees_cpm, 3900 + camp % 7 AS buyer_member_id,
    100000 + camp // 8 AS advertiser_id, 2000 + camp // 6 AS brand_id, z(i, 40, 60) AS advertiser_frequency, z(i, 41, 43200) AS advertiser_recency,
    300000 + camp // 4 AS insertion_order_id, 2000000 + camp // 2 AS campaign_group_id, 15000000 + camp AS campaign_id,
    (60000000 + camp * 6 + pick(i, 42, 6))::INT AS creative_id, z(i, 40, 20) AS creative_freq, z(i, 43, 43200) AS creative_rec,
    round(0.5 + u(i, 44), 2) AS cadence_modifier, (u(camp, 45) < 0.7)::TINYINT AS can_convert, pick(usr, 46, 1000)::INT AS user_group_id,
    (u(usr, 47) < 0.02)::TINYINT AS is_control, (u(i, 48) < 0.001)::TINYINT AS is_click, (u(camp, 49) < 0.3)::TINYINT AS is_remarketing,
    NULL::VARCHAR AS order_id, NULL::VARCHAR AS external_data, ['cpm','cpc','cpa'][1 + z(camp, 50, 3)] AS pricing_type,
    (cost * 0.0012)::DECIMAL(18, 6) AS booked_revenue_dollars, z(camp, 51, 5) / 20 AS commission_revshare, 'USD' AS buyer_currency,
    sometimes(usr, 34, 0.25, round(u(usr, 52) * 60, 2)::FLOAT) AS latitude, sometimes(usr, 34, 0.25, round(u(usr, 53) * 360 - 180, 2)::FLOAT) AS longitude,
    sometimes(usr, 34, 0.25, guid(usr, 35)) AS device_unique_id, z(usr, 36, 2500) AS device_id, z(usr, 37, 900) AS carrier_id,
    if(u(site, 54) < 0.1, 400000 + site, 0) AS deal_id, z(i, 55, 3)::TINYINT AS view_result, sometimes(usr, 34, 0.25, bundle(site)) AS application_id,
    z(usr, 34, 3)::TINYINT AS supply_type, sometimes(usr, 10, 0.2, 500 + z(usr, 14, 210)) AS geo_dma, z(usr, 14, 18000) AS geo_city,
    ['u','m','f'][1 + z(usr, 56, 3)] AS gender, if(u(camp, 57) < 0.3, 0.25, 0)::DOUBLE AS data_costs_cpm
  FROM (SELECT *, site * 4 + pick(i, 7, 4) AS tag
    FROM (SELECT i, zipf(u(i, 4), n(50000), n(1500000)) AS usr, z(i, 5, 30000) AS site, z(i, 6, 4000) AS camp, cpm(i, 8) AS cost FROM right_numbers))
) TO '${DIR}/right' (FORMAT parquet, COMPRESSION snappy, ROW_GROUPS_PER_FILE 4);
