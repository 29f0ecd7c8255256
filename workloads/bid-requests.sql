-- on: request_id
-- how: left
-- probes: nested columns: structs in structs, lists of structs with lists, and maps, in 30 and 30 columns; UUIDs as text
-- After the objects of OpenRTB 2.6. 60% of the requests have one response. 2% of the responses have lost their request's id,
-- and carry the nil UUID. Each row group is in time order.
SET VARIABLE left_rows = (${SCALE} * 1700000)::BIGINT;
SET VARIABLE right_rows = (${SCALE} * 1040000)::BIGINT;
${LOG_MACROS}
CREATE MACRO categories(i, s) AS ['IAB' || (1 + z(i * 4 + c, s, 26)) || '-' || (1 + pick(i * 4 + c, s + 300, 12)) FOR c IN range(pick(i, s, 4))];
COPY (
  SELECT guid(i, 1) AS request_id, ts(daytime(left_part(i)))::TIMESTAMPTZ AS received_at,
    [{id: (k + 1)::VARCHAR, tagid: 'tag-' || (pub * 4 + k), bidfloor: z(pub * 4 + k, 10, 40) / 20, secure: true,
      banner: sometimes(pub * 4 + k, 11, 0.8, {pos: z(i + k, 12, 4), formats: [{w: slot_width(pub + k + f), h: slot_height(pub + k + f)} FOR f IN range(1 + pub % 3)]}),
      video: CASE WHEN u(pub * 4 + k, 11) >= 0.8 THEN {mimes: ['video/mp4', 'video/webm'], minduration: 5, maxduration: 15 * (1 + pub % 4)} END
      } FOR k IN range(1 + z(i, 13, 3))] AS imp,
    CASE WHEN NOT in_app THEN {id: hex8(pub, 14), domain: host(pub), page: pageurl(pub, pub::BIGINT * 4096 + z(i, 15, 4000)), cat: categories(pub, 16),
      publisher: {id: 'pub-' || pub // 5, name: word(pub // 5, 17) || ' media'}} END AS site,
    CASE WHEN in_app THEN {id: hex8(pub, 14), bundle: bundle(pub), ver: (1 + pub % 9) || '.' || z(usr, 18, 12), cat: categories(pub, 16),
      publisher: {id: 'pub-' || pub // 5, name: word(pub // 5, 17) || ' games'}} END AS app,
    {ua: agent(z(usr, 19, 6000)), ip: ip24(usr, 20) || '.' || pick(usr, 21, 256), ifa: CASE WHEN in_app THEN guid(usr, 22) END, devicetype: 1 + z(usr, 23, 7),
      os: ['Android','iOS','Windows','macOS'][1 + z(usr, 24, 4)], language: lang(usr, 25), connectiontype: z(i, 26, 7),
      geo: {country: country(usr, 25), region: 'R' || z(usr, 27, 60), zip: (10000 + z(usr, 27, 40000))::VARCHAR,
        lat: sometimes(usr, 28, 0.5, round(u(usr, 29) * 60, 3)), lon: sometimes(usr, 28, 0.5, round(u(usr, 30) * 360 - 180, 3))}} AS device,
    sometimes(usr, 31, 0.85, {id: tok(usr, 32), buyeruid: sometimes(usr, 33, 0.6, id64(usr, 34)::VARCHAR),
      data: [{id: 'dmp-' || d, segment: [{id: (1000 + z(usr * 64 + d * 16 + g, 35, 5000))::VARCHAR} FOR g IN range(1 + z(usr + d, 36, 10))]} FOR d IN range(z(usr, 37, 4))],
      eids: [{source: 'id' || e || '.example', uids: [{id: tok(usr * 4 + e, 38), atype: 1}]} FOR e IN range(z(usr, 39, 4))]}) AS visitor,
    {tid: guid(i, 40), schain: {complete: 1, nodes: [{asi: 'ssp' || z(pub + k, 41, 40) || '.example', sid: (pub * 7 + k)::VARCHAR, hp: 1} FOR k IN range(1 + pub % 3)]}} AS source,
    {coppa: 0, gdpr: (u(usr, 42) < 0.2)::INT, us_privacy: sometimes(usr, 25, 0.2, '1YNN')} AS regs,
    ['USD'] AS cur, categories(pub, 43) AS bcat, [host(pub * 8 + k) FOR k IN range(z(pub, 44, 6))] AS badv, sometimes(pub, 45, 0.05, ['seat-' || pub % 50]) AS wseat,
    map(['integration', 'experiment', 'refresh'][:1 + pub % 3], [['prebid','tag','sdk'][1 + z(pub, 46, 3)], 'exp-' || pick(usr, 47, 20), z(i, 48, 9)::VARCHAR][:1 + pub % 3]) AS ext,
    (1 + z(pub, 49, 2))::TINYINT AS auction_type, (100 + 20 * z(pub, 50, 20))::SMALLINT AS tmax, false AS is_test, u(pub, 51) < 0.1 AS allimps,
    'exchange-' || z(pub, 52, 30) AS exchange_name, 'dc-' || z(usr, 25, 6) AS datacenter, 'edge-' || pick(i, 53, 200) AS log_host, '2.' || (6 - z(pub, 54, 3)) AS rtb_version,
    (900 + price(i, 55, 5000))::INT AS request_bytes, u(pub, 56) < 0.7 AS is_gzipped, (pow(u(i, 57), 6))::FLOAT AS fraud_score, round(u(pub, 58), 2) AS viewability,
    z(i, 59, 30)::SMALLINT AS session_depth, 1 + z(pub, 60, 10) AS sample_rate, sometimes(i, 61, 0.03, 'throttled') AS filter_reason, price(i, 62, 900)::INT AS parse_micros
  FROM (SELECT *, u(pub, 4) < 0.4 AS in_app FROM (SELECT i, zipf(u(i, 2), n(60000), n(2000000)) AS usr, z(i, 3, 40000) AS pub FROM left_numbers))
) TO '${DIR}/left' (FORMAT parquet, COMPRESSION snappy, ROW_GROUP_SIZE 61440, ROW_GROUPS_PER_FILE 6);
COPY (
  SELECT if(u(i, 70) < 0.02, '00000000-0000-0000-0000-000000000000', guid(request, 1)) AS request_id,
    ts(daytime(left_part(request)) + u(i, 71) / 10)::TIMESTAMPTZ AS responded_at, tok(i, 72) AS bid_id, 'USD' AS bid_currency,
    [{seat: 'seat-' || (camp + s) % 50, bid: [{id: hex8(i * 8 + s * 2 + b, 73), impid: (b + 1)::VARCHAR, price: price(i * 8 + s * 2 + b, 74, 12000) / 1000,
      crid: 'cr-' || (camp * 6 + s + b), adomain: [host(camp // 8 + s)], cat: categories(camp + s, 75), w: slot_width(camp + b), h: slot_height(camp + b),
      nurl: 'https://win.bidder.example/n?c=' || camp || '&t=' || tok(i * 8 + s * 2 + b, 76), dealid: sometimes(camp + s, 77, 0.1, 'deal-' || camp)
      } FOR b IN range(1 + (u(i + s, 78) < 0.15)::INT)]} FOR s IN range(1 + z(i, 79, 2))] AS seatbid,
    {name: 'ctr-v' || (40 + z(camp, 80, 4)), ctr: (pow(u(i, 81), 4) / 250)::FLOAT, cvr: (pow(u(i, 82), 4) / 5)::FLOAT} AS model,
    map(['recency', 'frequency', 'affinity'], [z(i, 83, 700)::FLOAT, z(i, 84, 40)::FLOAT, round(u(i, 85), 2)::FLOAT]) AS features,
    [z(i * 16 + k, 86, 4000) FOR k IN range(z(i, 87, 12))] AS candidate_campaigns, ['exp-' || pick(i * 4 + k, 88, 20) FOR k IN range(pick(i, 89, 3))] AS experiments,
    {daily: (50 * price(camp, 90, 400))::DECIMAL(12, 2), pacing: round(u(camp, 91), 2)} AS budget,
    sometimes(i, 92, 0.3, {price: money(i, 93, 9000000), events: [{kind: ['impression','viewable','complete','click'][k + 1], after_ms: (price(i + k, 94, 9000) * (k + 1))::INT} FOR k IN range(1 + z(i, 95, 4))]}) AS win,
    CASE WHEN u(i, 92) >= 0.3 THEN 100 + z(i, 96, 5) END AS loss_reason, 100000 + camp // 8 AS advertiser_id, camp AS campaign_id,
    (camp * 4 + pick(i, 97, 4))::INT AS line_item_id, 500 + camp // 90 AS agency_id, ['cpm','cpc','cpa'][1 + z(camp, 98, 3)] AS goal, price(camp, 99, 900) / 10 AS goal_value,
    u(camp, 100) < 0.3 AS is_retargeting, round(0.5 + u(i, 101) / 2, 2) AS shading, z(i, 84, 40)::SMALLINT AS frequency, (3 + z(camp, 102, 30))::SMALLINT AS frequency_cap,
    (3 + price(i, 103, 90))::SMALLINT AS latency_ms, 'bidder-' || pick(i, 104, 120) AS bidder_host, 'r' || (310 + z(i, 105, 3)) AS bidder_release, 200::SMALLINT AS http_status,
    (600 + price(i, 106, 4000))::INT AS response_bytes, u(i, 107) < 0.01 AS timed_out, sometimes(camp, 108, 0.2, 'ab=' || pick(i, 109, 8)) AS customdata, money(camp, 110, 250000) AS data_fee
  FROM (SELECT i, z(i, 111, 4000) AS camp, i * getvariable('left_rows')::HUGEINT // getvariable('right_rows') AS request FROM right_numbers)
) TO '${DIR}/right' (FORMAT parquet, COMPRESSION snappy, ROW_GROUP_SIZE 61440, ROW_GROUPS_PER_FILE 6);
