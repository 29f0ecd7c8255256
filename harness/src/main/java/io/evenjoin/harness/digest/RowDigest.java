package io.evenjoin.harness.digest;

import static java.util.stream.Collectors.joining;

import java.util.stream.Stream;

/**
 * DuckDB's SQL for a 64-bit hash of a row, made as {@code verify} makes it. DuckDB's own hash confuses similar texts as
 * often as once in 256, -0.0 with 0.0, and an empty list with null. So it gets only numbers, and the MD5 of all else.
 */
public final class RowDigest {
    private static final String OF_VALUE = """
            CASE WHEN regexp_full_match(typeof($value), \
            'BOOLEAN|U?(TINYINT|SMALLINT|INTEGER|BIGINT)|DECIMAL\\((\\d|1[0-8]),\\d+\\)|DATE|TIMESTAMP[A-Z_ ]*') THEN hash($value)
            WHEN typeof($value) IN ('FLOAT', 'DOUBLE')
            THEN hash($value, signbit(TRY_CAST($value AS DOUBLE)) AND NOT isnan(TRY_CAST($value AS DOUBLE)))
            ELSE (md5_number(CAST($value AS VARCHAR)) >> 64)::UBIGINT END""";

    private RowDigest() {}

    /** DuckDB combines columns with little more than XOR, so the whole is hashed once more. */
    public static String of(Stream<String> values) {
        return values.map(RowDigest::ofValue).collect(joining(", ", "hash(hash(", "))"));
    }

    private static String ofValue(String value) {
        return OF_VALUE.replace("$value", value);
    }
}
