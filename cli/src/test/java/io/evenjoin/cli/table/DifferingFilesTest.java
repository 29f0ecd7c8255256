package io.evenjoin.cli.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tables whose writer, like pandas, chose each file's types by its values. */
class DifferingFilesTest {
    private Workspace work;

    @BeforeEach
    void writeTheRightTable(@TempDir Path folder) throws Exception {
        work = new Workspace(folder.resolve("a b%")).write("right/1.parquet", "SELECT 1 k, 'r' r");
    }

    @Test
    void widensEachColumnWithoutChangingAValue() throws Exception {
        work.write("left/p=1/1.parquet", """
                SELECT 1 k, 0.1::FLOAT f, 16777217 i, 1.25::DECIMAL(4, 2) d, DATE '2027-01-04' t, -1::BIGINT u, [{'a': 1}] n""");
        work.write("left/p=2/1.parquet", """
                SELECT 5000000000 k, 0.1::DOUBLE f, 0.5::DOUBLE i, 9007199254740993 d, TIMESTAMP '2027-01-04 01:02:03' t,
                    18446744073709551615::UBIGINT u, [{'b': 'x', 'a': 5000000000}] n""");

        work.join("--on=k", "--how=left", "--select=left.*, r", "--left-filter=k < 6000000000", "--validate=1:1")
                .succeeded();

        assertThat(work.rows())
                .containsExactlyInAnyOrder(
                        "1 0.10000000149011612 1.6777217E7 1.25 2027-01-04 00:00:00.0 -1 [{'a': 1, 'b': NULL}] 1 r",
                        "5000000000 0.1 0.5 9007199254740993.00 2027-01-04 01:02:03.0 18446744073709551615 [{'a': 5000000000, 'b': x}] 2 null");
        work.verify().succeeded();
        work.verify("--on-workers", "--master=local[2]").succeeded();
    }

    @Test
    void takesNoTypeFromAFileWithoutValues() throws Exception {
        work.write("left/0.parquet", "SELECT 'x' k, 1 note, 1 tags WHERE false");
        writeNullTypes(work.path("left/1.parquet"));
        work.write("left/2.parquet", "SELECT 2 k, 'two' note, ['t'] tags");

        work.join("--on=k", "--how=left", "--select=left.*, r", "--left-filter=k < 10")
                .succeeded();

        assertThat(work.rows()).containsExactlyInAnyOrder("1 null [NULL] r", "2 two [t] null");
        work.verify().succeeded();
        work.verify("--on-workers", "--master=local[2]").succeeded();
        assertThat(sql("SELECT k FROM t WHERE note IS NULL").out()).startsWith("k\n1\n{");
    }

    @Test
    void refusesAColumnOnlyIfTheJobReadsIt() throws Exception {
        work.write("left/1.parquet", "SELECT 1 k, 9007199254740993 fee, INTERVAL 1 DAY span, [1] shape");
        work.write("left/2.parquet", "SELECT 2 k, 0.5::DOUBLE fee, {'a': 1} shape");
        String[] mentions = {"'fee' is bigint in", "left/1.parquet", "double in", "left/2.parquet"};

        work.join("--on=k", "--select=fee").failed(2, "UNREADABLE_COLUMN", mentions);
        work.join("--left-on=fee", "--right-on=r", "--select=r").failed(2, "UNREADABLE_COLUMN", mentions);
        Run.of(
                        "explain",
                        work.path("left"),
                        work.path("right"),
                        "--on=k",
                        "--select=r",
                        "--left-filter=fee > 0",
                        "--master=local[2]")
                .failed(2, "UNREADABLE_COLUMN", mentions);
        sql("SELECT (SELECT max(fee) FROM t)").failed(2, "UNREADABLE_COLUMN", mentions);

        work.join("--on=k", "--how=left", "--select=left.k, r").succeeded();
        assertThat(work.rows()).containsExactlyInAnyOrder("1 r", "2 null");
        work.verify().succeeded();
        assertThat(sql("SELECT sum(k) s FROM (SELECT * FROM t)").out()).startsWith("s\n3\n");
    }

    private Run sql(String query) {
        return Run.of("sql", "--table", "t=" + work.path("left"), "--master=local[2]", query);
    }

    /** One row, as Arrow writes columns that have only nulls. */
    private static void writeNullTypes(Path file) throws IOException {
        MessageType schema = MessageTypeParser.parseMessageType("""
                message m {
                  optional int32 k;
                  optional int32 note (UNKNOWN);
                  optional group tags (LIST) { repeated group list { optional int32 element (UNKNOWN); } }
                }""");
        Group row = new SimpleGroup(schema).append("k", 1);
        row.addGroup("tags").addGroup("list");
        try (ParquetWriter<Group> writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(schema)
                .build()) {
            writer.write(row);
        }
    }
}
