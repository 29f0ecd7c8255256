package io.evenjoin.core.stream;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.report.KeysFirstReport;
import io.evenjoin.core.spec.JoinType;
import java.io.Serializable;

/**
 * Which side a streamed join builds its table of, and which keys it routes all the same.
 *
 * @param parts how many parts the table's index has, each of which one thread builds
 * @param maxTableBytes the most memory for the table. The sides are shuffled if it proves larger.
 * @param maxPartners a key is routed if the table has more rows or bytes of it than this
 * @param hotHashes the keys that are frequent in the streamed side, which are routed if the table has two rows of them
 * @param matchedShare the estimated part of the streamed rows that has a partner
 */
public record StreamPlan(
        Side built, int parts, long maxTableBytes, Volume maxPartners, long[] hotHashes, double matchedShare)
        implements Serializable {
    /** If more rows than this are kept, it is quicker to decode them all than to choose them first. */
    private static final double MAX_SELECTED_SHARE = 0.7;

    private static final double NEARLY_ALL = 0.98;

    /** Larger tasks would save little more of their fixed costs, and would end less evenly. */
    private static final int MAX_SCANNED_PER_ROUTED = 4;

    /** The rows with a partner may lie together. With fewer tasks than this, theirs would end long after the others. */
    private static final int MIN_TASKS_PER_CORE = 6;

    public Side streamed() {
        return built.other();
    }

    public KeysFirstReport report(Both<Long> unroutedRows) {
        return new KeysFirstReport(
                built.of("left", "right") + KeysFirstReport.TABLE, unroutedRows.left(), unroutedRows.right());
    }

    /** Whether the result is expected to have every row of most of the streamed side's row groups. */
    public boolean keepsEveryRow(JoinType type) {
        return type.emitsPairs() && (type.keepsUnmatched(streamed()) || matchedShare >= NEARLY_ALL);
    }

    /** The estimated part of the streamed rows that is in the result. */
    public double keptShare(JoinType type) {
        return !type.keepsUnmatched(streamed()) ? matchedShare : type.emitsPairs() ? 1 : 1 - matchedShare;
    }

    /** Whether the streamed side's keys are looked up before its other columns are decoded. */
    public boolean selects(JoinType type) {
        return !type.keepsUnmatched(streamed()) && matchedShare <= MAX_SELECTED_SHARE;
    }

    /**
     * See {@link io.evenjoin.core.spec.Tuning#scannedPerRouted}.
     *
     * @param tasksPerCore of a scan that routes all the streamed side's rows
     */
    public int scannedPerRouted(JoinType type, int tasksPerCore) {
        int most = selects(type) && matchedShare * MAX_SCANNED_PER_ROUTED <= 1 ? MAX_SCANNED_PER_ROUTED : 1;
        return Math.max(1, Math.min(most, tasksPerCore / MIN_TASKS_PER_CORE));
    }
}
