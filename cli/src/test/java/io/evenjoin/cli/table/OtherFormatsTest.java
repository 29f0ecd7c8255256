package io.evenjoin.cli.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TimeZone;
import java.util.zip.GZIPOutputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.Text;
import org.apache.orc.OrcFile;
import org.apache.orc.TypeDescription;
import org.apache.orc.mapred.OrcMapredRecordWriter;
import org.apache.orc.mapred.OrcStruct;
import org.apache.orc.mapred.OrcTimestamp;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** CSV, JSON and ORC through each command. */
class OtherFormatsTest {
    private Workspace work;

    @BeforeEach
    void makeFolders(@TempDir Path folder) throws IOException {
        work = new Workspace(folder);
        Files.createDirectories(work.path("left/day=1"));
        Files.createDirectories(work.path("right"));
    }

    @Test
    void joinsACsvWithJson() throws Exception {
        try (OutputStream file = new GZIPOutputStream(Files.newOutputStream(work.path("left/day=1/1.csv.gz")))) {
            file.write(
                    "\uFEFFOrders\r\n\r\nk;id;note;due\r\n007;12345678901234567891;\"a\r\n\"\"b\"\"\";04.01.2027\r\n7;1;\"\";\r\n"
                            .getBytes(UTF_8));
        }
        Files.writeString(
                work.path("right/1.json"), "[\n{\"k\": \"007\", \"n\": {\"fees\": [0.1, 2]}},\n{\"k\": \"8\"}]");
        String[] options = {
            "--on=k",
            "--how=left",
            "--left-option=skipRows=1",
            "--left-option=schema=due DATE",
            "--left-option=dateFormat=dd.MM.yyyy"
        };

        work.join(options).succeeded();

        assertThat(work.rows())
                .containsExactlyInAnyOrder(
                        "007 12345678901234567891 a\r\n\"b\" 2027-01-04 1 007 {'fees': [0.1, 2.0]}",
                        "7 1  null 1 null null");
        work.verify().succeeded();
        Run.of("explain", work.path("left"), work.path("right"), "--master=local[2]", List.of(options))
                .succeeded();
        Files.writeString(work.path("right/2.json"), "{\"k\": \"7\"}");
        assertThat(work.verify().exitCode()).isEqualTo(1);
    }

    @Test
    void verifiesWhatDuckDbAloneWouldMisread() throws Exception {
        Files.writeString(work.path("left/day=1/1.csv"), "\nk,v\r\n1, \"a\"\n  \r\n2,\"b\r\n\"\r3,5\" disk");
        Files.writeString(
                work.path("right/1.json"),
                "[{\"k\": 1, \"n\": 1234567890123456789.123}]\n[{\"k\": 2, \"due\": \"04.01.2027\"}]");

        work.join(
                        "--on=k",
                        "--how=left",
                        "--select=v, n, due",
                        "--right-option=schema=due DATE",
                        "--right-option=dateFormat=dd.MM.yyyy")
                .succeeded();

        assertThat(work.rows())
                .containsExactlyInAnyOrder(
                        " \"a\" 1234567890123456789.123 null", "b\r\n null 2027-01-04", "5\" disk null null");
        work.verify().succeeded();
    }

    @Test
    void verifiesUnquotedAndTrimmedFilesWithTwoKindsOfDate() throws Exception {
        Files.writeString(
                work.path("left/day=1/1.tsv"), "k\tv\tdue_on\tdue\n1\t\"a\t2026-24-12\t2027-01-05\n2\t b\"\t\t\n");
        Files.writeString(work.path("right/1.csv"), "k, w\n1, \"\"\n2, \n");

        work.join(
                        "--on=k",
                        "--select=v, due_on, due, w",
                        "--left-option=quote=",
                        "--left-option=schema=due_on DATE",
                        "--left-option=dateFormat=yyyy-dd-MM",
                        "--right-option=trim=true")
                .succeeded();

        assertThat(work.rows()).containsExactlyInAnyOrder("\"a 2026-12-24 2027-01-05 ", " b\" null null null");
        work.verify().succeeded();
    }

