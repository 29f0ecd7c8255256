package io.evenjoin.core.stream;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.spec.JoinSpec;
import java.io.Serializable;
import java.util.Iterator;

/**
 * What would become of the rows of one streamed split. Their bytes are those of the columns that were read.
 *
 * @param joined the rows that would not be routed
 * @param matched those of them that have a candidate, once for each
 * @param partnerBytes the size of those candidates in the table
 */
public record PartnerCounts(Volume joined, long routedRows, Volume matched, double partnerBytes)
        implements Serializable {
    /** @param key the streamed side's, as its columns lie in these batches */
    public static PartnerCounts of(JoinSpec spec, SharedTable table, Key key, Iterator<Batch> batches) {
        Counter counter = new Counter(new TableProbe(spec, table), table);
        batches.forEachRemaining(batch -> counter.add(batch, key));
        return new PartnerCounts(counter.joined, counter.routedRows, counter.matched, (double) counter.partnerBytes);
    }

    /** Returns the same counts for rows that all have this many bytes. */
    PartnerCounts withWidth(double bytes) {
        Volume row = new Volume(1, bytes);
        return new PartnerCounts(row.times(joined.rows()), routedRows, row.times(matched.rows()), partnerBytes);
    }

    private static final class Counter {
        private final TableProbe probe;
        private final SharedTable table;
        private Volume joined = Volume.NONE;
        private Volume matched = Volume.NONE;
        private long routedRows;
        private long partnerBytes;

        Counter(TableProbe probe, SharedTable table) {
            this.probe = probe;
            this.table = table;
        }

        void add(Batch batch, Key key) {
            probe.lookUp(batch, key, count -> {
                matched = matched.plus(new Volume(count, (double) batch.sizeBytes(probe.rows, 0, count)));
                for (int i = 0; i < count; i++) {
                    partnerBytes += table.rowBytes(probe.ids[i]);
                }
            });
            long bytes = batch.sizeBytes(0, batch.rows()) - batch.sizeBytes(probe.routedRows, 0, probe.routedCount);
            joined = joined.plus(new Volume(batch.rows() - probe.routedCount, (double) bytes));
            routedRows += probe.routedCount;
        }
    }
}
