package io.evenjoin.spark.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InferredPartitionValueTest {
    @ParameterizedTest
    @CsvSource({
        "1, 01",
        "100, 1e2",
        "0.5, +.50",
        "0, -0.0",
        "12345678901234567890123, 012345678901234567890123",
        "2027-01-05, 2027-1-5",
        "2027-01-05, 2027-01-05 00:00:00",
        "2027-01-05 09:00:00.5, 2027-01-05T9:00:00.500000000",
        "2027-01-05 09:00:00, 2027-01-05 14:00:00+00",
        "true, True",
        "100, 0x64",
        "NULL, null",
        "NULL, __HIVE_DEFAULT_PARTITION__"
    })
    void textsOfOneValueAreEqual(String one, String other) {
        assertThat(value(one)).isEqualTo(value(other));
    }

    @ParameterizedTest
    @CsvSource({
        "1.5, 1.05",
        "1, 10",
        "1f, 1d",
        "1.2.30, 1.2.3",
        "1e99999999999, 1e99999999998",
        "9007199254740993, 9007199254740992",
        "2027, 2027-01-01",
        "2027-01, 2027-01-01",
        "2027-02-30, 2027-02-31",
        "2027-01-05, 2027-01-05 00:00:00.000001",
        "a, A"
    })
    void textsOfTwoValuesDiffer(String one, String other) {
        assertThat(value(one)).isNotEqualTo(value(other));
    }

    private static String value(String text) {
        return InferredPartitionValue.of(text, "America/New_York");
    }
}
