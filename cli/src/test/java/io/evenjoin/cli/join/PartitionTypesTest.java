package io.evenjoin.cli.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.storage.store.Store;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.commons.lang3.ArrayUtils;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Readers take one file's types for the whole table, so its partitions must agree. */
class PartitionTypesTest {
    private Workspace work;

    @BeforeEach
    void writeDevices(@TempDir Path folder) throws Exception {
        work = new Workspace(folder).write("right/1.parquet", "SELECT 1 k, {'a': [1]} nested");
        Files.createDirectories(work.path("left"));
    }

    @Test
    void refusesANightWhoseValuesGaveOtherTypes() throws Exception {
        night(1, "10").succeeded();

        night(2, "10.55").failed(2, "OUTPUT_EXISTS", "'cost'", "DECIMAL(18,2)", "BIGINT", "day=1", "schema=");
        assertThat(work.path("out/day=2")).doesNotExist();

        night(1, "10", "--overwrite", "--left-option=schema=cost DECIMAL(18, 2)")
                .succeeded();
        night(2, "10.55").succeeded();
    }

    @Test
    void comparesNestedFieldsAndAllowsNewOnes() throws Exception {
        work.write("out/day=0/0.parquet", "SELECT {'a': [1.5]} nested");
        night(1, "10").failed(2, "OUTPUT_EXISTS", "'nested'");

        work.write("out/day=0/0.parquet", "SELECT {'b': 'x', 'a': [1]} nested, 1 other");
        night(1, "10").succeeded();
    }

    @Test
    void seesAJobThatIsAboutToBeginTheTable() throws Exception {
        String job = ".site=a.evenjoin-v2-0123456789abcdef";
        work.write("out/day=0/" + job + ".staging/_job/_files/result/0.parquet", "SELECT 1.5 AS cost");

        Closeable lease =
                Store.at(work.path("out/day=0").toUri(), Configuration::new).lease(job + ".lease");
        try (lease) {
            night(1, "10", "--partition=site=a").failed(2, "OUTPUT_EXISTS", "'cost'");
        }
        night(1, "10", "--partition=site=a").succeeded();
    }

    @Test
    void ofTwoLinesOfABatchThatDifferAtMostOneCommits() throws Exception {
        Files.writeString(work.path("1.csv"), "k,cost\n1,10");
        Files.writeString(work.path("2.csv"), "k,cost\n1,10.55");
        String line = "DIR/%1$d.csv DIR/right --on k --out DIR/out --partition day=%1$d\n";
        Path batch = Files.writeString(
                work.path("jobs"),
                (line.formatted(1) + line.formatted(2))
                        .replace("DIR", work.folder().toString()));

        Run run = Run.of("batch", batch, "--master=local[3]");

        assertThat(run.err()).contains("The column 'cost' would be");
        assertThat(Stream.of("out/day=1", "out/day=2").map(work::path).filter(Files::exists))
                .hasSizeLessThan(2);
    }

    private Run night(int day, String cost, String... options) throws IOException {
        Files.writeString(work.path("left/1.csv"), "k,cost\n1," + cost);
        return work.join(ArrayUtils.insert(0, options, "--on=k", "--partition=day=" + day));
    }
}
