package io.evenjoin.core.stream;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Gatherer;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Words;
import io.evenjoin.core.join.PaddedBatches;
import io.evenjoin.core.join.PairFilter;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.result.Candidates;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * One task's join of a split with the {@link SharedTable}, a batch at a time. A streamed row meets all its partners at
 * once, and is padded here. A row of the table may match in any task, so its matches are only collected.
 *
 * <pre>
 *   batch --> candidates --> gather their partners --> compare the keys --> filter --> nearest --> pairs
 *         +-> rows with routed keys                                                            +-> padding
 * </pre>
 */
public final class StreamJoin {
    private static final int RECENT_PARTNERS = 8192;

    private final JoinSpec spec;
    private final PairFilter filter;
    private final SharedTable table;
    private final Side streamed;
    private final TableProbe probe;
    private final TableGatherer partners;
    private final Gatherer routed = new Gatherer();
    private final PaddedBatches padding;
    private final TableMatches tableMatches = new TableMatches();
    private final Both<Candidates.Marks> narrowerMatches;
    private final int[] pairRows;
    private final int[] pairPartners;
    private final int[] tableRows;

    /** By the low bits of an id, an index into {@code tableRows}. It may be stale, so it is checked. */
    private final int[] recent = new int[RECENT_PARTNERS];

    private boolean[] isMarked = {};
    private int[] unpairedRows = {};
    private long pairs;
    private long unpaired;

    public StreamJoin(JoinSpec spec, PairFilter filter, SharedTable table) {
        this(spec, filter, table, new TableGatherer(table));
    }

    StreamJoin(JoinSpec spec, PairFilter filter, SharedTable table, TableGatherer partners) {
        this.spec = spec;
        this.filter = filter;
        this.table = table;
        streamed = table.side.other();
        probe = new TableProbe(spec, table);
        this.partners = partners;
        padding = new PaddedBatches(spec, streamed);
        narrowerMatches = Both.of(side -> new Candidates.Marks(
                Stream.generate(BitSet::new).limit(spec.narrowerJoins()).toList(), 0));
        pairRows = new int[probe.rows.length];
        pairPartners = new int[pairRows.length];
        tableRows = new int[pairRows.length];
    }

    /**
     * Lists the rows that may have a partner, and returns their number.
     *
     * @param key the streamed side's, as its columns lie in this batch
     */
    public int select(Batch keys, Key key, int[] kept) {
        clearMarks(keys.rows());
        probe.lookUp(keys, key, count -> mark(probe.rows, count, true));
        mark(probe.routedRows, probe.routedCount, true);
        return list(keys.rows(), true, kept);
    }

    /**
     * Emits the batch's pairs in the order of its rows, and then its unpaired rows. Returns the rows whose keys are
     * routed, which it has not joined, as a batch that is valid until the next call.
     */
    public Batch join(Batch batch, Consumer<OutputBatch> output) {
        int count = joinUnrouted(batch, output);
        return count == batch.rows() ? batch : routed.gather(batch, probe.routedRows, 0, count);
    }

    /** The same, but returns only the number of the {@link #routedRows}. */
    int joinUnrouted(Batch batch, Consumer<OutputBatch> output) {
        clearMarks(batch.rows());
        narrowerMatches.on(streamed).byJoin().forEach(BitSet::clear);
        probe.lookUp(batch, spec.keys().on(streamed), count -> {
            for (int from = 0, to; from < count; from = to) {
                to = endOfFitting(from, count);
                pair(batch, from, to, output);
            }
        });
        if (spec.type().tracksMatches(streamed)) {
            boolean wanted = !spec.type().keepsUnmatched(streamed);
            mark(probe.routedRows, probe.routedCount, !wanted);
            int count = list(batch.rows(), wanted, unpairedRows);
            unpaired += count;
            padding.of(batch, unpairedRows, count).forEach(output);
        }
        if (spec.narrowerJoins() > 0 && spec.type().keepsUnmatched(streamed)) {
            // The padded rows have been offered. A matched one may have no partner in a narrower join.
            mark(probe.routedRows, probe.routedCount, false);
            padding.offered(batch, unpairedRows, list(batch.rows(), true, unpairedRows), narrowerMatches)
                    .forEach(output);
        }
        return probe.routedCount;
    }

    /** The id in the table of each row of the built side's batch, in the pairs that are being emitted. */
    public int[] tableRows() {
        return tableRows;
    }

    /** The positions that the rows had which {@link #join} has just returned. */
    public int[] routedRows() {
        return probe.routedRows;
    }

    public long pairs() {
        return pairs;
    }

    public long unpaired() {
        return unpaired;
    }

    /** Returns the ids of the table's rows that have matched, if the join's type tracks those. */
    public RoaringBitmap tableMatches() {
        return tableMatches.toBitmap();
    }

    /** Returns the end of the candidates whose partners make one batch. That is never within those of one row. */
    private int endOfFitting(int from, int count) {
        int end = from;
        for (long room = TableGatherer.batchBytes(spec.tuning()); end < count && room > 0; end++) {
            room -= table.rowBytes(probe.ids[end]);
        }
        while (end < count && probe.rows[end] == probe.rows[end - 1]) {
            end++;
        }
        return end;
    }

    private void pair(Batch batch, int from, int to, Consumer<OutputBatch> output) {
        System.arraycopy(probe.rows, from, pairRows, 0, to - from);
        Batch others = partners.gather(tableRows, 0, listDistinctPartners(from, to));
        IntFunction<RowPairs> first = count -> RowPairs.of(streamed, batch, pairRows, others, pairPartners, count);
        int count = CandidatePairs.retainEqualKeys(spec.keys(), first.apply(to - from));
        if (spec.filtered() && count > 0) {
            count = filter.retain(first.apply(count));
        }
        if (spec.band().asOf()) {
            count = CandidatePairs.retainNearest(spec.band(), first.apply(count));
        }
        mark(pairRows, count, true);
        if (spec.type().tracksMatches(table.side)) {
            tableMatches.add(tableRows, pairPartners, count);
        }
        if (spec.type().emitsPairs() && count > 0) {
            pairs += count;
            output.accept(first.apply(count));
            if (spec.narrowerJoins() > 0) {
                output.accept(new Candidates(first.apply(count), narrowerMatches));
            }
        }
    }

    /** A partner of several rows is gathered once, and so the writer encodes it once. Returns how many there are. */
    private int listDistinctPartners(int from, int to) {
        int count = 0;
        for (int i = from; i < to; i++) {
            int id = probe.ids[i];
            int index = recent[id & (RECENT_PARTNERS - 1)];
            if (index >= count || tableRows[index] != id) {
                index = count++;
                recent[id & (RECENT_PARTNERS - 1)] = index;
                tableRows[index] = id;
            }
            pairPartners[i - from] = index;
        }
        return count;
    }

    private void clearMarks(int rows) {
        if (isMarked.length < rows) {
            isMarked = new boolean[Math.max(rows, pairRows.length)];
            unpairedRows = new int[isMarked.length];
        }
        Arrays.fill(isMarked, 0, rows, false);
    }

    private void mark(int[] rows, int count, boolean value) {
        for (int i = 0; i < count; i++) {
            isMarked[rows[i]] = value;
        }
    }

    private int list(int rows, boolean wanted, int[] positions) {
        int unwanted = wanted ? 0 : 1;
        int count = 0;
        for (int row = 0; row < rows; row++) {
            positions[count] = row;
            count += (int) Words.getBit(isMarked, row) ^ unwanted;
        }
        return count;
    }
}
