package io.evenjoin.cli.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.evenjoin.cli.schema.UnreadableColumns;
import io.evenjoin.cli.table.InputTable;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.definition.ReadOptions;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** CSV and JSON as people save them give exactly their values, or an error that names the cause. */
class TextTablesTest {
    private static SparkSession spark;

    @TempDir
    private Path folder;

    @BeforeAll
    static void startSpark() {
        spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", false)
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.sql.files.maxPartitionBytes", 4096)
                .config("spark.sql.datetime.java8API.enabled", true)
                .getOrCreate();
    }

    @AfterAll
    static void stopSpark() {
        spark.stop();
    }

    static Stream<Arguments> tables() {
        String usual = "k:bigint,v:string";
        return Stream.of(
                arguments("csv", "\uFEFF\"k\",v\r\n1,a\r\n\r\n2,\n3,c\r", "", usual, "[1,a][2,null][3,c]"),
                arguments("csv", "k\n9\n10.50\n", "", "k:decimal(18,2)", "[9.00][10.50]"),
                arguments("csv", "k,v\r1,a\0\r", "", usual, "[1,a\0]"),
                arguments("csv", "k;v\n1;1,5\n", "", usual, "[1,1,5]"),
                arguments("csv", "sep=;\r\nk;v\r\n1;a\r\n", "", usual, "[1,a]"),
                arguments("tsv", "k\tv\n\t\n1\ta\n", "", usual, "[null,null][1,a]"),
                arguments("csv", "k,v\r\n1,\"a\r\nb\nc\"\r\n\"\",\"\"\r\n", "", usual, "[1,a\r\nb\nc][null,]"),
                arguments(
                        "csv",
                        "k,v\n1,\"a \"\"b\"\", c\\\"\n2,5\" disk\n3,\"a\" \n",
                        "",
                        usual,
                        "[1,a \"b\", c\\][2,5\" disk][3,a]"),
                arguments("csv", "k,v\n1,\"a \\\"b\\\\\"\n2,C:\\new\n", "escape=\\", usual, "[1,a \"b\\][2,C:\\new]"),
                arguments("csv", "Report\n\nk;v\n1;a\n", "skipRows=2", usual, "[1,a]"),
                arguments("csv", "k, v\n1, \"a, b\"\n", "trim=true", usual, "[1,a, b]"),
                arguments("csv", "k,v\nNA,NA\n1,\n", "nullValue=NA", usual, "[null,null][1,null]"),
                arguments("csv", "1,a\n", "header=false", "_c0:bigint,_c1:string", "[1,a]"),
                arguments(
                        "csv",
                        "k,_corrupt_record\n1,a\n",
                        "schema=K STRING",
                        "k:string,_corrupt_record:string",
                        "[1,a]"),
                arguments(
                        "csv",
                        "a,b,c,d,e\n007,1.1,12E3,+49,2027-02-30\n7,1.10,1,1,2027-02-01\n",
                        "",
                        "a:string,b:string,c:string,d:string,e:string",
                        "[007,1.1,12E3,+49,2027-02-30][7,1.10,1,1,2027-02-01]"),
                arguments(
                        "csv",
                        "a,b,c\n12345678901234567891,1.5,1e-05\n1,2.25,0.30000000000000004\n",
                        "",
                        "a:decimal(20,0),b:decimal(18,2),c:double",
                        "[12345678901234567891,1.50,1.0E-5][1,2.25,0.30000000000000004]"),
                arguments(
                        "csv",
                        "a,b,c\n2027-01-04,2027-01-04 01:02:03.123456,2027-01-04T01:02:03+01:00\n",
                        "",
                        "a:date,b:timestamp_ntz,c:timestamp",
                        "[2027-01-04,2027-01-04T01:02:03.123456,2027-01-04T00:02:03Z]"),
                arguments(
                        "json",
                        "\uFEFF{\"k\": 1}\r\n\r\n{\"v\": \"007\", \"k\": 2}",
                        "multiLine=true",
                        usual,
                        "[1,null][2,007]"),
                arguments("json", "\uFEFF[\n{\"k\": 1,\n\"v\": \"\"},\n{\"k\": 2}]", "", usual, "[1,][2,null]"),
                arguments(
                        "json",
                        "{\"k\": 9007199254740993}\n{\"k\": 0.5}",
                        "",
                        "k:decimal(18,1)",
                        "[9007199254740993.0][0.5]"),
                arguments("json", "{\"k\": 1}\n{\"k\": \"a\"}", "schema=k STRING", "k:string", "[1][a]"));
    }

    @ParameterizedTest
    @MethodSource("tables")
    void readsEachValueAsItIsWritten(String extension, String text, String option, String columns, String rows)
            throws IOException {
        Dataset<Row> table = read(Files.writeString(folder.resolve("t." + extension), text), option);

        assertThat(table.schema().catalogString()).isEqualTo("struct<" + columns + ">");
        assertThat(table.collectAsList().stream().map(Row::toString).collect(Collectors.joining()))
                .isEqualTo(rows);
    }

