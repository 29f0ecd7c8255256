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
import java.util.zip.GZIPOutputStream;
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
