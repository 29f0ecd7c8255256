package io.evenjoin.core.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.join.MatchedRows.LoadedSlice;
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

/** Drops and doubles the kernel's output batches, and checks that {@link PairAccounting} notices. */
class PairAccountingTest {
    /** One key is large enough for a tile, and the others are listed. */
    private static final Batch ROWS = JoinFixtures.rows(300, row -> row < 40 ? 0 : row / 4, row -> row, row -> row + 9);

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void anyOutputBatchDroppedOrDoubledFailsTheTask(boolean banded, boolean filtered) {
        JoinSpec spec = JoinFixtures.spec(JoinType.INNER, banded ? JoinFixtures.OVERLAP : Band.NONE, filtered);
        List<OutputBatch> correct = new ArrayList<>();
        join(spec, correct::addAll);
        assertThat(correct).hasSizeGreaterThan(3);
        for (int each = 0; each < correct.size(); each++) {
            int output = each;
            assertThatThrownBy(() -> join(spec, outputs -> outputs.remove(output)))
                    .hasMessageContaining(
                            "[COUNTS_DISAGREE] " + correct.get(output).rows() + " pairs");
            assertThatThrownBy(() -> join(spec, outputs -> outputs.add(outputs.get(output))))
                    .hasMessageContaining(
                            "[COUNTS_DISAGREE] -" + correct.get(output).rows() + " pairs");
        }
    }

    private static void join(JoinSpec spec, Consumer<List<OutputBatch>> fault) {
        TaskResources resources = new TaskResources(1 << 20, null, () -> {});
        Both<Batch> batches = Both.of(side -> ROWS);
        PairAccounting accounting = new PairAccounting(spec, JoinFixtures.buffers(spec, batches, resources));
        KeyGroups groups = KeyGroups.of(batches, spec.keys(), spec.hash());
        accounting.grouped(batches, groups);
        OutputBatches kernel = new PairEnumerator(
                spec,
                candidates -> spec.filtered() ? candidates.count() / 2 : candidates.count(),
                batches.map(batch -> new LoadedSlice(batch, new BitSet(), 0)),
                groups,
                null,
                accounting,
                resources);
        List<OutputBatch> outputs = new ArrayList<>();
        for (OutputBatch output = kernel.next(); output != null; output = kernel.next()) {
            outputs.add(output);
        }
        fault.accept(outputs);
        JoinFixtures.count(accounting.checking(() -> outputs.isEmpty() ? null : outputs.remove(0)));
    }
}
