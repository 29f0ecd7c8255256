package io.evenjoin.cli.batch;

import static io.evenjoin.cli.batch.Night.all;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.iceberg.catalog.Tables;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A join that replaces its own Iceberg input is applied once, however often it is run. Each time adds 900. */
class OwnInputTest {
    private static final String LINE =
            "iceberg:db.totals DIR/right --on k --select 'k, v + w AS v' --out-table db.totals --overwrite";

    private Night night;
    private String catalog;

    @BeforeEach
    void writeTable(@TempDir Path folder) throws Exception {
        night = Night.in(folder);
        String properties = "uri=jdbc:sqlite:" + folder.resolve("catalog.db") + "\nwarehouse=" + folder.resolve("lake");
        catalog = "--catalog=" + Files.writeString(folder.resolve("catalog.properties"), properties);
        join(night.work().path("left").toString(), "k, 0L AS v").succeeded();
    }

    @Test
    void aBatchNeedsACheckpointAndThenAppliesItOnce() throws Exception {
        night.runWithoutCheckpoint(LINE, catalog).failed(2, "BAD_OPTION", "--checkpoint");
        night.run(LINE, catalog).succeeded();
        assertThat(all(night.run(LINE, catalog), "already_committed")).isEqualTo("true");

        night.forgetWhatIsDone();
        assertThat(all(night.run(LINE, catalog), "error")).isEqualTo("COMMIT_UNKNOWN");
        assertThat(total()).isEqualTo("900");
    }

    @Test
    void theSameCommandFailsUntilItNamesAnotherInputOrTheSnapshot() throws Exception {
        join("iceberg:db.totals", "k, v + w AS v").succeeded();
        Run again = join("iceberg:db.totals", "k, v + w AS v");
        again.failed(2, "AMBIGUOUS_RERUN", "iceberg:db.totals@");
        assertThat(total()).isEqualTo("900");

        join(again.err().replaceFirst("(?s).*(iceberg:db.totals@\\d+).*", "$1"), "k, v + w AS v")
                .succeeded();
        night.work().write("right/2.parquet", "SELECT -1::BIGINT k, 0::BIGINT w");
        join("iceberg:db.totals", "k, v + w AS v").failed(2, "AMBIGUOUS_RERUN", "twice");
        Path next = Files.move(night.work().path("right"), night.work().path("next"));
        Run.of(
                        "join",
                        "iceberg:db.totals",
                        next,
                        "--select=k, v + w AS v",
                        "--on=k",
                        "--out-table=db.totals",
                        "--overwrite",
                        "--master=local[2]",
                        catalog)
                .succeeded();
        assertThat(total()).isEqualTo("2700");
    }

    @Test
    void aRunIdTellsARetryFromAJoinOfAnotherSnapshot() throws Exception {
        String first = snapshotAfter("k, v + w AS v");
        String second = snapshotAfter("k, v + 2 * w AS v");
        join(first, "k, v + w AS v", "--run-id=monday").succeeded();

        join(second, "k, v + w AS v", "--run-id=monday").failed(2, "AMBIGUOUS_RERUN", "a new --run-id");
        assertThat(total()).isEqualTo("1800");
        join(second, "k, v + w AS v", "--run-id=monday-2").succeeded();
        assertThat(total()).isEqualTo("3600");
    }

    @Test
    void aRepeatIsRefusedAfterLaterSnapshotsAndTheirExpiry() {
        join("iceberg:db.totals", "k, v + w AS v").succeeded();

        table().rewriteManifests().clusterBy(file -> 0).commit();
        join("iceberg:db.totals", "k, v + w AS v").failed(2, "AMBIGUOUS_RERUN", "twice");
        table().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
        join("iceberg:db.totals", "k, v + w AS v").failed(2, "AMBIGUOUS_RERUN", "twice");

        assertThat(total()).isEqualTo("900");
    }

    @Test
    void aRetryKeepsWhatLaterRunsHaveCommitted() {
        join("iceberg:db.totals", "k, v + w AS v", "--run-id=monday").succeeded();
        join("iceberg:db.totals", "k, v + w AS v", "--run-id=tuesday").succeeded();

        join("iceberg:db.totals", "k, v + w AS v", "--run-id=monday").failed(2, "AMBIGUOUS_RERUN", "monday");
        assertThat(total()).isEqualTo("1800");
        table().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
        join("iceberg:db.totals", "k, v + w AS v", "--run-id=monday").failed(2, "AMBIGUOUS_RERUN", "monday");
        assertThat(total()).isEqualTo("1800");
    }

    @Test
    void aRetryDoesNotBringBackRowsThatWereDeleted() {
        String left = night.work().path("left").toString();
        join(left, "k, w AS v", "--run-id=monday").succeeded();
        table().newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
        long emptied = table().currentSnapshot().snapshotId();

        join(left, "k, w AS v", "--run-id=monday").failed(2, "AMBIGUOUS_RERUN", "a new --run-id");
        assertThat(table().currentSnapshot().snapshotId()).isEqualTo(emptied);

        join(left, "k, w AS v", "--run-id=monday-2").succeeded();
        assertThat(total()).isEqualTo("900");
    }

    @Test
    void aRetryDoesNotReportRowsThatADeleteFileMayHaveRemoved() {
        String left = night.work().path("left").toString();
        join(left, "k, w AS v", "--run-id=monday").succeeded();
        table().newRowDelta()
                .addDeletes(FileMetadata.deleteFileBuilder(table().spec())
                        .ofEqualityDeletes(table().schema().findField("k").fieldId())
                        .withPath("deletes.parquet")
                        .withFileSizeInBytes(1)
                        .withRecordCount(1)
                        .build())
                .commit();

        join(left, "k, w AS v", "--run-id=monday").failed(2, "AMBIGUOUS_RERUN", "monday");
    }

    /** Version 0.3 set no property. */
    @Test
    void aCommitThatOnlyItsSnapshotRecordsStillCounts() {
        join("iceberg:db.totals", "k, v + w AS v").succeeded();
        join("iceberg:db.totals", "k, v + w AS v", "--run-id=monday").succeeded();
        table().properties().keySet().stream()
                .filter(name -> name.startsWith("evenjoin."))
                .forEach(name -> table().updateProperties().remove(name).commit());
        table().rewriteManifests().clusterBy(file -> 0).commit();

        join("iceberg:db.totals", "k, v + w AS v").failed(2, "AMBIGUOUS_RERUN", "twice");
        join("iceberg:db.totals", "k, v + w AS v", "--run-id=monday").succeeded();
        assertThat(total()).isEqualTo("1800");
    }

    private Table table() {
        return Tables.of(Path.of(catalog.replace("--catalog=", "")), new Configuration())
                .require(Tables.identifier("db.totals"));
    }

    private String snapshotAfter(String columns) {
        join("iceberg:db.totals", columns).succeeded();
        return join("iceberg:db.totals", columns).err().replaceFirst("(?s).*(iceberg:db.totals@\\d+).*", "$1");
    }

    private Run join(String left, String columns, String... more) {
        List<String> options = List.of("--on=k", "--out-table=db.totals", "--overwrite", "--master=local[2]", catalog);
        return Run.of("join", left, night.work().path("right"), "--select", columns, options, List.of(more));
    }

    private String total() {
        Run sum = Run.of("sql", "--table=t=iceberg:db.totals", "SELECT sum(v) FROM t", "--master=local[2]", catalog);
        sum.succeeded();
        return sum.out().lines().toList().get(1);
    }
}