    @Test
    void aRepeatedOptionIsCombinedOrRefused() throws Exception {
        Files.writeString(work.path("left/day=1/1.csv"), "k,a,b\n17,1,1\n17.0,2,2\n");
        Files.writeString(work.path("right/1.csv"), "k,a\n17,1\n");

        work.join("--on=k", "--option=nullValue=NA", "--option=nullvalue=-").failed(2, "BAD_OPTION", "'NA'", "'-'");
        work.join("--on=k", "--partition=p=1", "--partition=p=2").failed(2, "BAD_OPTION", "'p' twice");
        Run.of(
                        "sql",
                        "--master=local[1]",
                        "--table=t=" + work.path("left"),
                        "--table=t=" + work.path("right"),
                        "FROM t")
                .failed(2, "BAD_OPTION", "'t' twice");
        work.join(
                        "--on=k",
                        "--select=left.k, left.a, b",
                        "--option=schema=k STRING",
                        "--option=schema=a INT",
                        "--left-option=schema=k STRING, b DOUBLE")
                .succeeded();

        assertThat(work.columns()).containsExactly("k VARCHAR", "a INTEGER", "b DOUBLE");
        assertThat(work.rows()).containsExactly("17 1 1.0");
    }

    @Test
    void joinsACsvThatHasOnlyItsHeader() throws Exception {
        work.write("left/day=1/1.parquet", "SELECT 1 k, 2 cap");
        Files.writeString(work.path("right/1.csv"), "k,cost\n");

        work.join("--on=k", "--how=left", "--where=cost < cap").succeeded();
        assertThat(work.rows()).containsExactly("1 2 1 null null");

        work.join("--on=k", "--how=full", "--overwrite").succeeded();
        work.verify().succeeded();
    }

    @Test
    void aJoinMayConvertTextItself() throws Exception {
        Files.writeString(work.path("left/day=1/1.csv"), "k,t,due\n1,5,2027-1-5\n");
        work.write("right/1.parquet", "SELECT 1 k, 4 t");

        work.join("--on=k", "--asof=right.t <= left.due").failed(2, "BAD_CONDITION", "not times or numbers");
        work.join("--on=k", "--asof=right.t <= left.t", "--select=to_date(due) AS a, date(due) AS b")
                .succeeded();

        assertThat(work.rows()).containsExactly("2027-01-05 2027-01-05");
    }

    @Test
    void aResultsTextMayBeOrdered() throws Exception {
        Files.writeString(work.path("left/day=1/1.csv"), "k,zip\n1,007\n");
        work.write("right/1.parquet", "SELECT 1 k");

        work.join("--on=k", "--select=zip, zip AS renamed, struct(zip) AS s").succeeded();

        Run.of(
                        "sql",
                        "--master=local[1]",
                        "--table=t=" + work.out(),
                        "SELECT zip, renamed, s.zip z FROM t ORDER BY ALL")
                .succeeded();
    }

    @Test
    void doesNotCutTheNanosecondsOfOrc() throws Exception {
        TypeDescription schema = TypeDescription.fromString(
                "struct<k:int,s:array<string>,t:string,d:decimal(5,2),fine:timestamp,coarse:timestamp>");
        OrcStruct row = new OrcStruct(schema);
        row.setAllFields(
                new IntWritable(1),
                null,
                new Text("a"),
                null,
                new OrcTimestamp("2027-01-04 01:02:03.123456789"),
                new OrcTimestamp("2027-01-04 01:02:03.123456"));
        OrcMapredRecordWriter<OrcStruct> writer = new OrcMapredRecordWriter<>(OrcFile.createWriter(
                new org.apache.hadoop.fs.Path(work.path("right/1.orc").toUri()),
                OrcFile.writerOptions(new Configuration()).setSchema(schema)));
        writer.write(null, row);
        writer.close(null);
        work.write("left/day=1/1.parquet", "SELECT 1 k");

        work.join("--on=k").failed(2, "UNREADABLE_COLUMN", "'fine'", "has nanoseconds");
        work.join("--on=k", "--select=coarse").succeeded();
        assertThat(work.rows()).singleElement().asString().contains(":03.123456");
    }

