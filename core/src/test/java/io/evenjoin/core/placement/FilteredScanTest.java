package io.evenjoin.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.KnownBug;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.stream.LoadedSplit;
import io.evenjoin.core.stream.PartnerCounts;
import io.evenjoin.core.stream.StreamLoads;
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
    private static final TaskCost PIECE = new TaskCost(30_000, 0, 3e6, List.of());

    /** A join is streamed only if each worker has four tasks. */
    private static final int STREAMING_WORKERS = 6;

    /** The filter keeps the first of 16 tasks, which has been cut again. */
    @Test
    void aFastWorkerGetsOnlyItsPartOfWhatAFilterKeeps() {
        List<TaskCost> scans = scansAfterTheCut();
        List<Long> kept = new ArrayList<>(Collections.nCopies(16, 0L));
        kept.set(0, WHOLE.rows());

        assertThat(piecesOfOneWorker(scans, WORKERS)).isEqualTo(PIECES);
        assertThat(piecesOfOneWorker(ScanTasks.byKeptBytes(scans, kept, TUNING), WORKERS))
                .isBetween(1, 2 * PIECES / WORKERS);
    }

    /** Each row that is kept has one partner of eight bytes. */
    @Test
    @KnownBug("H6")
    void andInAStreamedJoin() {
        JoinSpec spec = new JoinSpec(
                JoinType.LEFT,
                Both.of(side -> List.of(ColumnType.LONG, ColumnType.BYTES)),
                Both.of(side -> new Key(List.of(new Key.Part(0, false)))),
                Band.NONE,
                false,
                TUNING,
                Packing.NONE,
                KeyHash.of(1));
        List<LoadedSplit> table = List.of(new LoadedSplit(List.of(10), new Volume(10, 80), 8, 80, 0));
        List<PartnerCounts> counts = new ArrayList<>(Collections.nCopies(
                PIECES, new PartnerCounts(PIECE.volume(), 0, PIECE.volume(), 8.0 * (double) PIECE.rows())));
        counts.addAll(Collections.nCopies(15, new PartnerCounts(Volume.NONE, 0, Volume.NONE, 0)));

        List<TaskCost> costs = new StreamLoads(spec, Side.LEFT, scansAfterTheCut(), /* isFiltered= */ true)
                .costs(STREAMING_WORKERS, table, columns -> counts)
                .orElseThrow();

        assertThat(piecesOfOneWorker(costs, STREAMING_WORKERS)).isLessThanOrEqualTo(2 * PIECES / STREAMING_WORKERS);
    }

    @Test
    void aFilterThatKeepsOnlyAFewRowsHoldsNoWorkerBack() {
        List<TaskCost> scans = Collections.nCopies(3, WHOLE);

        assertThat(ScanTasks.byKeptBytes(scans, List.of(5L, 0L, 0L), TUNING)).isEqualTo(scans);
    }

    private static List<TaskCost> scansAfterTheCut() {
        List<TaskCost> scans = new ArrayList<>(Collections.nCopies(PIECES, PIECE));
        scans.addAll(Collections.nCopies(15, WHOLE));
        return scans;
    }

    private static int piecesOfOneWorker(List<TaskCost> costs, int workers) {
        LoadCap cap = LoadCap.of(costs, List.of(), workers);
        int taken = 0;
        while (taken < PIECES
                && cap.admits(
                        new LoadCap.Load(Volume.NONE, TaskCost.sum(costs.subList(0, taken))), costs.get(taken), 1)) {
            taken++;
        }
        return taken;
    }
}
