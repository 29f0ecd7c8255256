package io.evenjoin.spark.execution.lineage;

import io.evenjoin.spark.shim.MapTaskReports;
import java.io.Serializable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkContext;
import org.apache.spark.util.AccumulatorV2;
import org.apache.spark.util.CollectionAccumulator;

/**
 * Records the shuffles of Spark's in which all attempts of each map task have sent the same rows to each partition.
 * Such a shuffle has only ever had one content, so it does not matter what it has lost, or when it was read.
 *
 * <p>The scheduler takes an attempt's report before it registers the attempt's output. So no task can read rows that are
 * not on record.
 */
public final class RepeatedShuffles {
    private static final Map<ShuffleDependency<?, ?, ?>, History> HISTORIES = new WeakHashMap<>();

    /** What a successful attempt of a map task has sent. */
    public record Report(int stage, int mapper, long checksum) implements Serializable {}

    private static final class History {
        final Map<Integer, Long> checksums = new HashMap<>();
        boolean isInDoubt;
    }

    private RepeatedShuffles() {}

    /** The accumulator to which the map tasks of one shuffle add their reports. */
    public static CollectionAccumulator<Report> reports(SparkContext spark) {
        Reports reports = new Reports(spark);
        spark.register(reports);
        return reports;
    }

    /** False if two attempts have differed, or if its map tasks do not report. */
    public static synchronized boolean hasOneContent(ShuffleDependency<?, ?, ?> shuffle) {
        History history = HISTORIES.get(shuffle);
        return history != null && !history.isInDoubt;
    }

    /** For a shuffle whose content may be a mixture, so that its readers are stale even if no attempt has differed yet. */
    static synchronized void doubt(ShuffleDependency<?, ?, ?> shuffle) {
        historyOf(shuffle).isInDoubt = true;
    }

    private static synchronized void note(ShuffleDependency<?, ?, ?> shuffle, Report report) {
        History history = historyOf(shuffle);
        long first = history.checksums.computeIfAbsent(report.mapper, any -> report.checksum);
        history.isInDoubt |= first != report.checksum;
    }

    private static History historyOf(ShuffleDependency<?, ?, ?> shuffle) {
        return HISTORIES.computeIfAbsent(shuffle, any -> new History());
    }

    /** Tasks get a plain copy. A job that samples the rows for the bounds of ranges writes no shuffle, and does not count. */
    private static final class Reports extends CollectionAccumulator<Report> {
        private static final long serialVersionUID = 1;

        private final transient SparkContext spark;

        Reports(SparkContext spark) {
            this.spark = spark;
        }

        @Override
        public void merge(AccumulatorV2<Report, List<Report>> ofTask) {
            for (Report report : ofTask.value()) {
                MapTaskReports.shuffleOf(spark, report.stage).ifPresent(shuffle -> note(shuffle, report));
            }
        }
    }
}
