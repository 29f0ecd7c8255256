package io.evenjoin.cli.table;

import static io.evenjoin.core.error.ErrorCode.BAD_OPTION;
import static io.evenjoin.core.error.ErrorCode.MALFORMED_INPUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The option {@code schema} and the patterns of times change no value. */
class DeclaredTypesTest extends InputFixture {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            9007199254740993            | DOUBLE        | ''
            16777217                    | FLOAT         | ''
            1e39                        | FLOAT         | ''
            1e-60                       | FLOAT         | ''
            2027-01-05 10:00:00.1234561 | TIMESTAMP     | timestampFormat=yyyy-MM-dd HH:mm:ss.SSSSSSS
            2027-01-05 10:00:00.1234561 | TIMESTAMP_NTZ | timestampNTZFormat=yyyy-MM-dd HH:mm:ss[.SSSSSSSSS]
            05.01.2027 09:05            | DATE          | dateFormat=dd.MM.yyyy HH:mm
            1/5/99                      | DATE          | dateFormat=M/d/yy
            2026-07-01 12:00 BST        | TIMESTAMP     | timestampFormat=yyyy-MM-dd HH:mm z
            2026-07-01 12:00 MST        | TIMESTAMP     | timestampFormat=yyyy-MM-dd HH:mm z
            """)
    void namesAValueThatItsTypeWouldChange(String value, String type, String option) throws IOException {
        String json = "{}\n{\"v\": " + (option.isEmpty() ? value : '"' + value + '"') + "}";
        for (Path file : new Path[] {save("t.csv", "v\n" + value), save("t.json", json)}) {
            assertRefused(
                    () -> read(file, "schema=v " + type, option),
                    MALFORMED_INPUT,
                    "Line 2 of .*" + Pattern.quote(value) + ".* column 'v'");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0.1                      | FLOAT         | ''                                              | 0.1
            0.100000000000           | FLOAT         | ''                                              | 0.1
            0.10000000000000001      | DOUBLE        | ''                                              | 0.1
            4.9E-324                 | DOUBLE        | ''                                              | 4.9E-324
            -0.0                     | DOUBLE        | ''                                              | -0.0
            5.684341886080802e-14    | DOUBLE        | ''                                              | 5.6843418860808015E-14
            ' 1.5'                   | DOUBLE        | ''                                              | 1.5
            2027-01-05 9:05          | TIMESTAMP_NTZ | ''                                              | 2027-01-05T09:05
            2027-01-05T09:05:00+0100 | TIMESTAMP     | ''                                              | 2027-01-05T08:05:00Z
            2027-01-05 09:05:00 UTC  | TIMESTAMP     | ''                                              | 2027-01-05T09:05:00Z
            5.7.2027 9:05 GMT        | TIMESTAMP     | timestampFormat=d.M.yyyy H:mm z                 | 2027-07-05T09:05:00Z
            5.1.2027 9:05 Asia/Tokyo | TIMESTAMP     | timestampFormat=d.M.yyyy H:mm VV                | 2027-01-05T00:05:00Z
            NaN                      | DOUBLE        | ''                                              | NaN
            1/5/2027 0:00            | DATE          | dateFormat=M/d/yyyy H:mm                        | 2027-01-05
            05-JAN-27                | DATE          | dateFormat=dd-MMM-yy                            | 2027-01-05
            2027-02                  | DATE          | dateFormat=yyyy-MM                              | 2027-02-01
            01/05/2027 9:05 pm       | TIMESTAMP_NTZ | timestampNTZFormat=M/d/yyyy h:mm a              | 2027-01-05T21:05
            5.1.2027 9:05:00.5+01:00 | TIMESTAMP     | timestampFormat=d.M.yyyy H:mm:ss.SSSSSSSXXX     | 2027-01-05T08:05:00.500Z
            """)
    void readsAValueThatItsTypeKeeps(String value, String type, String option, String expected) throws IOException {
        assertThat(rows(read(save("t.csv", "v\n" + value), "schema=v " + type, option)))
                .isEqualTo("[" + expected + "]");
    }

    @ParameterizedTest
    @CsvSource({
        "05.03.2027, dd.mm.yyyy, month as MM",
        "05.03.2027 12:30, dd.MM.yyyy hh:mm, hour as HH",
        "05.03.2027 12:30:45, dd.MM.yyyy HH:mm:SS, second as ss",
        "05.03.2027 12:03, dd.MM.yyyy HH:MM, minute as mm"
    })
    void refusesAPatternThatLacksAPart(String value, String pattern, String remedy) {
        assertRefused(
                () -> read(save("t.csv", "v\n" + value), "schema=v TIMESTAMP", "timestampFormat=" + pattern),
                BAD_OPTION,
                remedy);
    }

    @Test
    void aZonesNameMustBeThatOfTheSessionAtThatTime() throws IOException {
        Path file = save("t.csv", "v\n2026-01-05 09:00 EST\n2026-11-01 01:30 EDT\n2026-07-01 01:30 EST");
        spark.conf().set("spark.sql.session.timeZone", "America/New_York");
        try {
            assertRefused(
                    () -> read(file, "schema=v TIMESTAMP", "timestampFormat=yyyy-MM-dd HH:mm z"),
                    MALFORMED_INPUT,
                    "Line 4 ");
        } finally {
            spark.conf().set("spark.sql.session.timeZone", "UTC");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "Europe/London, 2026-07-01 12:00 BST, 2026-07-01T11:00:00Z",
        "Europe/London, 2026-10-25 01:30 GMT, 2026-10-25T01:30:00Z",
        "Europe/Lisbon, 2026-10-25 01:30 WET, 2026-10-25T01:30:00Z",
        "Asia/Kolkata, 2026-07-01 12:00 IST, 2026-07-01T06:30:00Z",
        "Asia/Shanghai, 2026-07-01 12:00 CST, 2026-07-01T04:00:00Z",
        "America/New_York, 2026-11-01 01:30 EDT, 2026-11-01T05:30:00Z",
        "America/New_York, 2026-11-01 01:30 EST, 2026-11-01T06:30:00Z"
    })
    void readsTheAbbreviationsOfTheSessionsZone(String zone, String value, String expected) throws IOException {
        spark.conf().set("spark.sql.session.timeZone", zone);
        try {
            for (Path file : new Path[] {
                save("t.csv", "k,v\n2,\n1," + value), save("t.json", "{\"k\": 2}\n{\"k\": 1, \"v\": \"" + value + "\"}")
            }) {
                assertThat(rows(read(file, "schema=v TIMESTAMP", "timestampFormat=yyyy-MM-dd HH:mm z")
                                .where("v = '" + expected + "' OR v IS NULL")))
                        .isEqualTo("[1," + expected + "][2,null]");
            }
        } finally {
            spark.conf().set("spark.sql.session.timeZone", "UTC");
        }
    }

    @Test
    void namesATimeThatTheClocksSkip() throws IOException {
        Path file = save("t.csv", "v\n2027-03-28T02:30:00Z\n2027-03-28 02:30:00");
        spark.conf().set("spark.sql.session.timeZone", "Europe/Berlin");
        try {
            assertRefused(() -> read(file, "schema=v TIMESTAMP"), MALFORMED_INPUT, "Line 3 .*in Europe/Berlin");
        } finally {
            spark.conf().set("spark.sql.session.timeZone", "UTC");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "DATE, dateFormat, 2027-01-05",
        "TIMESTAMP_NTZ, timestampNTZFormat, 2027-01-05T09:05:01",
        "TIMESTAMP, timestampFormat, 2027-01-05T09:05:01Z"
    })
    void aPatternLeavesInferredColumnsAlone(String type, String option, String inferred) throws IOException {
        Path file = save("t.csv", "booked,day\n2026-24-12," + inferred);

        assertThat(rows(read(file, "schema=booked " + type, option + "=yyyy-dd-MM")))
                .startsWith("[2026-12-24")
                .endsWith("," + inferred + "]");
    }

    @Test
    void theDefaultNamesKeepTheirPositions() throws IOException {
        assertThat(rows(read(save("t.csv", "007,1\n"), "header=false", "schema=_c1 DECIMAL(9,2), _c0 STRING")))
                .isEqualTo("[007,1.00]");
    }

    @Test
    void aColumnHasOneType() {
        assertRefused(() -> read(save("t.csv", "k\n1\n"), "schema=k STRING, k INT"), BAD_OPTION, "one type");
    }
}
