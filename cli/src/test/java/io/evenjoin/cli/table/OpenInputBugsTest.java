package io.evenjoin.cli.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.core.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.lang3.Validate;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Inputs that {@code join} reads as wrongly as Spark does. */
class OpenInputBugsTest {
    private Workspace work;

    @BeforeEach
    void writeTheRightTable(@TempDir Path folder) throws Exception {
        work = new Workspace(folder).write("right/1.parquet", "SELECT 1 k");
    }

    @Test
    @KnownBug(value = "times-as-spark-reads-them", symptom = "0 rows")
    void aFolderOfPandasEqualsItsDay() throws Exception {
        work.write("left/day=2027-01-05%2000%3A00%3A00.000000000/1.parquet", "SELECT 1 k");

        assertThat(outcome(work.join("--on=k", "--left-filter=day = '2027-01-05'")))
                .isIn("1 rows", "UNREADABLE_COLUMN");
    }

    @Test
    @KnownBug(value = "times-as-spark-reads-them", symptom = "4 rows")
    void int96KeysThatDifferByANanosecondDoNotMatch() throws Exception {
        MessageType schema = MessageTypeParser.parseMessageType("message m { required int96 t; }");
        Path file = work.path("times.parquet");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(schema)
                .build()) {
            writer.write(new SimpleGroup(schema).append("t", new NanoTime(2_461_411, 1)));
            writer.write(new SimpleGroup(schema).append("t", new NanoTime(2_461_411, 2)));
        }

        assertThat(outcome(Run.of("join", file, file, "--on=t", "--out", work.out(), "--master=local[2]")))
                .isIn("2 rows", "UNREADABLE_COLUMN");
    }

    @Test
    @KnownBug(value = "times-as-spark-reads-them", symptom = "JOB_FAILED")
    void aLocalFileMayHaveAColonInItsName() throws Exception {
        work.write("left/10-00.parquet", "SELECT 1 k");
        Validate.validState(outcome(work.join("--on=k")).equals("1 rows"));
        Files.move(work.path("left/10-00.parquet"), work.path("left/10:00.parquet"));

        assertThat(outcome(work.join("--on=k", "--overwrite"))).isEqualTo("1 rows");
    }

    private static String outcome(Run run) {
        return run.exitCode() == 0
                ? run.json().get("rows") + " rows"
                : run.json().get("error").asText();
    }
}
