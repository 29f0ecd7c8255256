-- Small tables that take every path: keys hot in both, hot in one, a key whose product is heavy though its rows are few,
-- hot keys with no partner, nulls, a cold tail, and identical rows, so that only a multiset tells right from wrong.
CREATE MACRO u(i, salt) AS (hash(hash(i, salt), ${SEED}) >> 11) / 9007199254740992.0;
CREATE MACRO at_time(x) AS make_timestamp(1798761600000000 + (x * 3600)::BIGINT * 1000000);
CREATE TABLE clicks AS
  SELECT i AS click_id,
    CASE
      WHEN u(i, 1) < 0.008 / sqrt(${SCALE}) THEN 'unknown-device'
      WHEN u(i, 1) BETWEEN 0.1 AND 0.1 + 0.0015 / sqrt(${SCALE}) THEN 'quiet-giant'
      WHEN u(i, 1) > 0.80 THEN 'crawler'
      WHEN u(i, 1) > 0.75 THEN 'click-farm'
      WHEN u(i, 1) > 0.72 THEN NULL
      WHEN i < 3 THEN 'kiosk'
      ELSE 'device-' || (u(i, 2) * 150000 * ${SCALE})::INTEGER
    END AS device_id,
    at_time(u(i, 3)) AS clicked_at,
    CASE WHEN u(i, 4) > 0.05 THEN (u(i, 5) * 2)::DECIMAL(9, 2) END AS cost
  FROM (SELECT n - (n % 50 = 1)::INTEGER AS i FROM range(400000 * ${SCALE}) t(n));
CREATE TABLE impressions AS
  SELECT i AS impression_id,
    CASE
      WHEN u(i, 11) < 0.006 / sqrt(${SCALE}) THEN 'unknown-device'
      WHEN u(i, 11) BETWEEN 0.1 AND 0.1 + 0.004 / sqrt(${SCALE}) THEN 'quiet-giant'
      WHEN i IN (7, 70007) THEN 'crawler'
      WHEN u(i, 11) > 0.85 THEN 'kiosk'
      WHEN u(i, 11) > 0.80 THEN 'billboard'
      WHEN u(i, 11) > 0.77 THEN NULL
      ELSE 'device-' || ((0.2 + u(i, 12)) * 150000 * ${SCALE})::INTEGER
    END AS device_id,
    at_time(u(i, 13)) AS shown_at,
    round(u(i, 14) * 2, 2) AS bid,
    i % 3 AS slot
  FROM (SELECT n - (n % 50 = 1)::INTEGER AS i FROM range(150000 * ${SCALE}) t(n));
