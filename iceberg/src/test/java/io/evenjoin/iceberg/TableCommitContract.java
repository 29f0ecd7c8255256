package io.evenjoin.iceberg;

import static io.evenjoin.iceberg.Warehouse.RESULT;
import static io.evenjoin.iceberg.Warehouse.SPARK;
import static io.evenjoin.iceberg.Warehouse.records;
import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.PackedRowCounts;
import io.evenjoin.core.report.RowCounts;
import io.evenjoin.iceberg.write.TableOutput;
import io.evenjoin.spark.write.WriteRequest;
import io.evenjoin.storage.commit.Committed;
import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.commit.IfExists;
import io.evenjoin.storage.commit.InputDescription;
import io.evenjoin.storage.commit.JobDescription;
import io.evenjoin.storage.commit.PendingCommit;
import io.evenjoin.storage.commit.StagingArea;
import io.evenjoin.storage.parquet.NewFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.io.SupportsPrefixOperations;
import org.apache.iceberg.types.Types;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What holds for a commit to a table, wherever its files are. */
abstract class TableCommitContract {
    static final int INNER_ROWS = 3000;
    static final int FULL_ROWS = 3050;

    private static Dataset<Row> left;
    private static Dataset<Row> right;

    Warehouse warehouse;

    abstract Map<String, String> store();

    @BeforeAll
    static void writeInputs(@TempDir Path inputs) {
        left = stored(SPARK.range(0, 1000, 1, 2).selectExpr("id % 50 AS a", "id AS x"), inputs.resolve("left"));
        right = stored(
                SPARK.range(0, 200, 1, 2).selectExpr("id % 70 AS b", "string(id) AS y"), inputs.resolve("right"));
    }

    @BeforeEach
    void openCatalog(@TempDir Path folder) {
        warehouse = Warehouse.in(folder, store());
    }

    @Test
    void commitsOneSnapshotAndARepeatDoesNoWork() {
        Committed first = create("full");
        Committed repeat = create("full");

        assertThat(warehouse.result().snapshots()).hasSize(1);
        assertThat(warehouse.read(RESULT).collectAsList())
                .containsExactlyInAnyOrderElementsOf(join("full").collectAsList());
        assertThat(repeat.alreadyThere()).isTrue();
        assertThat(repeat.manifest())
                .usingRecursiveComparison()
                .ignoringCollectionOrder()
                .isEqualTo(first.manifest());
        assertFails(ErrorCode.OUTPUT_EXISTS, () -> create("inner"));
    }

    @Test
    void aReaderOfTheOldSnapshotOutlivesAnOverwriteWithOtherColumns() {
        create("full");
        Table before = warehouse.result();
        Dataset<Row> others = join("inner").selectExpr("y AS a", "x");
        warehouse.commit(others, request("inner", true), JoinProgress.NONE);

        assertThat(records(IcebergGenerics.read(before))).hasSize(FULL_ROWS);
        assertThat(warehouse
                        .read(RESULT + "@" + before.currentSnapshot().snapshotId())
                        .columns())
                .hasSize(4);
        assertThat(warehouse.result().snapshots()).hasSize(2);
        assertThat(warehouse.read(RESULT).collectAsList()).containsExactlyInAnyOrderElementsOf(others.collectAsList());
    }

