package io.evenjoin.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.filter.UnroutedRows;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.round.Rounds;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.task.WorkUnit;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An aggregated join whose mappers have only counted the rows without a partner, so that a unit scans them again. */
class UnroutedRowsTest {
    private static final List<Row> PAIRED = rows(0, 100);
    private static final List<Row> UNPAIRED = rows(100, 150);
    private static final Table.FileSplit SHORTER = new Table.FileSplit(rows(100, 149));

    @TempDir
    Path spills;

    @ParameterizedTest
    @EnumSource(names = {"LEFT", "FULL"})
    void theyAreInTheResult(JoinType type) {
        assertThat(rowsOfJoin(type, scan -> scan)).isEqualTo(150);
    }

    @ParameterizedTest
    @EnumSource(names = {"LEFT", "FULL", "ANTI"})
    void aScanThatMissesCountedRowsFailsTheJoin(JoinType type) {
        assertThatThrownBy(() -> rowsOfJoin(
                        type, scan -> new WorkUnit.Scan(scan.fetch(), scan.side(), SHORTER, scan.rowsToPad())))
                .hasMessageContaining("rows without a partner were not read again");
    }

    @ParameterizedTest
    @EnumSource(names = {"LEFT", "FULL", "ANTI"})
    void evenIfItsTaskDoesNotNotice(JoinType type) {
        assertThatThrownBy(() -> rowsOfJoin(
                        type,
                        scan -> new WorkUnit.Scan(
                                scan.fetch(),
                                scan.side(),
                                SHORTER,
                                SHORTER.rows().size())))
                .hasMessageContaining("rows that were counted were not scanned");
    }

    private long rowsOfJoin(JoinType type, UnaryOperator<WorkUnit.Scan> inTask) {
        Job job = new Job(
                        type,
                        Condition.NONE,
                        false,
                        new Tuning(4, 64 << 20, 16, 64, 64, 4),
                        Both.of(side -> Table.evenlySplit(PAIRED, 4)))
                .aggregated();
        MemoryCluster cluster = new MemoryCluster(job, new double[] {1, 1, 1, 1}, new Random(1), spills, output -> {});
        cluster.alterScans(inTask);
        UnroutedRows counted = new UnroutedRows(
                Side.LEFT, new Table.FileSplit(UNPAIRED), UNPAIRED.size(), PAIRED.size(), UnroutedRows.Padded.NONE);
        Rounds.run(
                new Planner(job.spec(), Both.of(side -> 60.0)),
                job.profile(),
                cluster,
                cluster.accounting(),
                () -> List.of(counted));
        return cluster.rowsCounted();
    }

    private static List<Row> rows(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(id -> new Row((long) id, 0, id, 0, 0))
                .toList();
    }
}
