-- on: bid_id
-- how: left
-- probes: enrichment with no hot key: won impressions pick up their bid, 32-hex keys, URLs and user agents on both sides
-- After iPinYou: 30% of the bids are won. 98.4% of the left rows have one partner, 1.5% have none, 0.1% have two.
-- Each row group is in time order, and a win follows its bid by seconds. Nothing is skewed, so only the plain path is timed.
SET VARIABLE left_rows = (${SCALE} * 1200000)::BIGINT;
SET VARIABLE right_rows = (${SCALE} * 4004000)::BIGINT;
${LOG_MACROS}
CREATE MACRO auction(b) AS {'usr': zipf(u(b, 1), n(60000), n(3e6)), 'site': z(b, 2, 40000), 'camp': z(b, 3, 2500)};
COPY (
  SELECT hex32(b, 99) AS bid_id, ts(daytime(i / n(1.2e6)) + 0.2 + pow(u(i, 10), 8) * 90) AS imp_ts, 1::TINYINT AS imp_log_type,
    CASE WHEN u(b, 4) < 0.96 THEN left(tok(usr, 5), 15) END AS imp_user_id, agent(ua) AS imp_user_agent, ip24(usr, 7) || '.*' AS imp_ip,
    z(usr, 8, 35)::SMALLINT AS imp_region, z(usr, 8, 370)::SMALLINT AS imp_city, (1 + site % 4)::TINYINT AS imp_exchange,
    host(site) AS imp_domain, CASE WHEN u(b, 9) < 0.95 THEN pageurl(site, page) END AS imp_url,
    CASE WHEN u(i, 11) < 0.35 THEN 'https://www.' || host(ref) || '/' END AS imp_referrer,
    'mm_' || pick(site, 12, 90000000) || '_' || (slot % 8) AS imp_slot_id,
    [300,728,160,336,950,320][1 + pick(slot, 13, 6)]::SMALLINT AS imp_slot_width, [250,90,600,280,90,50][1 + pick(slot, 13, 6)]::SMALLINT AS imp_slot_height,
    ['Na','FirstView','OtherView','SecondView'][1 + z(slot, 14, 4)] AS imp_slot_visibility, ['Fixed','Na','Pop','Float'][1 + z(slot, 15, 4)] AS imp_slot_format,
    (5 * z(slot, 16, 30))::INT AS imp_floor_price, hex32(camp * 8 + pick(b, 17, 8), 18) AS imp_creative_id,
    (227 + pick(camp, 19, 74))::INT AS imp_bid_price, (4 + price(i, 20, 220))::INT AS imp_pay_price, hex32(camp, 21) AS imp_key_page,
    (1000 + camp // 6)::INT AS imp_advertiser_id, camp AS imp_campaign_id,
    array_to_string([10000 + z(usr * 32 + t, 22, 70) * 97 FOR t IN range(z(usr, 23, 20))], ',') AS imp_user_tags,
    CASE WHEN u(i, 24) < 0.8 THEN u(i, 25) < 0.62 END AS imp_viewable, CASE WHEN u(i, 24) < 0.8 THEN price(i, 26, 60000)::INT END AS imp_in_view_ms,
    money(i, 20, 220000) AS imp_cost_cny, 'edge-' || pick(i, 27, 48) AS imp_log_host, u(i, 28) < 0.00076 AS imp_clicked
  FROM (SELECT *, z(usr, 6, 6000) AS ua, z(i, 29, 300) AS ref, site::BIGINT * 4096 + z(b, 30, 4000) AS page, site * 8 + pick(b, 31, 8) AS slot
    FROM (SELECT i, b, unnest(auction(b))
      FROM (SELECT i, CASE WHEN u(i, 32) < 0.015 THEN -1 - i ELSE i * 10 // 3 + pick(i, 33, 3) END AS b FROM left_numbers)))
) TO '${DIR}/left' (FORMAT parquet, COMPRESSION snappy, ROW_GROUPS_PER_FILE 8);
COPY (
  SELECT hex32(b, 99) AS bid_id, ts(daytime(b / n(4e6))) AS bid_ts,
    CASE WHEN u(b, 4) < 0.96 THEN left(tok(usr, 5), 15) END AS bid_user_id, agent(ua) AS bid_user_agent, ip24(usr, 7) || '.*' AS bid_ip,
    z(usr, 8, 35)::SMALLINT AS bid_region, z(usr, 8, 370)::SMALLINT AS bid_city, (1 + site % 4)::TINYINT AS bid_exchange,
    host(site) AS bid_domain, CASE WHEN u(b, 9) < 0.95 THEN pageurl(site, page) || CASE WHEN u(b, 40) < 0.2 THEN '?utm_source=feed&sid=' || tok(b, 41) ELSE '' END END AS bid_url,
    CASE WHEN u(b, 9) >= 0.95 THEN hex32(site, 42) END AS bid_anonymous_url_id,
    'mm_' || pick(site, 12, 90000000) || '_' || (slot % 8) AS bid_slot_id,
    [300,728,160,336,950,320][1 + pick(slot, 13, 6)]::SMALLINT AS bid_slot_width, [250,90,600,280,90,50][1 + pick(slot, 13, 6)]::SMALLINT AS bid_slot_height,
    ['Na','FirstView','OtherView','SecondView'][1 + z(slot, 14, 4)] AS bid_slot_visibility, ['Fixed','Na','Pop','Float'][1 + z(slot, 15, 4)] AS bid_slot_format,
    (5 * z(slot, 16, 30))::INT AS bid_floor_price, hex32(camp * 8 + pick(b, 17, 8), 18) AS bid_creative_id, (227 + pick(camp, 19, 74))::INT AS bid_price,
    (1000 + camp // 6)::INT AS bid_advertiser_id, camp AS bid_campaign_id, (camp * 4 + pick(b, 43, 4))::INT AS bid_line_item_id,
    (pow(u(b, 44), 4) * 0.004)::FLOAT AS bid_predicted_ctr, (pow(u(b, 45), 4) * 0.2)::FLOAT AS bid_predicted_cvr, round(0.2 + u(camp, 46) * 0.8, 3) AS bid_pacing,
    'ctr-v' || (40 + z(camp, 47, 4)) AS bid_model, (3 + price(b, 48, 90))::SMALLINT AS bid_latency_ms, 'bidder-' || pick(b, 49, 120) AS bid_host,
    CASE WHEN u(slot, 50) < 0.08 THEN 'deal-' || hex8(site, 51) END AS bid_deal_id, lang(usr, 52) AS bid_language,
    z(b, 53, 40)::SMALLINT AS bid_frequency, u(camp, 54) < 0.3 AS bid_is_retargeting
  FROM (SELECT *, z(usr, 6, 6000) AS ua, site::BIGINT * 4096 + z(b, 30, 4000) AS page, site * 8 + pick(b, 31, 8) AS slot
    FROM (SELECT b, unnest(auction(b))
      FROM (SELECT i - (i + 500) // 1001 AS b FROM right_numbers)))
) TO '${DIR}/right' (FORMAT parquet, COMPRESSION snappy, ROW_GROUPS_PER_FILE 8);
