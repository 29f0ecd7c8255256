package io.evenjoin.core.task;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.spec.Tuning;
import java.util.List;

/** How finely the scan of one side is divided, once it is known what its tasks hold. */
public final class ScanTasks {
    /** A task is left whole up to this many times a core's share of its side. */
    private static final double TOLERATED_SHARES = 1.5;

    /** A piece is planned at half a share, since the rows may lie unevenly within the task too. */
    private static final int PIECES_PER_SHARE = 2;

    private ScanTasks() {}

    /** Returns into how many pieces each task is to be cut. */
    public static List<Integer> pieces(List<Volume> tasks, Tuning tuning) {
        Volume share = tasks.stream()
                .reduce(Volume.NONE, Volume::plus)
                .times(1.0 / tuning.cores())
                .atLeast(tuning.minTask().times(PIECES_PER_SHARE));
        return tasks.stream()
                .map(task -> task.over(share))
                .map(shares -> shares > TOLERATED_SHARES ? (int) Math.ceil(PIECES_PER_SHARE * shares) : 1)
                .toList();
    }
}
