package io.evenjoin.cli.batch;

import static io.evenjoin.cli.batch.Night.all;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.core.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.lang3.Validate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A batch's statements read a path as {@code join} does. Spark reads a table that lists its columns. */
class StatementInputsTest {
    @TempDir
    private Path folder;

    @Test
    void aMalformedRecordFailsUnlessTheTableNamesAMode() throws Exception {
        Night night = Night.in(folder);
        Files.writeString(folder.resolve("value.csv"), "1,a\nx,b\n");
        Files.writeString(folder.resolve("ragged.csv"), "1,a\n2,Smith, Jo\n");
        Files.writeString(folder.resolve("cut.json"), "{\"k\": 1}\n{\"k\": 2");

        Run run = night.run("""
                CREATE TABLE a (k INT, v STRING) USING csv LOCATION 'DIR/value.csv';
                CREATE TEMPORARY VIEW b (k INT, v STRING) USING csv OPTIONS (path 'DIR/ragged.csv');
                CREATE TABLE c (k INT, v STRING) USING csv OPTIONS (mode 'PERMISSIVE') LOCATION 'DIR/value.csv';
                INSERT OVERWRITE DIRECTORY 'DIR/1' USING parquet SELECT * FROM a;
                INSERT OVERWRITE DIRECTORY 'DIR/2' USING parquet SELECT (SELECT min(v) FROM b) v;
                INSERT OVERWRITE DIRECTORY 'DIR/3' USING parquet SELECT k FROM json.`DIR/cut.json`;
                INSERT OVERWRITE DIRECTORY 'DIR/4' USING parquet SELECT count(k) n FROM c;
                """);

        assertThat(all(run, "error")).startsWith("CORRUPT_INPUT CORRUPT_INPUT MALFORMED_INPUT");
        assertThat(run.err()).contains("value.csv", "ragged.csv", "cut.json");
        assertThat(night.rows("FROM 'DIR/4/*.parquet'")).isEqualTo("1");
    }

    /** An emoji comes after this letter in UTF-8, and before it in UTF-16. */
    @Test
    void aFilterDoesNotTrustTheBoundsOfOrc() throws Exception {
        Night night = Night.in(folder);
        night.run("""
                CREATE TABLE o USING orc AS SELECT explode(array('a', '\uFF7E', '\uD83D\uDD25')) v;
                INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT count(*) n FROM o WHERE v = '\uFF7E';
                """).succeeded();

        assertThat(night.rows("FROM 'DIR/out/*.parquet'")).isEqualTo("1");
    }

    /** Version 0.3 recorded it, and its checkpoints and run ids must still match. */
    @Test
    void theUsersOwnSettingOfOrcIsRecorded() throws Exception {
        Night.in(folder)
                .run("DIR/left DIR/right --on k --out DIR/out", "--conf=spark.sql.orc.filterPushdown=false")
                .succeeded();

        assertThat(folder.resolve("out/_manifest.json")).content().contains("spark.sql.orc.filterPushdown=false");
    }

    @Test
    void whatJoinRefusesFailsOnlyItsOwnStatement() throws Exception {
        Night night = Night.in(folder);
        save("figures.csv", "9 kg\n10 kg\n");
        save("figures.json", "{\"v\": \"9\"}\n{\"v\": 10}\n");
        save("price.csv", "10.555\n");
        save("quotes.tsv", "1\t\"a\n2\tb\n3\tc\"\n");
        save("two.json", "{\"k\": 1} {\"k\": 2}\n");
        save("swapped/a.csv", "x,y\n1,2\n");
        save("swapped/b.csv", "y,x\n2,1\n");
        Files.createSymbolicLink(folder.resolve("left/more.parquet"), folder.resolve("gone"));
        Run run = night.run("""
                CREATE TEMPORARY VIEW figures AS SELECT * FROM csv.`DIR/figures.csv`;
                CREATE TEMPORARY VIEW price USING csv OPTIONS (path 'DIR/price.csv', schema 'p DECIMAL(9, 2)');
                CREATE TEMPORARY VIEW quotes USING csv OPTIONS (path 'DIR/quotes.tsv', sep '\\t');
                CREATE TEMPORARY VIEW mixed USING json OPTIONS (path 'DIR/figures.json');
                INSERT OVERWRITE DIRECTORY 'DIR/1' USING parquet SELECT max(_c0) v FROM csv.`DIR/figures.csv`;
                INSERT OVERWRITE DIRECTORY 'DIR/2' USING parquet SELECT (SELECT max(_c0) FROM figures) v;
                INSERT OVERWRITE DIRECTORY 'DIR/3' USING parquet SELECT max(v) v FROM mixed;
                INSERT OVERWRITE DIRECTORY 'DIR/4' USING parquet SELECT * FROM price;
                INSERT OVERWRITE DIRECTORY 'DIR/5' USING parquet SELECT * FROM quotes;
                INSERT OVERWRITE DIRECTORY 'DIR/6' USING parquet SELECT * FROM json.`DIR/two.json`;
                INSERT OVERWRITE DIRECTORY 'DIR/7' USING parquet SELECT * FROM csv.`DIR/swapped` WITH (header = true);
                INSERT OVERWRITE DIRECTORY 'DIR/8' USING parquet SELECT * FROM parquet.`DIR/left`;
                """);
        assertThat(all(run, "error"))
                .isEqualTo("UNREADABLE_COLUMN ".repeat(3) + "MALFORMED_INPUT ".repeat(4) + "MISSING_INPUT");
        assertThat(run.err()).contains("'10.555' in the column 'p'", "give the option quote=");
    }

