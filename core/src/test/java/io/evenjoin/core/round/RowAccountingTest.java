package io.evenjoin.core.round;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.filter.UnroutedRows;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowAccountingTest {
    @Test
    void aScanThatMissesCountedRowsFailsTheJoin() {
        JoinSpec spec = new JoinSpec(
                JoinType.LEFT,
                Both.of(side -> List.of(ColumnType.LONG)),
                Both.of(side -> new Key(List.of(new Key.Part(0, false)))),
                Band.NONE,
                false,
                new Tuning(1, 1 << 30, 256, 1, 2, 1),
                Packing.AGGREGATED,
                KeyHash.of(1));
        RowAccounting accounting = new RowAccounting(spec);
        accounting.beginRound(
                new ShuffleCounts(new Routes(1, 1, List.of(), Routes.firstHotPartition(1), new long[0]), 0, true));
        accounting.unrouted(List.of(new UnroutedRows(Side.LEFT, null, 5, 0, UnroutedRows.Padded.NONE)));

        assertThatThrownBy(accounting::endRound).hasMessageContaining("rows that were counted were not scanned");
    }
}
