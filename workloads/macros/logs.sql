-- What the logs share. A script first sets the variables left_rows and right_rows.
-- In the macros, i is the number of a row or of a thing, such as a user, and s is a salt that makes each draw independent.
-- n() grows with the scale, u() is uniform below 1, pick() is uniform below m, and z() draws a Zipf rank below m.
SET preserve_insertion_order = false;
CREATE TEMP TABLE left_numbers AS FROM range(getvariable('left_rows')) t(i);
CREATE TEMP TABLE right_numbers AS FROM range(getvariable('right_rows')) t(i);
CREATE MACRO n(x) AS greatest(1, round(x::DOUBLE * ${SCALE}))::BIGINT;
CREATE MACRO h(i, s) AS hash(xor(hash(i::BIGINT), hash((${SEED})::BIGINT * 1000 + s)));
CREATE MACRO u(i, s) AS (h(i, s) >> 11)::DOUBLE / 9007199254740992::DOUBLE;
CREATE MACRO pick(i, s, m) AS (h(i, s) % m::UBIGINT)::BIGINT;
CREATE MACRO zipf(x, q, m) AS floor(q * (pow(1 + m / q, x) - 1))::BIGINT;
CREATE MACRO z(i, s, m) AS zipf(u(i, s), 1.5, m)::INT;
CREATE MACRO hex32(i, s) AS md5(h(i, s)::VARCHAR);
CREATE MACRO hex8(i, s) AS lpad(lower(hex(h(i, s) >> 32)), 8, '0');
CREATE MACRO tok(i, s) AS replace(replace(left(base64(unhex(hex32(i, s))), 22), '+', '-'), '/', '_');
CREATE MACRO ts(sec) AS TIMESTAMP '2026-03-02 00:00:00' + to_milliseconds(floor(sec * 1000)::BIGINT);
CREATE MACRO daytime(f) AS (f + 0.09 * sin(2 * pi() * f)) * 86400;
CREATE MACRO price(i, s, m) AS (1 + floor(pow(u(i, s), 3) * m))::BIGINT;
CREATE MACRO money(i, s, m) AS (price(i, s, m)::DECIMAL(12,0) * 0.000001)::DECIMAL(18,6);
CREATE MACRO lang(i, s) AS ['en','hi','pt','en-GB','de','ja','fr','id','es','fr-CA','tr','ko','es-ES','it','en-AU','yo'][1 + z(i, s, 16)];
CREATE MACRO ip24(i, s) AS (1 + pick(i, s, 222)) || '.' || pick(i, s + 300, 256) || '.' || pick(i, s + 600, 256);
CREATE MACRO word(i, s) AS ['best','news','home','world','sport','how-to','price','live','review','video','health','money','travel','game','recipe','update','star','market','phone','school','winter','league','family','deal','guide','city','secret','crash','style','vote','movie','garden'][1 + pick(i, s, 32)];
CREATE MACRO host(site) AS word(site, 901) || word(site, 902) || (site % 97) || ['.com','.com','.net','.co.uk','.de','.com.br'][1 + pick(site, 903, 6)];
CREATE MACRO pageurl(site, page) AS 'https://www.' || host(site) || '/' || word(page, 904) || '/2026/' || word(page, 905) || '-' || word(page, 906) || '-' || word(page, 907) || '-' || word(page, 908) || '-' || word(page, 909) || '-' || pick(page, 910, 90000000) || '.html';
CREATE MACRO agent(a) AS replace(CASE WHEN a % 5 < 2 THEN 'Mozilla/5.0 (Linux| Android ' || (10 + pick(a, 911, 7)) || '| SM-A' || (100 + pick(a, 912, 800)) || 'F Build/UP1A.' || (230000 + pick(a, 913, 9000)) || '| wv) AppleWebKit/537.36 (KHTML, like Gecko) Version/4.0 Chrome/' || (125 + pick(a, 914, 20)) || '.0.' || (6400 + pick(a, 915, 900)) || '.' || pick(a, 916, 200) || ' Mobile Safari/537.36' WHEN a % 5 < 4 THEN 'Mozilla/5.0 (iPhone| CPU iPhone OS ' || (16 + pick(a, 911, 3)) || '_' || pick(a, 912, 7) || ' like Mac OS X) AppleWebKit/605.1.15 (KHTML, like Gecko) Mobile/15E148' ELSE 'Mozilla/5.0 (Windows NT 10.0| Win64| x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/' || (125 + pick(a, 914, 20)) || '.0.0.0 Safari/537.36' END, '|', chr(59));
CREATE MACRO id64(i, s) AS (h(i, s) >> 1)::BIGINT;
CREATE MACRO guid(i, s) AS hex32(i, s)::UUID::VARCHAR;
CREATE MACRO country(i, s) AS ['US','IN','BR','GB','DE','JP','FR','ID','MX','CA','TR','KR','ES','IT','AU','NG'][1 + z(i, s, 16)];
CREATE MACRO bundle(app) AS 'com.' || word(app, 917) || (app % 89) || '.' || word(app, 918);
CREATE MACRO slot_width(slot) AS [300,728,160,336,970,320][1 + pick(slot, 919, 6)];
CREATE MACRO slot_height(slot) AS [250,90,600,280,250,50][1 + pick(slot, 919, 6)];
CREATE MACRO sometimes(i, s, share, v) AS CASE WHEN u(i, s) < share THEN v END;
-- How far through its table a row is, from 0 to 1.
CREATE MACRO left_part(i) AS i / getvariable('left_rows');
CREATE MACRO right_part(i) AS i / getvariable('right_rows');
-- The share of a key that is hot in both tables. Its pairs then grow with the scale, and not with its square.
CREATE MACRO giant(share) AS share / sqrt(${SCALE});
