package io.evenjoin.core.round;

import static io.evenjoin.core.error.CountCheck.require;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.filter.UnroutedRows;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.report.PackedRowCounts;
import io.evenjoin.core.report.RowCounts;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.WorkUnit;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Counts the job's rows from the results of the winning attempts, and fails the job unless the counts reconcile. For
 * each round it checks that:
 *
 * <ul>
 *   <li>the rows that it routed are those that the previous round deferred;
 *   <li>the buckets received all that was routed to them;
 *   <li>the units of a broadcast join scanned as many rows as were counted, and each had the whole small side;
 *   <li>the mappers got all the rows that may have a partner, and the others were padded if the join keeps them;
 *   <li>the hot keys' tiles cover exactly their products, less what a band rules out;
 *   <li>the packed keys' chunks hold exactly their rows;
 *   <li>each row that may need padding was padded, found not to need it, or deferred, exactly once.
 * </ul>
 *
 * Each task has already checked its own pairs, and the commit compares these totals with the files.
 */
public final class RowAccounting {
    private final JoinSpec spec;
    private final WorkerLoads loads = new WorkerLoads();
    private final List<HotKey> hotKeys = new ArrayList<>();
    private final Map<KeyPath, Long> pairs = new EnumMap<>(KeyPath.class);
    private final List<ShuffleCounts> rounds = new ArrayList<>();
    private final long[] undecidedRows = new long[2];
    private final long[] rowsDeferred = new long[2];
    private final long[] unroutedRows = new long[2];
    private BigInteger uncoveredPairs = BigInteger.ZERO;
    private long expectedBucketRows;
    private long expectedScannedRows;
    private long expectedPackedRows;
    private PackedRowCounts packed = PackedRowCounts.NONE;
    private long unpairedRows;
    private long spilledBytes;
    private long sentBytes;
    private long scannedBytes;
    private long unroutedBytes;
    private boolean countsOutputAtOnce;

    public RowAccounting(JoinSpec spec) {
        this.spec = spec;
    }

    void beginRound(ShuffleCounts counts) {
        for (Side side : Side.values()) {
            long routed = counts.rowsRead(side) - counts.rowsDropped(side);
            boolean mayBeReduced = side == Side.RIGHT && spec.band().asOf();
            if (!rounds.isEmpty() && !spec.dropsRepeats(side) && !mayBeReduced) {
                require(rowsDeferred[side.ordinal()] - routed, side + " deferred rows were not routed again");
            }
            undecidedRows[side.ordinal()] = routed;
            rowsDeferred[side.ordinal()] = 0;
        }
        rounds.add(counts);
        loads.addRouting(counts);
    }

    /** Counts the first of two passes as load, and checks that the second read every row. */
    void routedTwice(ShuffleCounts first, ShuffleCounts second) {
        for (Side side : Side.values()) {
            require(first.rowsRead(side) - second.rowsRead(side), side + " rows were not routed a second time");
        }
        loads.addRouting(first);
    }

    void bucketed(long rows) {
        expectedBucketRows += rows;
    }

    /**
     * Expects the units of a broadcast join to scan {@code largeRows} rows, and to join them with all
     * {@code smallRows}.
     */
    void broadcast(Side large, long largeRows, long smallRows) {
        unroutedRows[large.ordinal()] = largeRows;
        expectedScannedRows += largeRows;
        undecidedRows[large.ordinal()] += largeRows;
        uncoveredPairs = uncoveredPairs.add(BigInteger.valueOf(largeRows).multiply(BigInteger.valueOf(smallRows)));
    }

    /** Counts the rows that were read but not routed, and expects units to scan those that are yet to be padded. */
    void unrouted(List<UnroutedRows> bySplit) {
        for (UnroutedRows rows : bySplit) {
            unroutedRows[rows.side().ordinal()] += rows.rows();
            long padded = (long) rows.padded().output().rows();
            require(
                    (UnroutedRows.arePaddedByMappers(spec, rows.side()) ? rows.rows() : 0) - padded,
                    "rows were not padded by their mapper");
            if (padded > 0) {
                unpairedRows += padded;
                loads.addOutput(rows.padded().worker(), rows.padded().output());
            }
            if (rows.areScannedAgain(spec)) {
                expectedScannedRows += rows.rows();
                undecidedRows[rows.side().ordinal()] += rows.rows();
            } else {
                unroutedBytes += (long) rows.volume().bytes();
            }
        }
        bySplit.stream()
                .collect(Collectors.groupingBy(UnroutedRows::side, Collectors.summingLong(UnroutedRows::keptRows)))
                .forEach((side, kept) ->
                        require(kept - rounds.get(0).rowsRead(side), side + " rows with a partner were not routed"));
    }

    void tiled(HotKey key, BigInteger prunedPairs) {
        hotKeys.add(key);
        uncoveredPairs = uncoveredPairs.add(key.pairs()).subtract(prunedPairs);
    }

    void packed(HotKey key) {
        hotKeys.add(key);
        expectedPackedRows += key.leftRows() + key.rightRows();
        packed = packed.plus(new PackedRowCounts(0, key.pairs()));
    }

