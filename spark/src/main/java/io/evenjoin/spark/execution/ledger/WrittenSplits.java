package io.evenjoin.spark.execution.ledger;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.progress.FinishedSplits;
import io.evenjoin.core.report.RowCounts;
import io.evenjoin.spark.projection.ProjectionPlan.Projected;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells a {@link Resumption} of each split whose mapper has written its rows, while the others still run. */
public final class WrittenSplits<R> {
    private final MapperOutput<Projected<R>> output;
    private final Resumption<R> resumption;
    private final FileLedger<Projected<R>> ledger;
    private final Set<Long> ids;
    private RowCounts rows;
    private boolean areAll;

    public WrittenSplits(MapperOutput<Projected<R>> output, FileLedger<Projected<R>> ledger, Resumption<R> resumption) {
        this.ledger = ledger;
        this.output = output;
        this.resumption = resumption;
        ids = new HashSet<>(resumption.earlierSplits().ids());
        rows = resumption.earlierSplits().rows();
    }

    public void addFinished() {
        if (areAll) {
            return;
        }
        for (MapperOutput.Written<Projected<R>> task : ledger.takeUnrecorded(output.finished().stream()
                .filter(each -> output.splitId(each.task()).isPresent())
                .toList())) {
            ids.add(output.splitId(task.task()).orElseThrow());
            resumption.addSplits(List.of(count(task)), this::finished);
        }
    }

    /** Adds the rest once all mappers have run, and checks that those which wrote nothing left out what is in the files. */
    public void addAll() {
        RowCounts earlier = resumption.earlierSplits().rows();
        for (Side side : Side.values()) {
            requireSame(side.of(earlier.left(), earlier.right()) == output.unwrittenRows(side), "rows in its splits");
        }
        addFinished();
        List<R> rest = ledger.takeUnrecorded(output.finished()).stream()
                .map(this::count)
                .toList();
        areAll = true;
        resumption.addSplits(rest, this::finished);
    }

    /** The error makes a write discard its record, and start over. */
    public static void requireSame(boolean isSame, String what) {
        if (!isSame) {
            throw new EvenJoinException(
                    ErrorCode.NOT_REPEATABLE,
                    "The join found other " + what + " than when it wrote a part of its result.",
                    "Run it again, while nothing changes its tables.");
        }
    }

    private R count(MapperOutput.Written<Projected<R>> task) {
        long padded = (long) task.padded().output().rows();

        rows = rows.plus(RowCounts.ofPadding(padded)
                .withInput(task.side().of(padded, 0L), task.side().of(0L, padded))
                .withProjected(task.result().addedRows()));
        return task.result().result();
    }

    private FinishedSplits finished() {
        return new FinishedSplits(areAll, areAll ? Set.of() : ids, rows);
    }
}
