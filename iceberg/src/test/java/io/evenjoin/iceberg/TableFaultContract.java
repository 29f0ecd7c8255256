package io.evenjoin.iceberg;

import static io.evenjoin.iceberg.Warehouse.RESULT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.iceberg.catalog.Tables;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PendingUpdate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits to a table when the swap is delayed or repeated, or the catalog's reply is lost or wrong. */
abstract class TableFaultContract extends PartitionCommitContract {
    /** What other writers do to the table while a swap is in flight. */
    enum Change {
        COLUMN,
        PROPERTY,
        OTHER_BRANCH,
        /**
         * A concurrent writer's snapshot is current when the job reloads, and is rolled back before the swap arrives.
         */
        ROLLBACK
    }

    @ParameterizedTest
    @EnumSource
    void aSwapThatIsDelayedPastOtherChangesFindsItsFiles(Change change) {
        int expected = arrives(overwriteDelayedPast(change)) ? FULL_ROWS : INNER_ROWS;
        assertThat(rows()).isEqualTo(expected);

        run("full", true, JoinProgress.NONE);
        assertThat(rows()).isEqualTo(FULL_ROWS);
    }

    @Test
    void aDelayedCreateFindsItsFilesAfterAConcurrentTableWasDropped() {
        AtomicReference<Runnable> inFlight = new AtomicReference<>();
        warehouse.onNextSwap(swap -> {
            inFlight.set(swap);
            create("inner");
            throw new IllegalStateException("Timed out");
        });
        assertFails(ErrorCode.COMMIT_UNKNOWN, () -> create("full"));
        warehouse.catalog().dropTable(Tables.identifier(RESULT), false);
        inFlight.get().run();

        assertThat(rows()).isEqualTo(FULL_ROWS);
    }

    /** A client or proxy has sent the swap twice. The second copy is refused while the first is in flight. */
    @Test
    void aRefusalDoesNotProveThatNoCopyOfTheSwapWillArrive() {
        create("inner");
        long before = warehouse.result().currentSnapshot().snapshotId();
        AtomicReference<Runnable> inFlight = new AtomicReference<>();
        warehouse.onNextSwap(swap -> {
            inFlight.set(swap);
            warehouse.result().newAppend().commit();
            swap.run();
        });
        assertFails(ErrorCode.OUTPUT_EXISTS, () -> run("full", true, JoinProgress.NONE));
        warehouse.result().manageSnapshots().rollbackTo(before).commit();

        int expected = arrives(inFlight.get()) ? FULL_ROWS : INNER_ROWS;
        assertThat(rows()).isEqualTo(expected);
    }

    @Test
    void aCopyOfAnEarlierSwapMayArriveBeforeTheNext() {
        create("inner");
        warehouse.onNextSwap(first -> {
            warehouse.onNextSwap(second -> {
                first.run();
                second.run();
            });
            throw new CommitFailedException("The reply to a retry of the request");
        });

        assertThat(run("full", true, JoinProgress.NONE).alreadyThere()).isFalse();
        assertThat(rows()).isEqualTo(FULL_ROWS);
    }

