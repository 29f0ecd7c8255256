package io.evenjoin.core.task;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.spec.HostShuffle;
import io.evenjoin.core.spec.Tuning;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** How finely the scan of one side is divided. */
public final class ScanTasks {
    /** A task is left whole up to this many times a core's share of its side. */
    private static final double TOLERATED_SHARES = 1.5;

    /** A piece is planned at half a share, since the rows may lie unevenly within the task too. */
    private static final int PIECES_PER_SHARE = 2;

    /** Bounds what a failure repeats, and how long the last task keeps the others waiting. */
    private static final long MAX_TASK_ROWS = 16_000_000;

    /** However little memory a task has, smaller mappers would cost more in blocks than they save in spills. */
    private static final long MIN_MAPPER_BYTES = 256 << 20;

    private static final int SLOW_TASKS_PER_CORE = 8;

    /** A mapper may write a file, which should be worth having. */
    private static final long MIN_SLOW_TASK_ROWS = 100_000;

    /** With eight buckets for each core, this leaves 512 rows in a shuffle block. */
    private static final long MIN_SLOW_TASK_ROWS_PER_CORE = 4096;

    /** A side is much larger than the other if it has this many times the rows and the bytes. */
    private static final int MUCH_LARGER = 8;

    private ScanTasks() {}

    /**
     * Returns the tuning for a sample of a side's keys. A sample routes nothing, so its tasks may be large in bytes, and
     * a large task leaves out most of its row groups. That blurs the estimate of how many rows of the <i>other</i> side
     * have a partner. So it is done only if the other side is too small to matter.
     */
    public static Tuning forSample(Volume side, Volume other, Tuning tuning) {
        return other.times(MUCH_LARGER).exceeds(side) ? tuning : tuning.withScannedPerRouted(Integer.MAX_VALUE);
    }

    /**
     * Returns how many tasks for each core a side is worth if its rows take far longer than reading them. A scan task
     * cannot give up its core, so other jobs wait for a whole one, and so does the stage for a slow worker.
     */
    public static int perCoreForSlowRows(long rows, Tuning tuning) {
        long leastRows = Math.max(MIN_SLOW_TASK_ROWS, MIN_SLOW_TASK_ROWS_PER_CORE * tuning.cores());
        return (int) Math.min(SLOW_TASKS_PER_CORE, rows / leastRows / tuning.cores());
    }

    /** Returns how many tasks scan a side of this size. */
    public static int count(Volume side, int fewestPerCore, Tuning tuning) {
        Volume largest = new Volume(
                (double) Math.min(MAX_TASK_ROWS, tuning.maxTaskRows()),
                maxMapperBytes(tuning) * tuning.scannedPerRouted());
        long perCore = Math.max(fewestPerCore, 1 + (long) side.over(largest.times(tuning.cores())));
        return (int) Math.min(perCore * tuning.cores(), 1 + (long) side.over(tuning.minTask()));
    }

    /** The most bytes of rows for a mapper. Spark's sorter holds that much, and would write more to disk twice. */
    public static double maxMapperBytes(Tuning tuning) {
        return tuning.hostShuffle().mode() == HostShuffle.Mode.OFF
                ? Double.POSITIVE_INFINITY
                : (double) Math.max(MIN_MAPPER_BYTES, tuning.taskMemoryBytes() / 2);
    }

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

    /**
     * Where tasks were cut again for what a filter keeps, the pieces have few rows, but only they read the other columns. So
     * within their stage, the tasks count with the bytes that they keep.
     *
     * @param keptRows those of each task before the cut
     */
    public static List<TaskCost> byKeptBytes(List<TaskCost> scans, List<Long> keptRows, Tuning tuning) {
        List<Integer> pieces = pieces(
                keptRows.stream().map(rows -> new Volume((double) rows, 0)).toList(), tuning);
        List<Long> kept = IntStream.range(0, pieces.size())
                .boxed()
                .flatMap(task -> Collections.nCopies(pieces.get(task), keptRows.get(task) / pieces.get(task)).stream())
                .toList();
        if (kept.size() == keptRows.size() || kept.size() != scans.size()) {
            return scans;
        }
        return IntStream.range(0, scans.size())
                .mapToObj(task -> {
                    TaskCost scan = scans.get(task);
                    double share = (double) kept.get(task) / (double) Math.max(1, scan.rows());
                    return new TaskCost(scan.rows(), 0, share * scan.bytes(), scan.certain(), scan.locations());
                })
                .toList();
    }
}