    @Test
    void theFilesOfALosingAttemptAreDeletedAndNeverListed() {
        create("inner");
        List<String> earlier = dataFiles();
        Committed committed = run("full", true, at("commit", () -> {
            String written = dataFiles().stream()
                    .filter(file -> !earlier.contains(file))
                    .findFirst()
                    .orElseThrow();
            try (var loser = warehouse
                    .result()
                    .io()
                    .newOutputFile(written + "-loser.parquet")
                    .create()) {
                loser.write(1);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }));

        assertThat(rows()).isEqualTo(FULL_ROWS);
        assertThat(dataFiles())
                .hasSize(earlier.size() + committed.manifest().files().size());
    }

    /** One attempt has its file open across the commit, and one begins after it. */
    @Test
    void aZombieAttemptLeavesNoFile() throws IOException {
        TableOutput output =
                new TableOutput(warehouse.tables(), RESULT, join("full").schema());
        InputDescription input = new InputDescription("table", 1, 1, "digest");
        StagingArea staging;
        NewFile open;
        try (PendingCommit commit =
                (PendingCommit) output.begin(new JobDescription(input, input, Map.of()), IfExists.KEEP)) {
            staging = commit.staging();
            open = staging.filesOf(FileKind.PLAIN, "early").create();
            open.stream().write(1);
            commit.publish(List.of(), emptyReport(), step -> {});
        }
        Throwable unused = catchThrowable(open.stream()::close);
        Throwable late = catchThrowable(
                () -> staging.filesOf(FileKind.PLAIN, "late").create().stream().close());

        assertThat(dataFiles()).isEmpty();
        assertThat(late).isInstanceOf(IOException.class);
    }

    @Test
    void aColumnThatIsAddedDuringTheJobMakesItLose() {
        create("inner");
        List<String> earlier = dataFiles();
        Runnable addColumn = () -> warehouse
                .result()
                .updateSchema()
                .addColumn("added", Types.LongType.get())
                .commit();
        assertFails(ErrorCode.OUTPUT_EXISTS, () -> run("full", true, at("commit", addColumn)));

        assertThat(dataFiles()).containsExactlyInAnyOrderElementsOf(earlier);
    }

    @Test
    void commitsToAnotherBranchDuringTheJobAreKept() {
        create("inner");
        run("full", true, at("commit", () -> {
            warehouse.result().newAppend().toBranch("audit").commit();
            warehouse.result().newAppend().toBranch("audit").commit();
        }));

        assertThat(rows()).isEqualTo(FULL_ROWS);
        assertThat(warehouse.result().snapshots())
                .extracting(Snapshot::sequenceNumber)
                .containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void ofTwoConcurrentCreatesOneWinsAndTheOtherCleansUp() {
        assertFails(ErrorCode.OUTPUT_EXISTS, () -> run("full", false, at("commit: checked", () -> create("inner"))));

        assertThat(rows()).isEqualTo(INNER_ROWS);
        assertThat(dataFiles()).hasSameSizeAs(create("inner").manifest().files());
    }

    @Test
    void ofTwoConcurrentOverwritesOneWins() {
        create("left");
        JoinProgress concurrentWriter = at("commit: checked", () -> run("inner", true, JoinProgress.NONE));
        assertFails(ErrorCode.OUTPUT_EXISTS, () -> run("full", true, concurrentWriter));

        assertThat(rows()).isEqualTo(INNER_ROWS);
        assertThat(warehouse.result().snapshots()).hasSize(2);
    }

    @Test
    void aChangeOfPropertiesDuringTheJobIsKept() {
        create("inner");
        run(
                "full",
                true,
                at(
                        "commit",
                        () -> warehouse
                                .result()
                                .updateProperties()
                                .set("team", "ads")
                                .commit()));

        assertThat(rows()).isEqualTo(FULL_ROWS);
        assertThat(warehouse.result().properties()).containsEntry("team", "ads");
        assertThat(warehouse.result().snapshots()).hasSize(2);
    }

    @Test
    void anEmptyResultKeepsItsColumnsAndHasNoFile() {
        warehouse.commit(left.join(right, expr("a = b + 100")), request("inner", false), JoinProgress.NONE);

        assertThat(warehouse.result().snapshots()).hasSize(1);
        assertThat(warehouse.read(RESULT).columns()).containsExactly("a", "x", "b", "y");
        assertThat(warehouse.read(RESULT).count()).isZero();
        assertThat(dataFiles()).isEmpty();
    }

    private static Dataset<Row> stored(Dataset<Row> rows, Path folder) {
        rows.write().parquet(folder.toString());
        return SPARK.read().parquet(folder.toString());
    }

    static Dataset<Row> join(String how) {
        return left.join(right, expr("a = b"), how);
    }

    private static WriteRequest request(String how, boolean overwrite) {
        return new WriteRequest(RESULT, overwrite, "left", "right", Map.of("how", how));
    }

    private static JoinReport emptyReport() {
        return new JoinReport(
                RowCounts.ofJoin(0, 0, 0, 0, 0, 0, PackedRowCounts.NONE),
                List.of(),
                List.of(),
                List.of(),
                1,
                0,
                0,
                1,
                0);
    }

    static JoinProgress at(String stage, Runnable event) {
        AtomicBoolean happened = new AtomicBoolean();
        return (reached, fraction) -> {
            if (reached.equals(stage) && !happened.getAndSet(true)) {
                event.run();
            }
        };
    }

    static void assertFails(ErrorCode code, ThrowingCallable job) {
        assertThatThrownBy(job)
                .isInstanceOfSatisfying(
                        EvenJoinException.class,
                        e -> assertThat(e.code()).as(e.toString()).isEqualTo(code));
    }

    Committed create(String how) {
        return run(how, false, JoinProgress.NONE);
    }

    Committed run(String how, boolean overwrite, JoinProgress progress) {
        return warehouse.commit(join(how), request(how, overwrite), progress);
    }

    int rows() {
        return records(IcebergGenerics.read(warehouse.result())).size();
    }

    List<String> dataFiles() {
        Table table = warehouse.result();
        List<String> files = new ArrayList<>();
        ((SupportsPrefixOperations) table.io())
                .listPrefix(table.location() + "/data/")
                .forEach(file -> files.add(file.location()));
        return files;
    }
}