    static Stream<Arguments> mistakes() {
        return Stream.of(
                arguments("csv", "k,v\n1,\"a\nb\"\n\n2\n", "", "Line 5 of .* has 1 fields, but line 1 has 2"),
                arguments("csv", "k,v\n1,a,b\n", "", "Line 2 of .* has 3 fields"),
                arguments("csv", "Report\n\nk,v\n1,a\n", "", "Line 3 .*skipRows"),
                arguments("csv", "Report\n\nk;v\n1;a\n", "", "skipRows"),
                arguments("csv", "Report,\nk,v\n1,a\n", "", "Line 1 .*skipRows"),
                arguments("csv", "k,v\n1,\"a\n2,b\n", "", "quote that is not closed.*line 2"),
                arguments("csv", "k,v\n1,\"a \\\"b\\\"\"\n", "", "escape="),
                arguments("csv", "k,v\n1,a\nk,v\n", "", "Line 3 .* repeats the header"),
                arguments("json", "{\"k\": \"\\ud83d\"}", "", "Line 1 .*half of a surrogate pair"),
                arguments("csv", "k,K\n", "", "names two columns 'K'"),
                arguments("csv", "k;net, in euros\n", "", "either may be the separator"),
                arguments("csv", "k, v\n1, a\n", "", "trim=true"),
                arguments("csv", "k;v\n1;1,5\n", "schema=v DECIMAL(9, 2)", "Line 2 .* has '1,5' in the column 'v'"),
                arguments("csv", "k\n1.234\n", "schema=k DECIMAL(9, 2)", "'1.234'"),
                arguments("csv", "k\n2027-01-04 01:02:03\n", "schema=k DATE", "not exactly a DATE"),
                arguments("csv", "k\n1\n", "mode=DROPMALFORMED", "does not take the option 'mode'"),
                arguments("json", "{\"k\": 1} {\"k\": 2}", "", "several JSON values"),
                arguments("json", "{\"k\": 1}\n{\"k\": 1, \"k\": 2}", "", "Line 2 .*Duplicate field 'k'"),
                arguments("json", "{\"k\": 1}\n{\"K\": 2}", "", "'K' in two spellings"),
                arguments(
                        "json", "{\"k\": 1}\n{\"k\": \"a\"}", "", "'k' has a JSON text on line 2 .* number on line 1"));
    }

    @ParameterizedTest
    @MethodSource("mistakes")
    void namesTheCause(String extension, String text, String option, String message) throws IOException {
        assertRefused(Files.writeString(folder.resolve("t." + extension), text), option, message);
    }

    @ParameterizedTest
    @ValueSource(strings = {"9.5\n10.50", "NA\n9\n10", "9.5\ninf", "\"9,5\"", "01/02/2027"})
    void numbersThatAreTextAreNotOrderedUnlessTheSchemaSaysSo(String values) throws IOException {
        Path file = Files.writeString(folder.resolve("t.csv"), "v\n" + values);
        Dataset<Row> table = read(file, "");
        table.createOrReplaceTempView("figures");

        for (Dataset<Row> query : List.of(
                table.where("v > '9'"),
                table.where("v BETWEEN '1' AND '9'"),
                table.selectExpr("max(v)"),
                table.selectExpr("max_by(1, v)"),
                table.selectExpr("min_by(1, v)"),
                table.where("trim(coalesce(v, '0')) > '9'"),
                table.selectExpr("trim(v) AS w").selectExpr("w AS x").where("x > '9'"),
                table.selectExpr("explode(array(v)) AS w").sort("w"),
                table.selectExpr("'1' AS w").union(table).sort("w"),
                table.sparkSession().sql("WITH c AS (SELECT trim(v) w FROM figures) SELECT max(b.w) FROM c a, c b"),
                table.sparkSession().sql("SELECT (SELECT first(v) FROM figures) > '9'"),
                table.sparkSession()
                        .sql("SELECT 1 FROM figures WHERE EXISTS (SELECT 1 FROM range(9) WHERE string(id) < v)"),
                table.sparkSession().sql("SELECT trim(v) w FROM figures GROUP BY ROLLUP (trim(v)) ORDER BY w"),
                table.sparkSession().sql("SELECT max(w) FROM figures UNPIVOT (w FOR name IN (v))"),
                table.selectExpr("'9' AS w").intersect(table).sort("w"),
                table.selectExpr("array_max(collect_list(v))"),
                table.selectExpr("array_min(collect_list(v))"),
                table.selectExpr("sort_array(collect_list(v))"),
                table.selectExpr("array_sort(collect_list(v))"),
                table.selectExpr("filter(collect_list(v), w -> w > '9')"),
                table.sort("v"))) {
            assertThatThrownBy(() -> UnreadableColumns.checked(query)).hasMessageContaining("'v' looks like numbers");
        }
        assertThat(UnreadableColumns.checked(table.selectExpr("length(v) AS n").sort("n"))
                        .count())
                .isPositive();
        assertThat(UnreadableColumns.checked(table.where("v <> '9'")).count()).isPositive();
        assertThat(UnreadableColumns.checked(table.selectExpr("max_by(v, length(v))"))
                        .count())
                .isOne();
        assertThat(UnreadableColumns.checked(read(file, "schema=v STRING").sort("v"))
                        .count())
                .isPositive();
    }

