-- on: impression_id
-- how: left
-- where: right.derived_tstamp BETWEEN left.derived_tstamp AND left.derived_tstamp + INTERVAL 1 HOUR
-- probes: shortcuts for wide logs: the first files look selective, unique, sorted and compressible, and the rest are not
-- After Snowplow's atomic event and its ad_impression and ad_click events: a day of impressions, and 36 hours of clicks and
-- beacons. The first six hours are the decoy. Then a video campaign starts, whose few rows have partners and most of the bytes.
-- journal/decoy-workload.md says which design each trap is for.
SET VARIABLE left_rows = (${SCALE} * 1500000)::BIGINT;
SET VARIABLE right_rows = (${SCALE} * 2250000)::BIGINT;
${LOG_MACROS}
-- In the macros, a is the number of an auction. Left row a shows slot 1 of auction a, and the auctions go on after the left table ends.
CREATE MACRO auction_at(part) AS floor(part * getvariable('left_rows'))::BIGINT;
CREATE MACRO auction_of(i) AS (i::HUGEINT * 3 * getvariable('left_rows') // (2 * getvariable('right_rows')))::BIGINT;
CREATE MACRO era(a) AS CASE WHEN a < auction_at(0.25) THEN 1 WHEN a < auction_at(0.75) THEN 2 ELSE 3 END;
CREATE MACRO later(a, s, share) AS era(a) > 1 AND u(a, s) < share;
CREATE MACRO burst(a, start, length) AS a >= auction_at(start) AND a <= auction_at(start + length);
-- A cached tag repeats one id in both tables, and a stuck player repeats another in the right one.
CREATE MACRO cached(a, share) AS burst(a, 0.58, least(0.1, giant(share)));
CREATE MACRO video(a) AS later(a, 1, 0.2) AND NOT cached(a, 0.002);
CREATE MACRO stuck(a) AS a = auction_at(0.87) OR burst(a, 0.87, 0.04) AND NOT video(a);
-- The ids of an auction's slots differ in one byte in the middle. Ids begin with the time, except those of old trackers.
CREATE MACRO impression(a, slot) AS
  if(later(a, 2, 0.02), left(hex32(a, 3), 12), printf('%012x', 112233445566778 + (left_part(a) * 86400e6)::BIGINT))
  || hex8(a, 4) || ':' || slot || if(era(a) = 1, '', ':' || tok(a, 5) || tok(a, 6));
-- A device with a wrong clock has it in both tables, so its rows still match.
CREATE MACRO clock(a) AS left_part(a) * 86400 + if(later(a, 7, 0.02), (pick(a, 8, 7300) - 3650) * 86400, 0);
CREATE MACRO noise(i, s, blocks) AS array_to_string(list_transform(range(blocks), lambda b: left(base64(unhex(sha256(h(i, s) || ':' || b))), 42)), '');
CREATE MACRO payload(i, a, s, signed) AS CASE
  WHEN era(a) = 1 THEN 'utm_source=display&utm_medium=banner&utm_campaign=' || word(i, s) || '&gdpr=0&gdpr_consent=&us_privacy=1---'
  WHEN signed THEN 'vast=' || noise(i, s, if(u(i, s + 1) < 0.0001, 12000, 10 + pick(i, s + 2, 28))) ELSE '' END;
-- Each stretch of 20,000 rows has values of its own, so no two files share a dictionary.
CREATE MACRO rotating(i, s, kinds) AS i // 20000 * kinds + z(i, s, kinds);
-- Eight values, until a cache buster makes every value distinct for the last 20,000 rows of each 170,000.
CREATE MACRO busted(i, a, s) AS pageurl(pick(i, s, 8), 1) || if(era(a) > 1 AND i % 170000 >= 150000, '?cb=' || hex8(i, s + 1), '');
CREATE MACRO blank(a, s, nothing, v) AS CASE WHEN later(a, s, 0.1) THEN NULL WHEN later(a, s, 0.2) THEN nothing ELSE v END;
CREATE MACRO contexts(a, s) AS blank(a, s, [], list_transform(range(CASE WHEN era(a) = 1 THEN 1 WHEN u(a, s + 1) < 0.00002 THEN 5000 ELSE 1 + pick(a, s + 2, 2) END),
  lambda c: blank(a + c, s + 3, {'schema': NULL, 'data': NULL},
    {'schema': 'iglu:com.example/' || word(c, s) || '/jsonschema/1-0-0', 'data': blank(a + c, s + 4, MAP {}, MAP {'tier': blank(a + c, s + 5, '', 'open')})})));

-- The columns of both tables. In the source, i numbers the event, a its auction, and shown the auction whose id it bears.
CREATE MACRO events(source, s) AS TABLE
  SELECT CASE WHEN slot = 0 THEN NULL WHEN slot < 0 THEN '' ELSE impression(shown, slot) END AS impression_id,
    ts(clock(shown) + delay) AS derived_tstamp, ts(floor(left_part(a) * 86400)) AS collector_tstamp, ts(ceil(left_part(a) * 96) * 900) AS etl_tstamp,
    pick(i, s, 1000000)::INT AS txn_id, bundle(zone) AS app_id, if(signed, 'tv', 'web') AS platform, 'js-3.' || (i // 20000 % 25) AS v_tracker,
    'zone-' || hex8(zone, 20) AS zone_id, 'banner-' || hex8(banner, 21) AS banner_id, 'campaign-' || hex8(banner // 4, 22) AS campaign_id,
    'advertiser-' || hex8(banner // 8, 23) AS advertiser_id, ['cpa', 'cpc', 'cpm'][1 + pick(i // 20000, 24, 3)] AS cost_model, money(banner, 25, 90000) AS cost,
    if(later(a, s + 1, 0.03), guid(i, s + 2), NULL) AS user_id, country(zone, 26) AS geo_country,
    blank(a, s + 3, '', if(era(a) = 1, 'London', ['São Paulo', '東京', 'İzmir', 'London'][1 + zone % 4])) AS geo_city,
    host(zone) AS page_urlhost, payload(i, a, s + 4, signed) AS page_urlquery, busted(i, a, s + 7) AS page_referrer,
    agent(zone) AS useragent, lang(zone, 27) AS br_lang, zone % 5 < 4 AS dvce_ismobile, slot_width(zone) AS br_viewwidth, slot_height(zone) AS br_viewheight,
    if(later(a, s + 9, 0.03), ['NaN', '-0.0', '0.0', 'Infinity'][1 + pick(i, s + 10, 4)]::DOUBLE, 1) AS visible_share,
    contexts(a, s + 11) AS contexts,
    blank(a, s + 17, {'basis': NULL, 'vendors': NULL}, {'basis': 'consent', 'vendors': blank(a, s + 18, [], [blank(a, s + 19, [], [blank(a, s + 20, 0, 755)])])}) AS consent,
    unnest(own)
  FROM (SELECT *, rotating(i, s + 21, 16) AS zone, rotating(i, s + 22, 16) AS banner FROM query_table(source));

CREATE MACRO impressions(wanted) AS TABLE
  WITH shown_ads AS (
    SELECT i, i AS a, if(cached(i, 0.002), auction_at(0.58), i) AS shown, 0 AS delay, video(i) AS signed,
      CASE WHEN video(i) OR cached(i, 0.002) OR stuck(i) THEN 1 WHEN later(i, 9, 0.01) THEN 0 WHEN later(i, 9, 0.02) THEN -1 ELSE 1 END AS slot,
      {'event_name': 'ad_impression', 'page_title': word(i // 500, 10) || ' ' || word(i, 11)} AS own
    FROM left_numbers WHERE era(i) = wanted)
  FROM events('shown_ads', 100);

-- Most right rows are for slot 2, which another ad server filled. A few rows are delivered again twelve hours later, and a few
-- come that late from devices that were offline. So a key's second row is far from its first, and the last files have partners too.
CREATE MACRO responses(wanted) AS TABLE
  WITH arrivals AS (
    SELECT i AS arrival, i - getvariable('right_rows') // 3 AS earlier FROM right_numbers WHERE era(auction_of(i)) = wanted
  ), sent AS (
    SELECT if(earlier >= 0 AND u(arrival, 12) < 0.02, earlier, arrival) AS i, earlier >= 0 AND u(arrival, 12) < 0.015 AS offline FROM arrivals
  ), beacons AS (
    SELECT i, a, CASE WHEN cached(a, 0.0002) THEN auction_at(0.58) WHEN stuck(a) THEN auction_at(0.87) ELSE a END AS shown,
      CASE WHEN era(a) = 1 THEN 2 WHEN u(i, 13) < 0.02 THEN [-1, 0, 3600, 3601][1 + pick(i, 14, 4)] ELSE pick(i, 14, 30) END AS delay,
      video(a) AND a < auction_at(1) AS signed,
      CASE WHEN video(a) OR cached(a, 0.0002) OR stuck(a) OR offline OR u(i, 15) < 0.02 THEN 1 WHEN later(a, 16, 0.01) THEN 0 ELSE 2 END AS slot,
      {'event_name': if(video(a), 'ad_quartile', 'ad_click'), 'target_url': pageurl(i // 20000, pick(i, 17, 4))} AS own
    FROM (SELECT *, auction_of(i) AS a FROM sent))
  FROM events('beacons', 200);

-- Each era has another loader. The third puts even distinct values into dictionaries, of many megabytes.
COPY (FROM impressions(1)) TO '${DIR}/left' (FORMAT parquet, FILENAME_PATTERN 'era1-{i}', COMPRESSION zstd, ROW_GROUPS_PER_FILE 1);
COPY (FROM impressions(2)) TO '${DIR}/left' (FORMAT parquet, FILENAME_PATTERN 'era2-{i}', OVERWRITE_OR_IGNORE, COMPRESSION snappy, ROW_GROUP_SIZE 61440, ROW_GROUPS_PER_FILE 3);
COPY (FROM impressions(3)) TO '${DIR}/left' (FORMAT parquet, FILENAME_PATTERN 'era3-{i}', OVERWRITE_OR_IGNORE, COMPRESSION zstd, DICTIONARY_SIZE_LIMIT 200000, ROW_GROUPS_PER_FILE 2);
COPY (FROM responses(1)) TO '${DIR}/right' (FORMAT parquet, FILENAME_PATTERN 'era1-{i}', COMPRESSION zstd, ROW_GROUPS_PER_FILE 1);
COPY (FROM responses(2)) TO '${DIR}/right' (FORMAT parquet, FILENAME_PATTERN 'era2-{i}', OVERWRITE_OR_IGNORE, COMPRESSION snappy, ROW_GROUP_SIZE 61440, ROW_GROUPS_PER_FILE 3);
COPY (FROM responses(3)) TO '${DIR}/right' (FORMAT parquet, FILENAME_PATTERN 'era3-{i}', OVERWRITE_OR_IGNORE, COMPRESSION zstd, DICTIONARY_SIZE_LIMIT 200000, ROW_GROUPS_PER_FILE 2);
