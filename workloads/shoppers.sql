-- on: user_id, cate_id, brand
-- how: full
-- probes: a full join on three integers, of which one may be null; 30 and 59 columns, nearly all small numbers
-- After Taobao's display advertising data: ads shown, against counts of what each shopper did with a category and a brand. 40% of
-- the ads have a partner. Guests share the user 0, on 3% of the ads. The counts' row groups are in the order of the users, and large.
SET VARIABLE left_rows = (${SCALE} * 10000000)::BIGINT;
SET VARIABLE right_rows = (${SCALE} * 12500000)::BIGINT;
${LOG_MACROS}
-- An interest is a row of the right table. Each shopper has 16.
CREATE MACRO category(interest) AS (z(interest, 1, 800) * 16 + interest % 16)::INT;
CREATE MACRO brand_of(interest) AS z(interest, 2, 400000);
CREATE MACRO times(i, s, most) AS floor(pow(u(i, s), 6) * most)::INT;
COPY (
  SELECT interest // 16 AS user_id, category(interest) AS cate_id,
    CASE WHEN u(i, 5) < 0.4 THEN brand_of(interest) WHEN u(i, 5) < 0.85 THEN z(i, 6, 400000) END AS brand,
    (1772409600 + u(i, 7) * 8 * 86400)::BIGINT AS time_stamp, ad AS adgroup_id, ['430548_1007','430539_1007'][1 + z(i, 8, 2)] AS pid,
    (u(i, 9) >= 0.05)::TINYINT AS nonclk, (u(i, 9) < 0.05)::TINYINT AS clk, ad // 2 AS campaign_id, ad // 4 AS customer, price(ad, 10, 9000) / 10 AS price,
    z(usr, 11, 97)::TINYINT AS cms_segid, z(usr, 12, 13)::TINYINT AS cms_group_id, (1 + pick(usr, 13, 2))::TINYINT AS final_gender_code,
    pick(usr, 14, 7)::TINYINT AS age_level, sometimes(usr, 15, 0.46, 1 + z(usr, 16, 3))::TINYINT AS pvalue_level, (3 - z(usr, 17, 3))::TINYINT AS shopping_level,
    (u(usr, 18) < 0.06)::TINYINT AS occupation, sometimes(usr, 19, 0.68, 1 + pick(usr, 20, 4))::TINYINT AS new_user_class_level,
    (1 + z(i, 21, 10))::TINYINT AS slot_rank, (1 + times(i, 22, 20))::SMALLINT AS page_number, ['android','ios','web'][1 + z(usr, 23, 3)] AS client,
    ['wifi','5g','4g'][1 + z(i, 24, 3)] AS network, z(usr, 25, 34)::TINYINT AS province, ['interest','retarget','lookalike','keyword'][1 + z(ad, 26, 4)] AS match_type,
    (price(ad, 27, 60) / 20)::DECIMAL(9, 2) AS bid, sometimes(i, 9, 0.05, (price(i, 28, 300) / 100)::DECIMAL(9, 2)) AS cost,
    sometimes(i, 9, 0.05, price(i, 29, 300)::INT) AS dwell_seconds, id64(i, 30) AS pv_id, (pow(u(i, 31), 3) / 5)::FLOAT AS predicted_ctr
  FROM (SELECT *, interest // 16 AS usr FROM (SELECT i, z(i, 32, 800000) AS ad,
      if(u(i, 3) < 0.03, z(i, 4, 16), pick(i, 4, getvariable('right_rows'))) AS interest FROM left_numbers))
) TO '${DIR}/left' (FORMAT parquet, COMPRESSION zstd, ROW_GROUPS_PER_FILE 16);
COPY (
  SELECT usr AS user_id, category(i) AS cate_id, brand_of(i) AS brand,
    times(i, 40, 4) AS pv_1d, times(i, 40, 9) AS pv_3d, times(i, 40, 20) AS pv_7d, times(i, 40, 40) AS pv_14d, 1 + times(i, 40, 60) AS pv_22d,
    times(i, 41, 1.1) AS cart_1d, times(i, 41, 1.3) AS cart_3d, times(i, 41, 2) AS cart_7d, times(i, 41, 3) AS cart_14d, times(i, 41, 4) AS cart_22d,
    times(i, 42, 1.1) AS fav_1d, times(i, 42, 1.2) AS fav_3d, times(i, 42, 1.5) AS fav_7d, times(i, 42, 2) AS fav_14d, times(i, 42, 3) AS fav_22d,
    times(i, 43, 1.05) AS buy_1d, times(i, 43, 1.1) AS buy_3d, times(i, 43, 1.3) AS buy_7d, times(i, 43, 1.6) AS buy_14d, times(i, 43, 2.2) AS buy_22d,
    times(usr, 44, 60) AS user_pv_1d, times(usr, 44, 400) AS user_pv_7d, 16 + times(usr, 44, 1200) AS user_pv_22d,
    times(usr, 45, 4) AS user_cart_1d, times(usr, 45, 20) AS user_cart_7d, times(usr, 45, 60) AS user_cart_22d,
    times(usr, 46, 3) AS user_fav_1d, times(usr, 46, 15) AS user_fav_7d, times(usr, 46, 40) AS user_fav_22d,
    times(usr, 47, 2) AS user_buy_1d, times(usr, 47, 10) AS user_buy_7d, times(usr, 47, 30) AS user_buy_22d,
    times(i, 48, 8) AS cate_pv_1d, times(i, 48, 40) AS cate_pv_7d, 1 + times(i, 48, 120) AS cate_pv_22d, times(i, 49, 6) AS cate_cart_22d,
    times(i, 50, 4) AS cate_fav_22d, times(i, 51, 3) AS cate_buy_22d,
    1772409600 - price(i, 52, 1900800) AS last_seen, 1772409600 - greatest(price(i, 52, 1900800), pick(i, 53, 1900800)) AS first_seen,
    ['pv','cart','fav','buy'][1 + times(i, 54, 4)] AS last_btag, CASE WHEN times(i, 43, 2.2) > 0 THEN DATE '2026-03-01' - z(i, 55, 22) END AS last_bought,
    CASE WHEN times(i, 43, 2.2) > 0 THEN (price(i, 56, 9000) / 10)::DECIMAL(12, 2) END AS spent_22d, (1 + times(i, 40, 21))::TINYINT AS active_days,
    pow(u(i, 57), 3)::FLOAT AS affinity, (1 + i % 16)::TINYINT AS affinity_rank,
    z(usr, 11, 97)::TINYINT AS cms_segid, z(usr, 12, 13)::TINYINT AS cms_group_id, (1 + pick(usr, 13, 2))::TINYINT AS final_gender_code,
    pick(usr, 14, 7)::TINYINT AS age_level, sometimes(usr, 15, 0.46, 1 + z(usr, 16, 3))::TINYINT AS pvalue_level, (3 - z(usr, 17, 3))::TINYINT AS shopping_level,
    (u(usr, 18) < 0.06)::TINYINT AS occupation, sometimes(usr, 19, 0.68, 1 + pick(usr, 20, 4))::TINYINT AS new_user_class_level,
    pick(usr, 60, 4000)::SMALLINT AS account_days, DATE '2026-03-01' AS snapshot_date
  FROM (SELECT i, i // 16 AS usr FROM right_numbers)
) TO '${DIR}/right' (FORMAT parquet, COMPRESSION zstd, ROW_GROUP_SIZE 983040, ROW_GROUPS_PER_FILE 32);
