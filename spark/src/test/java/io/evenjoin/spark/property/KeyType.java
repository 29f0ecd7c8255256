package io.evenjoin.spark.property;

import io.evenjoin.core.batch.Side;

/** A part of the key, as Spark SQL of the key's number {@code k} on each side. Equal numbers give equal keys. */
enum KeyType {
    LONG("k * 1000000007 - 5"),
    INT_AND_LONG("int(-k)", "-k"),
    SHORT_AND_DOUBLE("smallint(k)", "double(k)"),
    LONG_AND_DECIMAL("k", "CAST(k AS DECIMAL(12, 3))"),
    TWO_DECIMALS("CAST(k * -0.25 AS DECIMAL(9, 2))", "CAST(k * -0.25 AS DECIMAL(30, 4))"),
    /** The heaviest keys are the two zeros and NaN. */
    DOUBLES(Floats.of("double"), Floats.of("double")),
    FLOAT_AND_DOUBLE(Floats.of("float"), Floats.of("double")),
    TEXT("IF(k = 0, '', concat(repeat('é', int(k % 12)), k))"),
    UUID("md5(string(k))"),
    BINARY("unhex(concat(repeat('00', int(k % 3)), hex(k div 3)))"),
    DATE_AND_TIMESTAMP("date_from_unix_date(int(k))", "CAST(date_from_unix_date(int(k)) AS TIMESTAMP_NTZ)"),
    TIMESTAMP("timestamp_micros(k * 999)"),
    STRUCT("named_struct('a', string(k), 'b', " + Floats.of("double") + ")"),
    ARRAY("array(" + Floats.of("double") + ", 1)");

    private final String left;
    private final String right;

    private static final class Floats {
        static String of(String type) {
            return type + "(CASE k WHEN 0 THEN IF(id % 2 = 0, '0.0', '-0.0') WHEN 1 THEN 'NaN' ELSE string(k / 4) END)";
        }
    }

    KeyType(String both) {
        this(both, both);
    }

    KeyType(String left, String right) {
        this.left = left;
        this.right = right;
    }

    String sql(Side side) {
        return side.of(left, right);
    }
}
