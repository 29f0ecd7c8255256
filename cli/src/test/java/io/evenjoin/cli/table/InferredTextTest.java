package io.evenjoin.cli.table;

import static io.evenjoin.core.error.ErrorCode.INCOMPARABLE_KEYS;
import static io.evenjoin.core.error.ErrorCode.UNREADABLE_COLUMN;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text that may be numbers or times is neither ordered nor converted until the user says what it is. */
class InferredTextTest extends InputFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "1/5/2027 9:05\n1/5/2027 10:15",
                "2027-01-05 9:05:00\n2027-01-05 10:15:00",
                "9:05\n10:15",
                "9:05 AM\npending",
                "2027-01-05 10:15:00\nNULL",
                "5 September 2027\nN/A",
                "1 234\n(12.50)",
                "9 kg\n10 kg\nunknown",
                "9kg\n10kg\nunknown\npending\nlost",
                "5-Jan\n10-Feb",
                "Jan-27\nFeb-27",
                "USD9.50\nUSD10.50",
                "unknown\npending\nlost\n9\n10",
                "unknown\n9\n10",
                "10\nunknown\npending",
                "Q4-2026\nQ1-2027",
                "Acme\n3M\n7-Eleven"
            })
    void isNotOrdered(String values) throws IOException {
        for (Path file :
                List.of(save("t.csv", "v\n" + values), save("t.json", values.replaceAll(".+", "{\"v\": \"$0\"}")))) {
            assertRefused(() -> rows(read(file).sort("v")), UNREADABLE_COLUMN, "'v' looks like numbers.*'schema=v ");
            assertThat(rows(read(file, "schema=v STRING").sort("v"))).isEqualTo(rows(read(file)));
        }
    }

    @Test
    void textWithoutADigitIsOrdered() throws IOException {
        assertThat(rows(read(save("t.csv", "v\nAcme\nZeta\n")).selectExpr("max(v)")))
                .isEqualTo("[Zeta]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027-01-05\n2027-01-10", "2027-01-05T09:05:00.000Z\n2027-01-05T10:15:00.500Z"})
    void isoTimesAreOrdered(String values) throws IOException {
        Path file = save("t.json", values.replaceAll(".+", "{\"v\": \"$0\", \"in\": [{\"v\": \"$0\", \"n\": \"9\"}]}"));
        String last = values.substring(values.lastIndexOf('\n') + 1);
        assertThat(rows(read(file).selectExpr("max(v)", "max(in[0].v)"))).isEqualTo("[" + last + "," + last + "]");
    }

    @Test
    void isoTimesAreComparedOnlyInOneSpelling() throws IOException {
        Dataset<Row> table = read(save("t.json", """
                {"day": "2027-01-05", "shown": "2027-01-05T09:05:00", "clicked": "2027-01-05T10:15:00", \
                 "paid": "2027-01-05 11:00:00"}"""));
        assertThat(rows(table.selectExpr(
                        "day BETWEEN '2027-01-05' AND '2027-02'",
                        "day = DATE '2027-01-05'",
                        "shown < clicked",
                        "shown >= '2027-01-05'",
                        "shown < TIMESTAMP '2027-01-05 10:00:00'")))
                .isEqualTo("[true,true,true,true,true]");
        for (String wrong : List.of(
                "shown < paid",
                "shown < concat(substr(shown, 1, 10), ' 12:00:00')",
                "shown < '2027-01-05 10:00:00'",
                "shown > DATE '2027-01-05'",
                "day > '2027-1-4'",
                "array_max(array(shown, paid))")) {
            assertRefused(() -> rows(table.selectExpr(wrong)), UNREADABLE_COLUMN, "looks like");
        }
        assertRefused(
                () -> rows(table.select("shown").union(table.select("paid")).sort("shown")),
                UNREADABLE_COLUMN,
                "'shown'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"09:05:00Z\n09:05:00.5Z", "09:05:00+01:00\n09:15:00+02:00"})
    void isoTimesInTwoSpellingsAreNotOrdered(String times) throws IOException {
        Path file = save("t.json", times.replaceAll(".+", "{\"v\": \"2027-01-05T$0\"}"));
        assertRefused(() -> rows(read(file).sort("v")), UNREADABLE_COLUMN, "'schema=v TIMESTAMP'");
    }

    @Test
    void aMidnightIsNotTakenForLaterThanItsDate() throws IOException {
        Dataset<Row> table =
                read(save("t.json", "{\"ts\": \"2027-01-05T00:00:00\", \"noon\": \"2027-01-05T12:00:00\"}"));
        for (String wrong : List.of("ts > '2027-01-05'", "'2027-01-05' >= ts", "ts BETWEEN '2027' AND '2027-01-05'")) {
            assertRefused(() -> rows(table.selectExpr(wrong)), UNREADABLE_COLUMN, "midnight.*schema=ts TIMESTAMP");
        }
        assertThat(rows(table.selectExpr(
                        "ts >= '2027-01-05' AND ts < '2027-01-06'",
                        "substr(ts, 1, 10) BETWEEN '2027-01-04' AND '2027-01-05'",
                        "left(ts, 10) <= '2027-01-05'",
                        "noon > '2027-01-05' AND year(noon) = 2027")))
                .isEqualTo("[true,true,true,true]");
    }

    @Test
    void aFunctionOfDaysTakesTheDayAsItIsWritten() throws IOException {
        Dataset<Row> table =
                read(save("t.json", "{\"z\": \"2027-01-05T09:05:00Z\", \"east\": \"2027-01-01T00:30:00+01:00\"}"));

        assertThat(rows(table.selectExpr("day(z)", "year(east)", "datediff(z, east)")))
                .isEqualTo("[5,2027,4]");
        assertRefused(() -> rows(table.where("z > DATE '2027-01-05'")), UNREADABLE_COLUMN, "'z' looks like");
    }

    @Test
    void itsBytesMayBeHashed() throws IOException {
        Dataset<Row> table = read(save("t.csv", "v\n007\n"));

        assertThat(rows(table.selectExpr(
                        "base64(v)", "md5(v) = md5('007')", "sha2(concat(v, '|'), 256) = sha2('007|', 256)")))
                .isEqualTo("[MDA3,true,true]");
    }

    @Test
    void theErrorShowsTheTypeOfIsoTimes() throws IOException {
        Path file = save("t.json", "{\"shown at\": \"2027-01-05T09:05:00Z\"}");
        String early = "`shown at` < '2027-01-05 10:00:00'";
        assertRefused(() -> rows(read(file).where(early)), UNREADABLE_COLUMN, "'schema=`shown at` TIMESTAMP'");
        assertThat(rows(read(file, "schema=`shown at` TIMESTAMP").where(early))).isEqualTo("[2027-01-05T09:05:00Z]");
    }

    @Test
    void aNestedStringNeedsACast() throws IOException {
        Dataset<Row> table = read(save("t.json", """
                {"item": {"name": "a", "price": "9.50", "sizes": [{"cm": "9"}]}}
                {"item": {"name": "b", "price": "10.50"}}"""));

        for (String value : List.of("item.price", "item.sizes[0].cm", "item.sizes.cm[0]", "item")) {
            assertRefused(() -> rows(table.selectExpr("max(" + value + ")")), UNREADABLE_COLUMN, "'item.*CAST");
        }
        assertThat(rows(table.selectExpr(
                        "max(item.name)", "max(CAST(item.price AS DOUBLE))", "max(CAST(item.price AS STRING))")))
                .isEqualTo("[b,10.5,9.50]");
    }

    @Test
    void foldersAreOrderedOnlyIfTheirDatesArePadded() throws IOException {
        save("month=2027-01/d=2027-1-9/t.csv", "k\n1\n");
        save("month=2027-01/d=2027-1-10/t.csv", "k\n2\n");
        Dataset<Row> table = read(folder);

        assertRefused(() -> rows(table.where("d > '2027-1-9'")), UNREADABLE_COLUMN, "'d' looks like.*CAST");
        assertThat(rows(table.where("month >= '2027-01' AND date(d) > '2027-1-9'")
                        .select("k")))
                .isEqualTo("[2]");
    }

    @Test
    void theFoldersThatPandasMakesForTimesAreComparedAsTimesOrNotAtAll() throws IOException {
        save("day=2027-01-05%2000%3A00%3A00.000000000/at=2027-01-05%2009%3A00%3A00.000000/t.csv", "k\n1\n");
        save("day=2027-01-06%2000%3A00%3A00.000000000/at=2027-01-06%2010%3A00%3A00.000000/t.csv", "k\n2\n");
        Dataset<Row> table = read(folder);

        for (String wrongAsText : List.of(
                "day = '2027-01-05'",
                "'2027-01-05' = day",
                "day IN ('2027-01-04', '2027-01-05')",
                "day <= '2027-01-05'",
                "at <= '2027-01-05 09:00:00'")) {
            assertRefused(() -> rows(table.where(wrongAsText)), UNREADABLE_COLUMN, "looks like.*CAST");
        }
        for (String right : List.of(
                "day = DATE '2027-01-05'",
                "day < '2027-01-06'",
                "day = '2027-01-05 00:00:00.000000000'",
                "at <= TIMESTAMP '2027-01-05 09:00:00'",
                "substr(day, 1, 10) = '2027-01-05'",
                "split(day, ' ')[0] = '2027-01-05'",
                "CAST(day AS DATE) = '2027-01-05'")) {
            assertThat(rows(table.where(right).select("k"))).as(right).isEqualTo("[1]");
        }
    }

    @Test
    void aMidnightIsRefusedEqualityWithItsDate() throws IOException {
        Dataset<Row> table = read(save("utc=2027-01-05%2000%3A00%3A00.000000000Z/t.json", """
                                {"k": 1, "e": {"day": "2027-01-05T00:00:00"}, "until": "2027-01-05T00:00:00"}
                                {"k": 2, "e": {"day": "2027-01-06T00:00:00"}, "until": "9999-12-31"}
                                """)
                .getParent()
                .getParent());
        Dataset<Row> derived = table.selectExpr("k", "e.day copy", "split(e.day, 'T')[0] computed");

        assertRefused(() -> rows(table.where("e.day = '2027-01-05'")), UNREADABLE_COLUMN, "midnight");
        assertRefused(() -> rows(derived.where("copy = '2027-01-05'")), UNREADABLE_COLUMN, "midnight");
        assertThat(rows(derived.where("computed = '2027-01-05'").select("k"))).isEqualTo("[1]");
        assertThat(rows(table.where("utc = DATE '2027-01-05'").select("k"))).isEqualTo("[1][2]");
    }

    @Test
    void aTimeIsTestedForEqualityOnlyInItsOwnForm() throws IOException {
        Path file = save("t.json", """
                {"at": "2027-01-05T09:00:00", "same": "2027-01-05T09:00:00", "blank": "2027-01-05 09:00:00", \
                 "midnight": "2027-01-05T00:00:00", "day": "2027-01-05", "us": "1/5/2027", "mixed": "2027-01-05", \
                 "typed": "2027-01-05 09:00:00", "none": null}
                {"mixed": "2027-01-05T00:00:00"}""");
        read(file, "schema=typed STRING").createOrReplaceTempView("t");

        for (String wrong : List.of(
                "at = '2027-01-05 09:00:00'",
                "trim(at) <> '2027-01-05 09:00:00'",
                "at IN ('2027-01-05T09:00:00', '2027-01-05 10:00:00')",
                "at <=> blank",
                "at = typed",
                "midnight = day",
                "us = '01/05/2027'",
                "mixed = '2027-01-05'",
                "nullif(at, blank) IS NULL",
                "array_contains(array(at), blank)",
                "at IN (SELECT blank FROM t)",
                "EXISTS (SELECT at FROM t EXCEPT SELECT blank FROM t)")) {
            assertRefused(() -> rows(spark.sql("SELECT 1 FROM t WHERE " + wrong)), UNREADABLE_COLUMN, "other spelling");
        }
        for (String right : List.of(
                "at = '2027-01-05T09:00:00'",
                "at = same",
                "at = TIMESTAMP '2027-01-05 09:00:00'",
                "at NOT IN ('', 'unknown') OR at = NULL OR at = none",
                "nullif(at, '') = same",
                "us = '1/5/2027'",
                "left(at, 10) = day",
                "timestamp(at) = timestamp(blank)",
                "at IN (SELECT same FROM t)")) {
            assertThat(rows(spark.sql("SELECT 1 FROM t WHERE " + right)))
                    .as(right)
                    .isEqualTo("[1]");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1 FROM texts JOIN numbers USING (id)",
                "SELECT 1 FROM texts t, numbers n WHERE t.id BETWEEN n.id AND n.id",
                "SELECT 1 FROM range(9) WHERE id IN (SELECT id FROM texts)",
                "SELECT id FROM texts UNION SELECT id FROM numbers",
                "SELECT sum(id) FROM texts",
                "SELECT max_by(1, id, 1) FROM texts"
            })
    void isNotConvertedUnasked(String query) throws IOException {
        makeTablesOfLongIds("");

        assertRefused(() -> rows(spark.sql(query)), UNREADABLE_COLUMN, "'id' looks like numbers.*schema=id");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "JOIN texts USING (id)",
                "JOIN (TABLE numbers UNION TABLE texts)",
                "JOIN (TABLE numbers EXCEPT TABLE texts)",
                "JOIN texts WHERE coalesce(numbers.id, texts.id) IS NOT NULL",
                "n JOIN texts t ON size(array_distinct(array(n.id, t.id))) = 1",
                "n JOIN texts t ON struct(n.id) IN (struct(t.id))",
                "n JOIN texts t ON map(1, n.id, 2, t.id)[1] > 0",
                "JOIN (SELECT array(id) FROM numbers UNION SELECT array(id) FROM texts)",
                "WHERE (id, 1) IN (SELECT id, 1 FROM texts)",
                "WHERE coalesce(id, '') IS NOT NULL",
                "WHERE if(id > 0, id, 'unknown') IS NOT NULL",
                "WHERE id IN ('0', 89014103211118510701)",
                "WHERE id = '89014103211118510701'",
                "WHERE id BETWEEN '89014103211118510701' AND '89014103211118510701'",
                "WHERE id IN ('89014103211118510701', '1')",
                "WHERE id IN (SELECT id FROM texts)"
            })
    void longNumbersAreNotRoundedToMeetAnyText(String clause) throws IOException {
        makeTablesOfLongIds("schema=id STRING");

        assertRefused(() -> rows(spark.sql("SELECT 1 FROM numbers " + clause)), INCOMPARABLE_KEYS, "as doubles");
    }

    @Test
    void isConvertedWhenAsked() throws IOException {
        makeTablesOfLongIds("");

        assertThat(rows(spark.sql(
                        "SELECT count(*) FROM texts t JOIN numbers n ON t.id::DECIMAL(20) = n.id AND n.id > '5'")))
                .isEqualTo("[2]");
        assertThat(rows(read(save("t.csv", "n,d,t\n007,2027-1-5,1/5/2027 9:05\n"))
                        .selectExpr(
                                "int(n)",
                                "try_cast(n AS INT)",
                                "to_number(n, '000')",
                                "to_date(d)",
                                "try_to_timestamp(d)",
                                "to_timestamp_ntz(t, 'M/d/yyyy H:mm')")))
                .isEqualTo("[7,7,7,2027-01-05,2027-01-05T00:00:00Z,2027-01-05T09:05]");
    }

    private void makeTablesOfLongIds(String optionOfTexts) throws IOException {
        String ids = "id\n89014103211118510701\n89014103211118510702\n";
        read(save("numbers.csv", ids)).createOrReplaceTempView("numbers");
        read(save("texts.csv", ids + "007\n"), optionOfTexts).createOrReplaceTempView("texts");
    }
}