    @Test
    void ordinaryTablesAreRead() throws Exception {
        Night night = Night.in(folder);
        save("t.csv", "k,price,name\n9,1.500,\"a \"\"b\"\", c\"\n10,2.250,\"\"\n");
        save("days/day=1/t.csv", "x,ragged\n");
        save("days/day=2/t.csv", "7\n");
        save("own.json", "{\"k\": 1, \"_corrupt_record\": \"kept\"}\n");
        save("bad.json", "{\"k\": 1}\nbad\n");
        night.run(Night.TABLES + """
                CREATE TEMPORARY VIEW t USING csv OPTIONS (path 'DIR/t.csv', header true);
                CREATE TEMPORARY VIEW codes (code STRING, p STRING, n STRING) USING csv
                  OPTIONS (path 'DIR/t.csv', header true, enforceSchema true, escape '"');
                CREATE TABLE days (v INT, day INT) USING csv PARTITIONED BY (day) LOCATION 'DIR/days';
                CREATE TABLE bad (k INT, _corrupt_record STRING) USING json LOCATION 'DIR/bad.json';
                INSERT OVERWRITE DIRECTORY 'DIR/1' USING parquet SELECT sum(price) p, count(name) n, max(int(k)) k FROM t WHERE k > 1;
                INSERT OVERWRITE DIRECTORY 'DIR/2' USING parquet SELECT name, w FROM t JOIN r ON t.k = r.k;
                INSERT OVERWRITE DIRECTORY 'DIR/3' USING parquet SELECT (SELECT max(code) FROM codes) c, v FROM days WHERE DAY = 2;
                INSERT OVERWRITE DIRECTORY 'DIR/4' USING parquet
                SELECT k, _corrupt_record FROM json.`DIR/own.json` UNION ALL SELECT 2, _corrupt_record FROM bad WHERE k IS NULL;
                """).succeeded();
        assertThat(night.rows("FROM 'DIR/1/*.parquet'")).isEqualTo("3.750 2 10");
        assertThat(night.rows("FROM 'DIR/2/*.parquet'")).isEqualTo("a \"b\", c 18");
        assertThat(night.rows("FROM 'DIR/3/*.parquet'")).isEqualTo("9 7");
        assertThat(night.rows("FROM 'DIR/4/*.parquet'")).isEqualTo("1 kept, 2 bad");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            TEMPORARY VIEW t USING csv OPTIONS (path 'DIR/t.csv', comment '%') | lists its columns is read by Spark
            TABLE t USING csv OPTIONS (inferSchema true) LOCATION 'DIR/t.csv'  | must list its columns""")
    void sparkGuessesNoTypesOfText(String declaration, String remedy) throws Exception {
        save("t.csv", "9\n10\n");

        Night.in(folder)
                .run("CREATE " + declaration + ";\nINSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT * FROM t;")
                .failed(2, "BAD_OPTION", remedy);
    }

    @Test
    void aTableThatListsItsColumnsMustMatchEachHeader() throws Exception {
        save("t/a.csv", "x,y\n1,2\n");
        save("t/b.csv", "y,x\n2,1\n");

        Run run = Night.in(folder).run("""
                CREATE TABLE t (x INT, y INT) USING csv OPTIONS (header true) LOCATION 'DIR/t';
                INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT x FROM t;
                """);

        assertThat(all(run, "error")).isEqualTo("CORRUPT_INPUT");
        assertThat(run.err()).contains("b.csv");
    }

    @Test
    void aPathMayBeAPatternOrComputed() throws Exception {
        Night night = Night.in(folder);
        save("t/day=1/code=007/a.csv", "1.1\n");
        save("t/day=2/code=7/b.csv", "1.10\n");
        save("other.json", "{\"v\": \"9\"}\n");

        night.run("""
                INSERT OVERWRITE DIRECTORY 'DIR/1' USING parquet SELECT * FROM csv.`DIR/t/day=*`;
                INSERT OVERWRITE DIRECTORY 'DIR/2' USING parquet SELECT * FROM IDENTIFIER('csv.' || '`DIR/t/*/*/*.csv`');
                INSERT OVERWRITE DIRECTORY 'DIR/3' USING parquet SELECT * FROM csv.`DIR/t/day=2` WITH (basePath = 'DIR/t');
                INSERT OVERWRITE DIRECTORY 'DIR/4' USING parquet SELECT * FROM json.`DIR/other.json`;
                """).succeeded();

        assertThat(night.rows("FROM 'DIR/1/*.parquet' ORDER BY 1")).isEqualTo("1.1 007, 1.10 7");
        assertThat(night.rows("SELECT count(DISTINCT _c0), typeof(min(_c0)) FROM 'DIR/2/*.parquet'"))
                .isEqualTo("2 VARCHAR");
        assertThat(night.rows("FROM 'DIR/3/*.parquet'")).isEqualTo("1.10 2 7");
        assertThat(
                        night.rows(
                                "SELECT count(*) FROM parquet_kv_metadata('DIR/4/*.parquet') WHERE decode(value) LIKE '%inferredText%'"))
                .isEqualTo("0");
    }

    @Test
    void aPathIsReadAgainOnceAnEarlierLineHasChangedIt() throws Exception {
        Night night = Night.in(folder);
        save("t/t.json", "{\"v\": 1}\n");

        night.run("""
                INSERT OVERWRITE DIRECTORY 'DIR/1' USING parquet SELECT * FROM json.`DIR/t`;
                INSERT OVERWRITE DIRECTORY 'DIR/t' USING json SELECT 2.5 v, 'a' w;
                INSERT OVERWRITE DIRECTORY 'DIR/2' USING parquet SELECT * FROM json.`DIR/t`;
                """).succeeded();

        assertThat(night.rows("FROM 'DIR/1/*.parquet'")).isEqualTo("1");
        assertThat(night.rows("FROM 'DIR/2/*.parquet'")).isEqualTo("2.5 a");
    }

    @Test
    void aNumberMayHaveAnExponent() throws Exception {
        save("t.csv", "1e+6\n2.5\n");

        assertThat(outcome("csv", "bigint(max(_c0))")).isEqualTo("committed 1000000");
    }

    @Test
    void isoDaysAreComparedWithAComputedConstant() throws Exception {
        save("t.json", "{\"_c0\": \"2027-01-04\"}\n{\"_c0\": \"2027-01-05\"}\n");
        String filter = "count_if(_c0 >= date_format(date_sub(DATE '2027-01-06', 1), '%s'))";

        assertThat(outcome("json", filter.formatted("yyyy-MM-dd"))).isEqualTo("committed 1");
        assertThat(outcome("json", filter.formatted("yyyy-M-d"))).isEqualTo("refused");
    }

    @Test
    void andWithOneThatOnlyTheOptimizerComputes() throws Exception {
        save("t.json", "{\"_c0\": \"2001-01-04\"}\n{\"_c0\": \"2001-01-05\"}\n");
        String counts = """
                concat(count_if(_c0 >= left('2001-01-05 03:00', 10)),
                  count_if(_c0 >= date_format(to_date('20010105', 'yyyyMMdd'), 'yyyy-MM-dd')),
                  count_if(_c0 < date_format(now() - INTERVAL 4 DAYS, 'yyyy-MM-dd')),
                  count_if(_c0 >= nullif(lpad('001-01-05', 10, '2'), '')),
                  count_if(_c0 >= (SELECT '2001-01-05')))""";

        assertThat(outcome("json", counts)).isEqualTo("committed 11211");
        assertThat(outcome("json", "count_if(_c0 >= left('2001-1-5 03:00', 8))"))
                .isEqualTo("refused");
        assertThat(outcome("json", "count_if(_c0 >= (SELECT '2001-1-5' FROM t LIMIT 1))"))
                .isEqualTo("refused");
    }

    @Test
    @KnownBug(value = "days-against-computed-constants", symptom = "refused")
    void aDayMayBeAddedToAnIsoTime() throws Exception {
        save("t.json", "{\"_c0\": \"2027-01-04T10:00:00\"}\n");
        Validate.validState(outcome("json", "day(add_months(_c0, 1))").equals("committed 4"));

        assertThat(outcome("json", "day(date_add(_c0, 1))")).isEqualTo("committed 5");
    }

    @Test
    void twoVersionsAreKeptApart() throws Exception {
        save("t.csv", "1.1\n1.10\n");

        assertThat(outcome("csv", "count(DISTINCT _c0)")).isEqualTo("committed 2");
    }

    @Test
    void codesAreKeptAsTheyAre() throws Exception {
        save("t.csv", "12E3,+4915112345\n");

        assertThat(outcome("csv", "concat_ws(' ', string(_c0), string(_c1))")).isEqualTo("committed 12E3 +4915112345");
    }

    @Test
    void digitsThatHaveLostTheirWidthAreNotOrderedAsText() throws Exception {
        save("t.csv", "09\n10\n");

        assertThat(outcome("csv", "max(trim(LEADING '0' FROM _c0))")).isEqualTo("refused");
    }

    @Test
    void aJoinThatEvenjoinWritesIsCheckedToo() throws Exception {
        Night night = Night.in(folder);
        save("swapped/day=1/t.csv", "k,x,y\n1,3,900\n");
        save("swapped/day=2/t.csv", "k,y,x\n2,800,4\n");
        save("price.json", "{\"k\": 1, \"p\": 0.004}\n");
        save("titles/day=1/t.csv", "1,\"27\"\" monitor\"\n");
        save("titles/day=2/t.csv", "x,ragged,row\n");

        Run run = night.run(Night.TABLES + """
                CREATE TEMPORARY VIEW a USING csv OPTIONS (path 'DIR/swapped', header true);
                CREATE TEMPORARY VIEW b USING json OPTIONS (path 'DIR/price.json', schema 'p DECIMAL(9, 2)');
                CREATE TEMPORARY VIEW c USING csv OPTIONS (path 'DIR/titles/day=1', schema 'k INT, title STRING');
                INSERT OVERWRITE DIRECTORY 'DIR/1' USING parquet SELECT /*+ EVENJOIN */ x, w FROM a JOIN r USING (k);
                INSERT OVERWRITE DIRECTORY 'DIR/2' USING parquet SELECT /*+ EVENJOIN */ p, w FROM b JOIN r USING (k);
                INSERT OVERWRITE DIRECTORY 'DIR/3' USING parquet SELECT /*+ EVENJOIN */ title FROM c JOIN r USING (k);
                """);

        assertThat(all(run, "error")).startsWith("MALFORMED_INPUT MALFORMED_INPUT");
        assertThat(night.rows("SELECT DISTINCT title FROM 'DIR/3/*.parquet'")).isEqualTo("27\" monitor");
    }

    @Test
    void onlyTheFilesThatAViewSelectsCount() throws Exception {
        Night night = Night.in(folder);
        save("t/d=1/a.csv", "1,-122.419416\n");
        save("t/d=1/b.csv", "1,20240101,old\n1,20240301,new\n");

        night.run("""
                CREATE TEMPORARY VIEW a (k INT, lon FLOAT) USING csv OPTIONS (path 'DIR/t', pathGlobFilter 'a*');
                CREATE TEMPORARY VIEW b USING csv OPTIONS (path 'DIR/t', pathGlobFilter 'b*');
                INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT _c2 FROM a JOIN b ON k = _c0 WHERE _c1 >= '20240201';
                """).succeeded();

        assertThat(night.rows("FROM 'DIR/out/*.parquet'")).isEqualTo("new");
    }

    @Test
    void whatAStatementHasWrittenIsReadBack() throws Exception {
        Night night = Night.in(folder);
        night.run("""
                CREATE TEMPORARY VIEW v AS SELECT s, 0.1f f, double('NaN') n, 1 / 3 d, 1.50 p, true b, DATE '2027-01-05' day,
                  TIMESTAMP '2027-01-05 09:05:00.5' t, TIMESTAMP_NTZ '2027-01-05 09:05:00' z
                FROM (SELECT explode(array('a', 'b"c', '"', 'C:\\\\', 'd,\\\\', 'e\\\\"f', 'g,\\\\\\\\h', NULL)) s);
                CREATE TABLE c USING csv OPTIONS (header true, compression 'snappy') AS SELECT * FROM v;
                CREATE TABLE j USING json AS SELECT * FROM v;
                INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet
                SELECT count(*) n FROM (SELECT * FROM v INTERSECT SELECT * FROM c INTERSECT SELECT * FROM j);
                """).succeeded();
        assertThat(night.rows("FROM 'DIR/out/*.parquet'")).isEqualTo("8");
    }

    @ParameterizedTest
    @KnownBug(value = "tables-that-spark-reads", symptom = "misread")
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            (v DECIMAL(9, 2)) USING csv                    | t/t.csv             | 10.555            | v = 10.555
            (v INT) USING json                             | t/t.json            | {"v": 1} {"v": 2} | v = 2
            (v INT, k STRING) USING csv PARTITIONED BY (k) | t/k=K%C3%B6ln/t.csv | 1                 | k = 'Köln'""")
    void aTableOfTheCatalogIsReadAsAPathIs(String table, String file, String content, String test) throws Exception {
        Night night = Night.in(folder);
        save(file, content + "\n");

        Run run = night.run("""
                CREATE TABLE t %s LOCATION 'DIR/t';
                INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT count_if(%s) n FROM t;
                """.formatted(table, test));

        assertThat(run.exitCode() == 0 ? night.rows("FROM 'DIR/out/*.parquet'") : "refused")
                .as("misread")
                .isIn("1", "refused");
    }

