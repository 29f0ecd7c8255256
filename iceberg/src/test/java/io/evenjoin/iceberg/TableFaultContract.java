package io.evenjoin.iceberg;

import static io.evenjoin.iceberg.Warehouse.RESULT;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.iceberg.catalog.Tables;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** The same, when the catalog's answer to the swap is lost or wrong. */
abstract class TableFaultContract extends TableCommitContract {
    @Test
    void aSwapThatSucceededCountsWhateverItsAnswer() {
        warehouse.catalog().onNextSwap(swap -> {
            swap.run();
            throw new CommitFailedException("The answer to a repeat of the request");
        });

        assertThat(create("full").alreadyThere()).isFalse();
        assertThat(rows()).isEqualTo(FULL_ROWS);
    }

    @Test
    void afterAnUnknownOutcomeTheSwapMayStillArrive() {
        AtomicReference<Runnable> underWay = new AtomicReference<>();
        warehouse.catalog().onNextSwap(swap -> {
            underWay.set(swap);
            throw new IllegalStateException("Timed out");
        });
        assertFails(ErrorCode.COMMIT_UNKNOWN, () -> create("full"));
        assertThat(warehouse.tables().find(Tables.identifier(RESULT))).isEmpty();
        underWay.get().run();

        assertThat(create("full").alreadyThere()).isTrue();
        assertThat(rows()).isEqualTo(FULL_ROWS);
    }

    @Test
    void filesThatOutliveTheirExpiredSnapshotAreNotDeleted() {
        expireOurSnapshotBeforeItsAnswer();
        assertFails(ErrorCode.COMMIT_UNKNOWN, () -> create("full"));

        assertThat(rows()).isEqualTo(FULL_ROWS);
    }

    @Test
    void norAreTheyWithoutSequenceNumbers() {
        Schema schema = new Schema(Types.NestedField.optional(1, "old", Types.LongType.get()));
        warehouse
                .catalog()
                .createTable(
                        Tables.identifier(RESULT),
                        schema,
                        PartitionSpec.unpartitioned(),
                        Map.of("format-version", "1"));
        expireOurSnapshotBeforeItsAnswer();
        assertFails(ErrorCode.COMMIT_UNKNOWN, () -> run("full", true, JoinProgress.NONE));

        assertThat(rows()).isEqualTo(FULL_ROWS);
    }

    private void expireOurSnapshotBeforeItsAnswer() {
        warehouse.catalog().onNextSwap(swap -> {
            swap.run();
            Table table = warehouse.result();
            long ours = table.currentSnapshot().snapshotId();
            table.newAppend().commit();
            table.expireSnapshots().expireSnapshotId(ours).commit();
            throw new IllegalStateException("Timed out");
        });
    }
}