    /** Such a file is surveyed in several ranges. */
    @Test
    void everyLineOfALargeFileCounts() throws IOException {
        Path file = folder.resolve("t.csv");
        String rows = ("1," + "x".repeat(1000) + "\r\n").repeat(9000);

        Files.writeString(file, "\uFEFFv,w\r\n" + rows + "1.5,\"\"\r\n");
        assertThat(read(file, "").where("v = 1.5 AND w = ''").count()).isOne();

        Files.writeString(file, "v,w\n" + rows + "1,2,3\n");
        assertThatThrownBy(() -> read(file, "")).hasMessageContaining("Line 9002");

        Files.writeString(file, "v,w\n" + rows + "v,w\n");
        assertThatThrownBy(() -> read(file, "")).hasMessageContaining("repeats the header");

        Files.writeString(file, "v,w\n1,\"" + rows.replace("1,", "a,") + "\"\n");
        assertThat(read(file, "").select("v").collectAsList())
                .extracting(row -> row.get(0))
                .containsExactly(1L);
    }

    @Test
    void needsTheEncodingUnlessItIsUtf8() throws IOException {
        Path file = folder.resolve("t.csv");
        for (Charset charset : List.of(ISO_8859_1, UTF_16)) {
            assertRefused(Files.writeString(file, "city\nZürich\n", charset), "", "is not text in UTF-8");
            assertThat(read(file, "encoding=" + charset).head().getString(0)).isEqualTo("Zürich");
        }
        assertRefused(Files.writeString(file, "k,v\n1,a\n", UTF_16LE), "", "is not text in UTF-8");
    }

    @Test
    void aQuoteInAColumnThatIsNotReadMovesNoField() throws IOException {
        Path file = Files.writeString(folder.resolve("t.csv"), "a,b,c\n\"\"\"\",kept,\",other\"\n");

        assertThat(read(file, "").select("b").head().getString(0)).isEqualTo("kept");
    }

    /** Without quotes and line ends in its fields, Spark splits the file and parses it itself. */
    @ParameterizedTest
    @ValueSource(strings = {"a,\\ #;\tü\0", "a,\"\\ #';\tü\0", "a,\"\\ #\r\n"})
    void readsRandomFieldsExactly(String alphabet) throws IOException {
        Random random = new Random(46);
        List<String> values = new ArrayList<>();
        StringBuilder text = new StringBuilder("a,b,c\n");
        for (int i = 1; i <= 9000; i++) {
            String value = random.ints(1L + random.nextInt(5), 0, alphabet.length())
                    .mapToObj(at -> alphabet.substring(at, at + 1))
                    .collect(Collectors.joining());
            boolean isQuoted = value.matches("(?s)\".*|.*[,\r\n].*") || random.nextBoolean();
            text.append(isQuoted ? '"' + value.replace("\"", "\"\"") + '"' : value)
                    .append(i % 3 == 0 ? "\r\n" : ",");
            values.add(value);
        }

        List<Row> rows =
                read(Files.writeString(folder.resolve("t.csv"), text), "").collectAsList();

        for (int i = 0; i < values.size(); i++) {
            assertThat(rows.get(i / 3).getString(i % 3))
                    .as("row %s", values.subList(i - i % 3, i - i % 3 + 3))
                    .isEqualTo(values.get(i));
        }
        assertThat(rows).hasSize(values.size() / 3);
    }

    private static void assertRefused(Path file, String option, String message) {
        assertThatThrownBy(() -> read(file, option)).isInstanceOfSatisfying(EvenJoinException.class, error -> {
            assertThat(error.problem() + " " + error.remedy())
                    .contains(file.toString())
                    .containsPattern(message);
            assertThat(error.code()).isIn(ErrorCode.MALFORMED_INPUT, ErrorCode.BAD_OPTION, ErrorCode.UNREADABLE_COLUMN);
        });
    }

    private static Dataset<Row> read(Path file, String option) throws IOException {
        String[] parts = option.split("=", 2);
        ReadOptions options = option.isEmpty() ? ReadOptions.NONE : new ReadOptions(Map.of(parts[0], parts[1]));
        InputTable table = InputTable.open(
                spark.sparkContext().hadoopConfiguration(), new InputTable.Source(file.toString(), options));
        return UnreadableColumns.checked(table.read(spark));
    }
}
