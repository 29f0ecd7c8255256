package io.evenjoin.spark.property;

import io.evenjoin.spark.SparkLine;

/** A column that the join only carries, as Spark SQL of a random 64-bit {@code n}. */
enum Payload {
    BOOLEAN("n > 0"),
    BYTE("tinyint(shiftright(n, 56))"),
    SHORT("smallint(shiftright(n, 48))"),
    INT("int(shiftright(n, 32))"),
    LONG("element_at(array(n, n, 9223372036854775807, -9223372036854775807 - 1), int(pmod(n, 4)) + 1)"),
    FLOAT("float(elt(int(pmod(n, 5)) + 1, 'NaN', '-0.0', '0.0', '-Infinity', string(n / 7)))"),
    DOUBLE("double(elt(int(pmod(n, 5)) + 1, 'NaN', '-0.0', '4.9e-324', 'Infinity', string(n / 7)))"),
    SMALL_DECIMAL("CAST((n % 10000000) * 0.01 AS DECIMAL(9, 2))"),
    DECIMAL("CAST(CAST(n % 1000000000000000000 AS DECIMAL(18, 0)) * 0.000001 AS DECIMAL(18, 6))"),
    WIDE_DECIMAL(
            "CAST(CAST(shiftright(n, int(pmod(n, 64))) AS DECIMAL(19, 0)) * 123456789.0000000001 AS DECIMAL(38, 10))"),
    DATE("date_from_unix_date(int(n % 700000))"),
    TIMESTAMP("timestamp_micros(n % 60000000000000000)"),
    LOCAL_TIMESTAMP("CAST(timestamp_micros(n % 60000000000000000) AS TIMESTAMP_NTZ)"),
    TIME("make_time(int(pmod(n, 24)), int(pmod(n, 59)), CAST(pmod(n, 59999999) * 0.000001 AS DECIMAL(16, 6)))"),
    MONTHS("make_ym_interval(int(n % 100), int(n % 12))"),
    DURATION("make_dt_interval(int(n % 1000), int(n % 24))"),
    TEXT("substr(concat(string(n), 'é日本😀', hex(n)), 1, int(pmod(n, 45)))"),
    REPEATED_TEXT("concat('site-', string(n % 3))"),
    BINARY("substr(unhex(sha2(string(n), 256)), 1, int(pmod(n, 33)))"),
    ALL_NULL("CAST(NULL AS STRING)"),
    ARRAY("slice(array(n, NULL, n % 5, 0), 1, int(pmod(n, 5)))"),
    MAP("map_filter(map('a', string(n), 'b', NULL, 'c', ''), (k, v) -> pmod(xxhash64(n, k), 3) > 0)"),
    STRUCT("named_struct('a', nullif(n % 3, 0), 'b', string(n), 'c', CAST(n AS DECIMAL(30, 2)), 'd', double('-0.0'))"),
    DEEP(
            "array(named_struct('m', map(int(n % 9), array(string(n), NULL)), 's', IF(n > 0, named_struct('x', n), NULL)), NULL)"),
    VARIANT(
            "parse_json(elt(int(pmod(n, 3)) + 1, string(n), '[1, \"two\", null]', concat('{\"a\": {\"b\": ', n, '}}')))"),
    /** Megabytes in a row or two of a table. */
    FAT("IF(id % 25 = 5, repeat(hex(n), 150000), hex(n))");

    private final String sql;

    Payload(String sql) {
        this.sql = sql;
    }

    /** Whether Spark and DuckDB group and order its values in the same way. */
    boolean isComparedAlike() {
        return this != FLOAT && this != DOUBLE && ordinal() < ARRAY.ordinal();
    }

    /** A Spark that lacks the type carries text instead. */
    String sql() {
        boolean isLacking =
                (this == TIME && !SparkLine.isAtLeast("4.1")) || (this == VARIANT && !SparkLine.isAtLeast("4.0"));
        return isLacking ? TEXT.sql : sql;
    }
}