    @Test
    void theOptionsArePartOfTheJob() throws Exception {
        Files.writeString(work.path("left/day=1/1.txt"), "k,v\n1,NA\n");
        work.write("right/1.parquet", "SELECT 1 k");
        String job = "DIR/left DIR/right --on k --select v --left-option format=csv ";
        Path batch = Files.writeString(
                work.path("jobs"),
                (job + "--out DIR/other\n" + job + "--out DIR/out --left-option nullValue=NA")
                        .replace("DIR", work.folder().toString()));

        Run.of("batch", batch, "--master=local[2]").succeeded();

        assertThat(work.rows()).containsExactly("null");
        Run.of("verify", work.out(), work.path("other")).succeeded();
        assertThat(work.join("--on=k", "--select=v", "--left-option=nullvalue=NA", "--left-option=format=CSV")
                        .succeeded()
                        .get("already_committed")
                        .asBoolean())
                .isTrue();
        work.join("--on=k", "--select=v", "--left-option=format=csv")
                .failed(2, "OUTPUT_EXISTS", work.out().toString());
        assertThat(Run.of(
                                "sql",
                                "--table=a=" + work.path("left"),
                                "--table=b=" + work.path("left"),
                                "--option=format=csv",
                                "--option=b.nullValue=NA",
                                "--master=local[2]",
                                "SELECT (SELECT max(v) FROM a) a, (SELECT max(v) FROM b) b")
                        .out())
                .startsWith("a,b\nNA,\n");
    }

    /** pyarrow 27 wrote the file, whose column fine has a nanosecond. */
    @Test
    void keepsTheTimesOfArrowsOrcInAnyZone() throws Exception {
        Files.copy(
                Path.of(OtherFormatsTest.class
                        .getResource("times-of-pyarrow.orc")
                        .toURI()),
                work.path("left/day=1/1.orc"));
        work.write("right/1.parquet", "SELECT unnest([1, 2]) k");
        TimeZone usual = TimeZone.getDefault();
        TimeZone.setDefault(TimeZone.getTimeZone("Europe/Berlin"));
        try {
            work.join("--on=k", "--select=fine").failed(2, "UNREADABLE_COLUMN", "'fine'");
            work.join("--on=k", "--select=d, CAST(t AS STRING) AS t, m, day").succeeded();

            assertThat(work.rows())
                    .containsExactlyInAnyOrder(
                            "1000-01-01 2027-03-28 02:30:00 {a=[{'p': 1.50}]} 1", "null 0001-01-01 00:00:00 null 1");
            work.verify().succeeded();
        } finally {
            TimeZone.setDefault(usual);
        }
    }

    @Test
    void joinsOrcFilesWhoseTypesDiffer() throws Exception {
        try (SparkSession spark = SparkSession.builder()
                .master("local[1]")
                .config("spark.ui.enabled", false)
                .config("spark.driver.host", "127.0.0.1")
                .getOrCreate()) {
            spark.sql("""
                    SELECT 1 k, 0.1F f, X'005CFF' b, TIMESTAMP '2027-01-04 01:02:03.123456Z' t, TIMESTAMP_NTZ '2027-01-04 01:02:03' n,
                        DATE '1000-01-01' d, map(1, array(named_struct('a', 1.50))) m""").write().mode("append").orc(work.path("right").toString());
            spark.sql("SELECT 5000000000 k, double('NaN') f")
                    .write()
                    .mode("append")
                    .orc(work.path("right").toString());
        }
        work.write("left/day=1/1.parquet", "SELECT 1 k");

        work.join("--on=k", "--how=right").succeeded();

        assertThat(work.rows())
                .satisfiesExactlyInAnyOrder(
                        row -> assertThat(row)
                                .startsWith("1 1 1 0.10000000149011612 ")
                                .endsWith(" 1000-01-01 {1=[{'a': 1.50}]}"),
                        row -> assertThat(row).startsWith("null null 5000000000 NaN null"));
        work.verify().succeeded();
    }
}