    @Test
    @KnownBug("sql-partition-of-other-types")
    void aPartitionThatIsWrittenByItsPathHasTheTypesOfItsTable() throws Exception {
        Night night = Night.in(folder);
        night.work().write("t/day=1/1.parquet", "SELECT 1::BIGINT v");

        Run run = night.run("INSERT OVERWRITE DIRECTORY 'DIR/t/day=2' USING parquet SELECT 10.55 v;");

        assertThat(run.exitCode()).isNotZero();
    }

    @Test
    void aFolderIsRefusedIfOnlyALogKnowsItsFiles() throws Exception {
        Night night = Night.in(folder);
        night.work().write("delta/day=1/1.parquet", "SELECT 1 k").write("iceberg/data/1.parquet", "SELECT 1 k");
        save("delta/_delta_log/0.json", "{}");
        save("iceberg/metadata/v1.metadata.json", "{}");

        Run run = night.run(Night.TABLES + """
                CREATE TABLE t USING parquet LOCATION 'DIR/delta';
                INSERT OVERWRITE DIRECTORY 'DIR/1' USING parquet SELECT * FROM t JOIN r USING (k) WHERE day = 1;
                INSERT OVERWRITE DIRECTORY 'DIR/2' USING parquet SELECT * FROM parquet.`DIR/iceberg/data`;
                INSERT OVERWRITE DIRECTORY 'DIR/3' USING parquet SELECT * FROM r;
                """);

        assertThat(all(run, "error")).isEqualTo("MISSING_INPUT MISSING_INPUT");
        assertThat(run.out()).contains("_delta_log", "iceberg/metadata");
        assertThat(night.rows("SELECT count(*) FROM 'DIR/3/*.parquet'")).isEqualTo("10");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            k=Rome/1 | 1         | k=K%C3%B6ln/1 | 2                    | count_if(k = 'Köln')
            k=1234/1 | 1         | k=01234/1     | 2                    | count(DISTINCT k) - 1
            1        | 5::BIGINT | 2             | 10.55::DECIMAL(18,2) | count_if(v = 10.55)""")
    void aStatementReadsParquetAsAJoinDoes(String file, String value, String otherFile, String otherValue, String one)
            throws Exception {
        Night night = Night.in(folder);
        night.work().write("t/" + file + ".parquet", "SELECT %s v".formatted(value));
        night.work().write("t/" + otherFile + ".parquet", "SELECT %s v".formatted(otherValue));

        Run run = night.run(
                "INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT %s n FROM parquet.`DIR/t`;".formatted(one));

        run.succeeded();
        assertThat(night.rows("FROM 'DIR/out/*.parquet'")).isEqualTo("1");
    }

    private String outcome(String format, String value) throws Exception {
        Night night = Night.in(folder);
        Run run = night.runWithoutCheckpoint("""
                CREATE TEMPORARY VIEW t USING %s OPTIONS (path 'DIR/t.%<s');
                INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT %s v FROM t;
                """.formatted(format, value));
        return run.exitCode() == 0 ? "committed " + night.rows("FROM 'DIR/out/*.parquet'") : "refused";
    }

    private void save(String name, String text) throws IOException {
        Files.createDirectories(folder.resolve(name).getParent());
        Files.writeString(folder.resolve(name), text);
    }
}
