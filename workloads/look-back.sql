-- on: user_id
-- how: full
-- where: right.click_time BETWEEN left.event_time AND left.event_time + INTERVAL 30 DAY
-- probes: the look-back: 30 days of impressions against 7 of clicks, 150:21 rows, 75 and 30 columns, all rows kept
-- After Campaign Manager's Data Transfer files. One user in eight clicks. 8% of the impressions have no user, and a crawler
-- has 2%. One proxy and 30 bots for each unit of scale are hot in both tables. Each row group is in time order.
SET VARIABLE left_rows = (${SCALE} * 4200000)::BIGINT;
SET VARIABLE right_rows = (${SCALE} * 588000)::BIGINT;
${LOG_MACROS}
CREATE MACRO cookie(usr) AS CASE WHEN usr IS NOT NULL THEN 'AMsySZ' || tok(usr, 1) END;
CREATE MACRO bot(i, s) AS -10 - floor(pow(u(i, s), 2) * n(30))::BIGINT;
COPY (
  SELECT ts(sec) AS event_time, cookie(usr) AS user_id,
    4000000 + camp // 12 AS advertiser_id, 21000000 + camp AS campaign_id, (410000000 + ad)::INT AS ad_id,
    (90000000 + ad * 2 + pick(i, 10, 2))::INT AS rendering_id, 1 + z(ad, 11, 6) AS creative_version,
    1200000 + site // 40 AS site_id_dcm, 230000000 + camp * 16 + site % 16 AS placement_id,
    country(who, 12) AS country_code, 'R' || z(who, 13, 60) AS state_region, 20 + z(who, 14, 14) AS browser_platform_id,
    (100 + z(who, 15, 45))::DOUBLE AS browser_platform_version, z(who, 16, 24) AS operating_system_id,
    sometimes(who, 12, 0.2, 500 + z(who, 13, 210)) AS dma_id, z(who, 13, 18000) AS city_id,
    sometimes(who, 17, 0.7, (10000 + z(who, 13, 40000))::VARCHAR) AS zip_postal_code,
    sometimes(camp, 18, 0.1, 'seg=' || word(who, 19) || '&v=' || pick(i, 20, 100)) AS u_value,
    sometimes(camp, 21, 0.05, id64(ad, 22)) AS segment_value_1, 'VIEW' AS event_type, 'VIEW' AS event_sub_type,
    1 AS active_view_eligible_impressions, (u(i, 23) < 0.9)::INT AS active_view_measurable_impressions,
    (u(i, 23) < 0.6)::INT AS active_view_viewable_impressions,
    'ABAjH0' || tok(i, 24) || tok(i, 48) AS dbm_auction_id, epoch_us(ts(sec)) - 1000 * price(i, 25, 4000) AS dbm_request_time,
    600000 + camp // 12 AS dbm_advertiser_id, 7000000 + camp AS dbm_insertion_order_id, (30000000 + ad // 2)::INT AS dbm_line_item_id,
    (52000000 + ad)::INT AS dbm_creative_id, bid AS dbm_bid_price_usd, bid AS dbm_bid_price_partner_currency,
    (bid * rate)::BIGINT AS dbm_bid_price_advertiser_currency,
    if(u(site, 26) < 0.15, 'source_url_hidden', pageurl(site, site::BIGINT * 4096 + z(i, 27, 4000)) || if(u(i, 49) < 0.35, '?sid=' || tok(i, 50), '')) AS dbm_url,
    id64(site, 28) % 900000000000 AS dbm_site_id, lang(who, 12) AS dbm_language,
    sometimes(site, 29, 0.6, z(site, 30, 1500) || ' ' || z(site, 31, 1500) || ' ' || z(site, 32, 1500)) AS dbm_adx_page_categories,
    sometimes(camp, 33, 0.08, word(i, 34)) AS dbm_matching_targeted_keywords, 1 + z(site, 35, 60) AS dbm_exchange_id,
    sometimes(site, 36, 0.1, 'deal-' || hex8(site, 37)) AS dbm_inventory_source_external_id, u(site, 36) >= 0.1 AS dbm_inventory_source_is_public,
    z(i, 38, 3) AS dbm_ad_position, country(who, 12) AS dbm_country_code, sometimes(who, 12, 0.2, 500 + z(who, 13, 210)) AS dbm_dma_id,
    sometimes(who, 17, 0.7, (10000 + z(who, 13, 40000))::VARCHAR) AS dbm_zip_postal_code, 21100 + z(who, 13, 60) AS dbm_state_region_id,
    1000000 + z(who, 13, 18000) AS dbm_city_id, 600 + z(who, 16, 24) AS dbm_operating_system_id, 300 + z(who, 14, 14) AS dbm_browser_platform_id,
    60 * (z(who, 12, 16) - 8) AS dbm_browser_timezone_offset_minutes, 1 + z(who, 39, 4) AS dbm_net_speed,
    sometimes(camp, 40, 0.4, (800000 + z(ad, 41, 3000)) || ' ' || (800000 + z(who, 42, 8))) AS dbm_matching_targeted_segments,
    z(who, 43, 900) AS dbm_isp_id, z(who, 16, 5) AS dbm_device_type, sometimes(who, 16, 0.65, z(who, 44, 40)) AS dbm_mobile_make_id,
    sometimes(who, 16, 0.65, z(who, 44, 2500)) AS dbm_mobile_model_id,
    cost AS dbm_media_cost_usd, cost AS dbm_media_cost_partner_currency, (cost * rate)::BIGINT AS dbm_media_cost_advertiser_currency,
    cost * 6 // 5 AS dbm_revenue_usd, cost * 6 // 5 AS dbm_revenue_partner_currency, (cost * 1.2 * rate)::BIGINT AS dbm_revenue_advertiser_currency,
    cost * 11 // 10 AS dbm_total_media_cost_usd, cost * 11 // 10 AS dbm_total_media_cost_partner_currency,
    (cost * 1.1 * rate)::BIGINT AS dbm_total_media_cost_advertiser_currency,
    fee AS dbm_cpm_fee_1_usd, fee AS dbm_cpm_fee_1_partner_currency, (fee * rate)::BIGINT AS dbm_cpm_fee_1_advertiser_currency,
    0::BIGINT AS dbm_cpm_fee_2_usd, NULL::BIGINT AS dbm_cpm_fee_3_usd, if(u(camp, 45) < 0.2, cost // 20, 0) AS dbm_media_fee_1_usd,
    0::BIGINT AS dbm_media_fee_2_usd, if(u(camp, 40) < 0.4, 50000 * price(ad, 46, 20), 0) AS dbm_data_fee_usd,
    cost * 11 // 10 AS dbm_billable_cost_usd, ts(sec)::DATE AS event_date
  FROM (SELECT *, coalesce(usr, -1000000 - i) AS who, camp * 8 + pick(i, 5, 8) AS ad, 1000 * price(camp, 6, 120) * (60 + pick(i, 51, 80)) AS bid,
      1000 * price(i, 7, 6000) AS cost, [1, 1, 1, 0.92, 0.79, 5.1][1 + pick(camp // 12, 8, 6)]::DOUBLE AS rate, if(u(camp, 9) < 0.3, 20000, 0)::BIGINT AS fee
    FROM (SELECT i, left_part(i) * 30 * 86400 AS sec, z(i, 3, 6000) AS camp, z(i, 4, 60000) AS site,
        CASE WHEN u(i, 2) < giant(0.0005) THEN -1 WHEN u(i, 2) > 0.98 THEN -2 WHEN u(i, 2) > 0.9 THEN NULL
          WHEN u(i, 2) > 0.899 THEN bot(i, 47) ELSE zipf(u(i, 47), n(100000), n(800000)) END AS usr
      FROM left_numbers))
) TO '${DIR}/left' (FORMAT parquet, COMPRESSION zstd, ROW_GROUPS_PER_FILE 12);
COPY (
  SELECT ts((23 + right_part(i) * 7) * 86400) AS click_time, cookie(usr) AS user_id,
    4000000 + camp // 12 AS advertiser_id, 21000000 + camp AS campaign_id, (410000000 + ad)::INT AS ad_id,
    (90000000 + ad * 2 + pick(i, 60, 2))::INT AS rendering_id, 1 + z(ad, 11, 6) AS creative_version,
    1200000 + site // 40 AS site_id_dcm, 230000000 + camp * 16 + site % 16 AS placement_id,
    country(who, 12) AS country_code, 'R' || z(who, 13, 60) AS state_region, 20 + z(who, 14, 14) AS browser_platform_id,
    (100 + z(who, 15, 45))::DOUBLE AS browser_platform_version, z(who, 16, 24) AS operating_system_id,
    sometimes(who, 12, 0.2, 500 + z(who, 13, 210)) AS dma_id, z(who, 13, 18000) AS city_id,
    sometimes(who, 17, 0.7, (10000 + z(who, 13, 40000))::VARCHAR) AS zip_postal_code,
    sometimes(camp, 18, 0.1, 'seg=' || word(who, 19) || '&v=' || pick(i, 61, 100)) AS u_value,
    sometimes(camp, 21, 0.05, id64(ad, 22)) AS segment_value_1, 'CLICK' AS event_type, 'CLICK' AS event_sub_type,
    tok(i, 62) AS click_id,
    'https://www.' || host(camp // 12) || '/' || word(ad, 63) || '?utm_medium=display&utm_campaign=' || camp || '&dclid=' || tok(i, 69) AS landing_page_url,
    sometimes(i, 64, 0.8, pageurl(site, site::BIGINT * 4096 + z(i, 65, 4000))) AS referrer_url, agent(z(who, 66, 6000)) AS user_agent,
    ip24(who, 67) || '.0' AS ip_address, (30000000 + ad // 2)::INT AS dbm_line_item_id, 1 + z(site, 35, 60) AS dbm_exchange_id,
    z(who, 16, 5) AS dbm_device_type, money(i, 68, 3000000) AS click_cost
  FROM (SELECT *, coalesce(usr, -1000000 - i) AS who, camp * 8 + pick(i, 55, 8) AS ad
    FROM (SELECT i, z(i, 53, 6000) AS camp, z(i, 54, 60000) AS site,
        CASE WHEN u(i, 52) < giant(0.0005) THEN -1 WHEN u(i, 52) > 0.95 THEN NULL WHEN u(i, 52) > 0.945 THEN bot(i, 56)
          WHEN u(i, 52) > 0.8 THEN n(800000) + i ELSE 8 * zipf(u(i, 56), n(100000), n(100000)) END AS usr
      FROM right_numbers))
) TO '${DIR}/right' (FORMAT parquet, COMPRESSION zstd, ROW_GROUPS_PER_FILE 12);