    /** Another partition's commit gets the swap refused. A copy of it arrives before the job's second swap, or after. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopyOfAPartitionsRefusedSwapUndoesNothing(boolean early) {
        fill("1", "inner", false, JoinProgress.NONE);
        AtomicReference<Runnable> inFlight = new AtomicReference<>();
        warehouse.onNextSwap(first -> {
            inFlight.set(first);
            fill("2", "inner", false, JoinProgress.NONE);
            warehouse.onNextSwap(second -> {
                assertThat(early && arrives(first)).isFalse();
                second.run();
            });
            first.run();
        });
        fill("1", "full", true, JoinProgress.NONE);

        assertThat(arrives(inFlight.get())).isFalse();
        assertThat(rowsByDay()).isEqualTo(Map.of("1", FULL_ROWS, "2", INNER_ROWS));
    }

    @Test
    void aRerunFindsThePartitionWhoseOutcomeWasUnknownUnderLaterCommits() {
        fill("1", "inner", false, JoinProgress.NONE);
        AtomicReference<Runnable> inFlight = new AtomicReference<>();
        warehouse.onNextSwap(swap -> {
            inFlight.set(swap);
            throw new IllegalStateException("Timed out");
        });
        assertFails(ErrorCode.COMMIT_UNKNOWN, () -> fill("2", "full", false, JoinProgress.NONE));
        inFlight.get().run();
        fill("3", "inner", false, JoinProgress.NONE);

        assertThat(fill("2", "full", false, JoinProgress.NONE).alreadyThere()).isTrue();
        assertThat(rowsByDay()).isEqualTo(Map.of("1", INNER_ROWS, "2", FULL_ROWS, "3", INNER_ROWS));
    }

    @Test
    void aSwapThatSucceededCountsWhateverItsReply() {
        warehouse.onNextSwap(swap -> {
            swap.run();
            throw new CommitFailedException("The reply to a retry of the request");
        });

        assertThat(create("full").alreadyThere()).isFalse();
        assertThat(rows()).isEqualTo(FULL_ROWS);
    }

    @Test
    void afterAnUnknownOutcomeTheSwapMayStillArrive() {
        AtomicReference<Runnable> inFlight = new AtomicReference<>();
        warehouse.onNextSwap(swap -> {
            inFlight.set(swap);
            throw new IllegalStateException("Timed out");
        });
        assertFails(ErrorCode.COMMIT_UNKNOWN, () -> create("full"));
        assertThat(warehouse.tables().find(Tables.identifier(RESULT))).isEmpty();
        inFlight.get().run();

        assertThat(create("full").alreadyThere()).isTrue();
        assertThat(rows()).isEqualTo(FULL_ROWS);
    }

    @Test
    void filesThatOutliveTheirExpiredSnapshotAreNotDeleted() {
        expireOurSnapshotBeforeItsReply();
        assertFails(ErrorCode.COMMIT_UNKNOWN, () -> create("full"));

        assertThat(rows()).isEqualTo(FULL_ROWS);
    }

    @Test
    void filesOfAnExpiredSnapshotAreNotDeletedInFormatVersion1() {
        Schema schema = new Schema(Types.NestedField.optional(1, "old", Types.LongType.get()));
        warehouse
                .catalog()
                .createTable(
                        Tables.identifier(RESULT),
                        schema,
                        PartitionSpec.unpartitioned(),
                        Map.of("format-version", "1"));
        expireOurSnapshotBeforeItsReply();
        assertFails(ErrorCode.COMMIT_UNKNOWN, () -> run("full", true, JoinProgress.NONE));

        assertThat(rows()).isEqualTo(FULL_ROWS);
    }

    /** Returns the swap, which the job has given up waiting for. */
    Runnable overwriteDelayedPast(Change change) {
        create("inner");
        Table table = warehouse.result();
        long before = table.currentSnapshot().snapshotId();
        AtomicReference<Runnable> inFlight = new AtomicReference<>();
        warehouse.onNextSwap(swap -> {
            inFlight.set(swap);
            make(change, table);
            throw new IllegalStateException("Timed out");
        });
        assertFails(ErrorCode.COMMIT_UNKNOWN, () -> run("full", true, JoinProgress.NONE));
        if (change == Change.ROLLBACK) {
            table.manageSnapshots().rollbackTo(before).commit();
        }
        return inFlight.get();
    }

    static boolean arrives(Runnable swap) {
        return catchThrowable(swap::run) == null;
    }

    private static void make(Change change, Table table) {
        PendingUpdate<?> update = switch (change) {
            case COLUMN -> table.updateSchema().addColumn("added", Types.LongType.get());
            case PROPERTY -> table.updateProperties().set("team", "ads");
            case OTHER_BRANCH -> table.newAppend().toBranch("audit");
            case ROLLBACK -> table.newAppend();
        };
        update.commit();
    }

    private void expireOurSnapshotBeforeItsReply() {
        warehouse.onNextSwap(swap -> {
            swap.run();
            Table table = warehouse.result();
            long ours = table.currentSnapshot().snapshotId();
            table.newAppend().commit();
            table.expireSnapshots().expireSnapshotId(ours).commit();
            throw new IllegalStateException("Timed out");
        });
    }
}
