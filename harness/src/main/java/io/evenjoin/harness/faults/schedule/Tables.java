package io.evenjoin.harness.faults.schedule;

import java.util.Map;

/** The tables of a run. They take no part in its schedule. */
public enum Tables {
    /** Numbers and times, and no text but the key. */
    PLAIN(""),
    /** Both have text that travels as ids in a dictionary, with nulls, empty strings and values too rare for it. */
    TEXT(Tables.WITH_TEXT),
    /** The same with one impression in 500, so that many joins are broadcast. */
    SMALL(Tables.WITH_TEXT + "DELETE FROM impressions WHERE impression_id % 500 <> 7;"),
    /**
     * The key and a column of each are hexadecimal ids, which travel as numbers. Some are null, short or in capitals.
     */
    HEX(Tables.WITH_HEX),
    /** Both have arrays and structs, with nulls at every level and empty arrays. */
    NESTED(Tables.WITH_NESTED);

    private static final String WITH_TEXT = """
            CREATE MACRO words(x, kinds) AS
              CASE WHEN x < 0.03 THEN NULL WHEN x < 0.06 THEN '' WHEN x < 0.08 THEN 'rare ' || x ELSE 'a usual value, number ' || (x * kinds)::INTEGER END;
            CREATE OR REPLACE TABLE clicks AS SELECT *, words(u(click_id, 21), 5) AS country, words(u(click_id, 22), 40) AS browser FROM clicks;
            CREATE OR REPLACE TABLE impressions AS SELECT * REPLACE (words(u(impression_id, 23), 20) AS bid) FROM impressions;
            """;

    private static final String WITH_HEX = """
            CREATE MACRO misspelt(id, x) AS
              CASE WHEN x < 0.01 THEN NULL WHEN x < 0.03 THEN upper(id) WHEN x < 0.06 THEN id[1:(x * 997)::INTEGER % 20] ELSE id END;
            CREATE MACRO hashed(device) AS
              CASE WHEN device = 'unknown-device' THEN device WHEN device LIKE '%77' THEN upper(md5(device)) ELSE md5(device) END;
            CREATE OR REPLACE TABLE clicks AS
              SELECT * REPLACE (hashed(device_id) AS device_id), misspelt(md5('' || click_id)::UUID::VARCHAR, u(click_id, 21)) AS visit FROM clicks;
            CREATE OR REPLACE TABLE impressions AS
              SELECT * REPLACE (hashed(device_id) AS device_id, misspelt(md5('' || impression_id)[1:17], u(impression_id, 23)) AS bid) FROM impressions;
            """;

    private static final String WITH_NESTED = """
            CREATE MACRO tags(x) AS
              CASE WHEN x > 0.05 THEN [CASE WHEN n <> 2 THEN 'https://example.com/' || n || '/' || x END FOR n IN range((x * 997)::INTEGER % 5)] END;
            CREATE OR REPLACE TABLE clicks AS SELECT *, tags(u(click_id, 21)) AS pages FROM clicks;
            CREATE OR REPLACE TABLE impressions AS
              SELECT * REPLACE (CASE WHEN bid > 0.1 THEN {'price': nullif(bid, 1), 'deals': tags(u(impression_id, 23))} END AS bid) FROM impressions;
            """;

    private final String change;

    Tables(String change) {
        this.change = change;
    }

    /** DuckDB's statements that make these tables out of the plain ones. */
    public String change() {
        return change;
    }

    /** Tables as small as ours get a dictionary only if batches are small too, and are streamed only on request. */
    public Map<String, String> settings() {
        if (this == SMALL) {
            return Map.of("spark.evenjoin.batchRows", "256", "spark.evenjoin.sharedTable", "right");
        }
        return this == PLAIN ? Map.of() : Map.of("spark.evenjoin.batchRows", "256");
    }
}
