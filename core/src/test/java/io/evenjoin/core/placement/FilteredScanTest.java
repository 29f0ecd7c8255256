package io.evenjoin.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.task.ScanTasks;
import io.evenjoin.core.task.TaskCost;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class FilteredScanTest {
    private static final int WORKERS = 8;
    private static final int PIECES = 16;
    private static final Tuning TUNING = new Tuning(WORKERS, 64 << 20, 16, 64, 64, 4);
    private static final TaskCost WHOLE = new TaskCost(480_000, 0, 48e6, List.of());

    /** The filter keeps the first of 16 tasks, which has been cut again. */
    @Test
    void aFastWorkerGetsOnlyItsPartOfWhatAFilterKeeps() {
        List<TaskCost> scans = new ArrayList<>(Collections.nCopies(PIECES, new TaskCost(30_000, 0, 3e6, List.of())));
        scans.addAll(Collections.nCopies(15, WHOLE));
        List<Long> kept = new ArrayList<>(Collections.nCopies(16, 0L));
        kept.set(0, WHOLE.rows());

        assertThat(piecesOfOneWorker(scans)).isEqualTo(PIECES);
        assertThat(piecesOfOneWorker(ScanTasks.byKeptBytes(scans, kept, TUNING)))
                .isBetween(1, 2 * PIECES / WORKERS);
    }

    @Test
    void aFilterThatKeepsOnlyAFewRowsHoldsNoWorkerBack() {
        List<TaskCost> scans = Collections.nCopies(3, WHOLE);

        assertThat(ScanTasks.byKeptBytes(scans, List.of(5L, 0L, 0L), TUNING)).isEqualTo(scans);
    }

    private static int piecesOfOneWorker(List<TaskCost> costs) {
        LoadCap cap = LoadCap.of(costs, List.of(), WORKERS);
        int taken = 0;
        while (taken < PIECES
                && cap.admits(
                        new LoadCap.Load(Volume.NONE, TaskCost.sum(costs.subList(0, taken))), costs.get(taken), 1)) {
            taken++;
        }
        return taken;
    }
}