    /** Counts rows whose padding is decided: they were emitted unpaired, or need not be. */
    void decided(Side side, long rows) {
        undecidedRows[side.ordinal()] -= rows;
    }

    void deferred(Side side, long rows) {
        undecidedRows[side.ordinal()] -= rows;
        rowsDeferred[side.ordinal()] += rows;
    }

    void joined(String worker, WorkUnit unit, TileOutcome outcome) {
        Both<TileOutcome.Rows> rows = outcome.rows();
        for (Side side : Side.values()) {
            decided(side, rows.on(side).unpaired() + rows.on(side).omitted());
            deferred(side, rows.on(side).deferred());
        }
        if (unit instanceof WorkUnit.Chunks chunks && !outcome.remainder().exists()) {
            uncoveredPairs = uncoveredPairs.subtract(
                    BigInteger.valueOf(chunks.share().area(rows.map(TileOutcome.Rows::received))));
        } else if (unit instanceof WorkUnit.Bucket) {
            expectedBucketRows -= outcome.rowsReceived();
        } else if (unit instanceof WorkUnit.Scan scan) {
            expectedScannedRows -= rows.on(scan.side()).received();
            uncoveredPairs = uncoveredPairs.subtract(
                    BigInteger.valueOf(rows.left().received() * rows.right().received()));
        } else if (unit instanceof WorkUnit.Packed) {
            expectedPackedRows -= outcome.packed().stored();
        }
        if (!spec.isLazy() || countsOutputAtOnce) {
            emitted(worker, unit, outcome);
        }
    }

    /** Counts the load of a unit that ran without output, for its estimate or its matches. */
    void ranAhead(String worker, WorkUnit unit, TileOutcome outcome) {
        spilledBytes += outcome.spilledBytes();
        sentBytes += rounds.get(unit.fetch().round() - 1).bytesSent(unit.fetch(), worker);
        loads.add(
                worker,
                new WorkerLoads.Load(outcome.rowsReceived(), 0, unit.fetch().bytes(), 0));
    }

    /** For a join that is planned as a lazy one, but runs its units during the rounds. */
    public void countOutputAtOnce() {
        countsOutputAtOnce = true;
    }

    /**
     * Counts a unit's output and load. For a lazy join the consumer calls this, since the units run only after the
     * rounds.
     */
    public void emitted(String worker, WorkUnit unit, TileOutcome outcome) {
        unpairedRows +=
                outcome.rows().left().unpaired() + outcome.rows().right().unpaired();
        packed = packed.plus(outcome.packed());
        pairs.merge(
                unit instanceof WorkUnit.Chunks chunks ? chunks.path() : KeyPath.COLD, outcome.pairs(), Math::addExact);
        scannedBytes += outcome.bytesScanned();
        spilledBytes += outcome.spilledBytes();
        sentBytes += rounds.get(unit.fetch().round() - 1).bytesSent(unit.fetch(), worker);
        loads.addUnit(worker, unit, outcome);
    }

    void endRound() {
        require(expectedBucketRows, "rows routed to buckets were not received");
        require(expectedScannedRows, "rows that were counted were not scanned");
        require(uncoveredPairs, "pairs of hot keys were in no tile");
        require(expectedPackedRows, "rows of packed keys were not stored");
        for (Side side : Side.values()) {
            if (spec.type().tracksMatches(side)) {
                require(undecidedRows[side.ordinal()], side + " rows had no owner for their padding");
            }
        }
    }

    public WorkerLoads loads() {
        return loads;
    }

    public RowCounts counts() {
        return RowCounts.ofJoin(
                rowsRead(Side.LEFT),
                rowsRead(Side.RIGHT),
                pairs.getOrDefault(KeyPath.HOT_IN_BOTH, 0L),
                pairs.getOrDefault(KeyPath.HOT_IN_ONE, 0L),
                pairs.getOrDefault(KeyPath.COLD, 0L),
                unpairedRows,
                packed);
    }

    /** Returns the rows of each side that were read but not routed. */
    public Both<Long> unroutedRows() {
        return Both.of(side -> unroutedRows[side.ordinal()]);
    }

    private long rowsRead(Side side) {
        return rounds.get(0).rowsRead(side) + unroutedRows[side.ordinal()];
    }

    /** Returns the hot keys of all rounds, heaviest first. */
    public List<HotKey> hotKeys() {
        return hotKeys.stream().sorted(HotKey.HEAVIEST_FIRST).toList();
    }

    public int rounds() {
        return rounds.size();
    }

    public long spilledBytes() {
        return spilledBytes;
    }

    /**
     * Returns the bytes sent, divided by those of a plain hash shuffle, which sends each row once.
     *
     * @param refetchedBytes the bytes that the mappers of later rounds fetched from other workers
     */
    public double sentRatio(long refetchedBytes) {
        long plain = rounds.get(0).bytesRouted() + scannedBytes + unroutedBytes;
        return plain == 0 ? 1 : (double) (sentBytes + refetchedBytes) / (double) plain;
    }
}
