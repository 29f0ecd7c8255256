package io.evenjoin.spark.shuffle;

import io.evenjoin.core.shuffle.MapReport;
import io.evenjoin.core.shuffle.ShuffleCounts;
import java.io.Serializable;
import org.apache.spark.util.AccumulatorV2;

/**
 * Carries each mapper's report to the driver; a map task has no result of its own to put it in. Spark delivers every
 * successful attempt's, and {@link ShuffleCounts} counts each mapper once.
 */
public final class MapReports extends AccumulatorV2<MapReports.Entry, MapReports.Entry> {
    private static final long serialVersionUID = 1;

    /** On the driver only. */
    private final transient ShuffleCounts counts;

    /** In a task only. */
    private volatile Entry entry;

    public record Entry(String worker, MapReport report) implements Serializable {}

    public MapReports(ShuffleCounts counts) {
        this.counts = counts;
    }

    @Override
    public void add(Entry added) {
        entry = added;
    }

    @Override
    public void merge(AccumulatorV2<Entry, Entry> ofTask) {
        if (!ofTask.isZero()) {
            counts.add(ofTask.value().worker(), ofTask.value().report());
        }
    }

    @Override
    public Entry value() {
        return entry;
    }

    @Override
    public boolean isZero() {
        return entry == null;
    }

    @Override
    public MapReports copy() {
        MapReports copy = new MapReports(counts);
        copy.entry = entry;
        return copy;
    }

    @Override
    public void reset() {
        entry = null;
    }
}
