package io.evenjoin.spark.rerun;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.shim.MapOutputs;
import io.evenjoin.spark.shim.MapTaskReports;
import java.io.Serializable;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.util.AccumulatorV2;
import org.apache.spark.util.TaskCompletionListener;

/**
 * The driver's record of the rows that each map task of a shuffle has written. Nothing reads a shuffle before it has all
 * its outputs at once, so until then a task that runs again may give other rows.
 *
 * <pre>
 *   being written --- the last output ---> readable --- a task reports another checksum ---> changed
 * </pre>
 */
final class MapChecksums {
    private final SparkContext spark;
    private final Reporter reporter = new Reporter(this, Map.of());
    private final Map<Integer, Long> checksums = new HashMap<>();

    /** Null until a map task has ended. */
    private volatile ShuffleDependency<?, ?, ?> shuffle;

    private boolean isReadable;
    private boolean isFrozen;
    private volatile boolean hasChanged;

    record Run(int stage, int mapper, long checksum) implements Serializable {}

    MapChecksums(SparkContext spark) {
        this.spark = spark;
        MapTaskReports.register(reporter, spark);
    }

    Reporter reporter() {
        return reporter;
    }

    /** Returns whether a loss has changed the rows. In the stages that Spark submits from now on, a task that would change them fails. */
    boolean freeze() {
        synchronized (this) {
            isFrozen = true;
            // The last output may also have come from an executor that has left with notice.
            isReadable |= shuffle != null && MapOutputs.missing(shuffle).isEmpty();
        }
        return hasChanged && MapTaskReports.hasLoss(shuffle);
    }

    /** Spark registers the task's output just after this. */
    private synchronized void note(Run run, ShuffleDependency<?, ?, ?> written) {
        shuffle = written;
        if (isReadable) {
            if (checksums.getOrDefault(run.mapper, run.checksum) != run.checksum) {
                hasChanged = true;
            }
        } else {
            checksums.put(run.mapper, run.checksum);
            isReadable = checksums.size() == written.rdd().getNumPartitions()
                    && MapOutputs.missing(written).stream().allMatch(mapper -> mapper == run.mapper);
        }
    }

    private synchronized Map<Integer, Long> required() {
        return isFrozen && isReadable && MapTaskReports.hasLoss(shuffle) ? Map.copyOf(checksums) : Map.of();
    }

    static EvenJoinException changed() {
        return new EvenJoinException(
                ErrorCode.NOT_REPEATABLE,
                "A shuffle of a side that the query uses twice was lost, and had other rows when it was computed again.",
                "Run the query again. To rule this out, save that side to a table first.");
    }

    /** Carries the checksums that they must repeat to the map tasks, and each task's own back. */
    static final class Reporter extends AccumulatorV2<Run, Boolean> {
        private static final long serialVersionUID = 1;

        /** Null in a task. */
        private final transient MapChecksums record;

        private final Map<Integer, Long> required;
        private volatile Run run;

        private Reporter(MapChecksums record, Map<Integer, Long> required) {
            this.record = record;
            this.required = required;
        }

        /** A map task calls this after its last row, and so before its output counts. */
        void report(int mapper, long checksum) {
            Run own = new Run(TaskContext.get().stageId(), mapper, checksum);
            if (required.getOrDefault(mapper, checksum) != checksum) {
                add(own);
                throw changed();
            }
            TaskContext.get().addTaskCompletionListener((TaskCompletionListener) task -> {
                if (!task.isFailed() && !task.isInterrupted()) {
                    add(own);
                }
            });
        }

        /** Spark makes a copy for the tasks each time that it submits the stage. */
        @Override
        public Reporter copy() {
            Reporter copy = new Reporter(null, record == null ? required : record.required());
            copy.run = run;
            return copy;
        }

        /** A job that samples the rows for the bounds of ranges writes no shuffle, and does not count. */
        @Override
        public void merge(AccumulatorV2<Run, Boolean> task) {
            Run ended = ((Reporter) task).run;
            if (ended != null) {
                MapTaskReports.shuffleOf(record.spark, ended.stage).ifPresent(written -> record.note(ended, written));
            }
        }

        @Override
        public void add(Run own) {
            run = own;
        }

        @Override
        public void reset() {
            run = null;
        }

        @Override
        public boolean isZero() {
            return run == null;
        }

        @Override
        public Boolean value() {
            return !isZero();
        }
    }
}
