package io.evenjoin.core.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants faults between the kernel and the count of its pieces. */
class PairAccountingTest {
    /** One key is large enough for a tile, and the others are listed. */
    private static final Batch ROWS = Kernel.rows(300, row -> row < 40 ? 0 : row / 4, row -> row, row -> row + 9);

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void anyPieceDroppedOrDoubledFailsTheTask(boolean banded, boolean filtered) {
        JoinSpec spec = Kernel.spec(JoinType.INNER, banded ? Kernel.OVERLAP : Band.NONE, filtered);
        List<OutputBatch> sound = new ArrayList<>();
        join(spec, sound::addAll);
        assertThat(sound).hasSizeGreaterThan(3);
        for (int each = 0; each < sound.size(); each++) {
            int piece = each;
            assertThatThrownBy(() -> join(spec, pieces -> pieces.remove(piece)))
                    .hasMessageContaining(
                            "[COUNTS_DISAGREE] " + sound.get(piece).rows() + " pairs");
            assertThatThrownBy(() -> join(spec, pieces -> pieces.add(pieces.get(piece))))
                    .hasMessageContaining(
                            "[COUNTS_DISAGREE] -" + sound.get(piece).rows() + " pairs");
        }
    }

    private static void join(JoinSpec spec, Consumer<List<OutputBatch>> fault) {
        TaskResources workspace = new TaskResources(1 << 20, null, () -> {});
        Both<Batch> batches = Both.of(side -> ROWS);
        PairAccounting balance = new PairAccounting(spec, Kernel.spools(spec, batches, workspace));
        KeyGroups groups = KeyGroups.of(batches, spec.keys(), spec.hash());
        balance.grouped(batches, groups);
        OutputBatches kernel = new PairEnumerator(
                spec,
                candidates -> spec.filtered() ? candidates.count() / 2 : candidates.count(),
                batches.map(batch -> new LoadedSlice(batch, new BitSet(), 0)),
                groups,
                null,
                balance,
                workspace);
        List<OutputBatch> pieces = new ArrayList<>();
        for (OutputBatch piece = kernel.next(); piece != null; piece = kernel.next()) {
            pieces.add(piece);
        }
        fault.accept(pieces);
        Kernel.count(balance.checking(() -> pieces.isEmpty() ? null : pieces.remove(0)));
    }
}
