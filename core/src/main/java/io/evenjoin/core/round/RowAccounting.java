package io.evenjoin.core.round;

import static io.evenjoin.core.error.CountCheck.require;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.filter.UnroutedRows;
import io.evenjoin.core.filter.UnroutedRows.Padded;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.report.PackedRowCounts;
import io.evenjoin.core.report.RowCounts;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.shuffle.Wave;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.stream.SplitTally;
import io.evenjoin.core.stream.UnpairedTableRows;
import io.evenjoin.core.task.WorkUnit;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Counts the job's rows from the results of the winning attempts, and fails the job unless the counts reconcile. For
 * each round it checks that:
 *
 * <ul>
 *   <li>the rows that it routed are those that the previous round deferred;
 *   <li>the buckets received all that was routed to them;
 *   <li>the mappers of a streamed join wrote all that they joined, and routed the rest;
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
    /** Those of the present wave. */
    private final List<ShuffleCounts> rounds = new ArrayList<>();

    private final long[] undecidedRows = new long[2];
    private final long[] rowsDeferred = new long[2];
    private final long[] unroutedRows = new long[2];
    private BigInteger uncoveredPairs = BigInteger.ZERO;
    private long expectedBucketRows;
    private long expectedScannedRows;
    private long expectedPackedRows;
    /** The output that no unit reports. */
    private RowCounts output = RowCounts.NONE;
    /** The rows that all waves have routed, and what their units have emitted. */
    private RowCounts ofRoutedRows = RowCounts.NONE;
    /** The first routing of the present wave, and of the first wave. Each is null until it has run. */
    private ShuffleCounts scan;

    private ShuffleCounts firstScan;
    private Wave wave = Wave.ALL;
    private int waves;
    private int mostRounds;
    private long routedBytes;
    private long spilledBytes;
    private long sentBytes;
    private long scannedBytes;
    private long unroutedBytes;
    private boolean countsOutputAtOnce;

    public RowAccounting(JoinSpec spec) {
        this.spec = spec;
    }

    void beginWave(Wave next) {
        wave = next;
        waves++;
        rounds.clear();
        scan = null;
    }

    void beginRound(ShuffleCounts counts) {
        if (rounds.isEmpty()) {
            scan = Objects.requireNonNullElse(scan, counts);
            firstScan = Objects.requireNonNullElse(firstScan, scan);
            routedBytes += counts.bytesRouted();
            Both<Long> firstRouted =
                    Both.of(side -> wave.repeats(side) && wave.part() > 0 ? 0 : counts.rowsRouted(side));
            ofRoutedRows = ofRoutedRows.plus(RowCounts.NONE.withInput(firstRouted.left(), firstRouted.right()));
        }
        for (Side side : Side.values()) {
            long routed = counts.rowsRouted(side);
            boolean mayBeReduced = side == Side.RIGHT && spec.band().asOf();
            if (!rounds.isEmpty() && !spec.dropsRepeats(side) && !mayBeReduced) {
                require(rowsDeferred[side.ordinal()] - routed, side + " deferred rows were not routed again");
            }
            undecidedRows[side.ordinal()] = routed;
            rowsDeferred[side.ordinal()] = 0;
        }
        rounds.add(counts);
        mostRounds = Math.max(mostRounds, rounds.size());
        loads.addRouting(counts);
    }

    /** Counts the first of two passes as load, and checks that the second read every row. */
    void routedTwice(ShuffleCounts first, ShuffleCounts second) {
        for (Side side : Side.values()) {
            require(
                    first.rowsRead(side) - first.rowsOfOtherKeys(side) - second.rowsRead(side),
                    side + " rows were not routed a second time");
        }
        scan = first;
        loads.addRouting(first);
    }

    void bucketed(long rows) {
        expectedBucketRows += rows;
    }

    /** Counts the rows that were read but not routed, and expects units to scan those that are yet to be padded. */
    void unrouted(List<UnroutedRows> bySplit) {
        // Every wave leaves out the same rows.
        for (UnroutedRows rows : waves > 1 ? List.<UnroutedRows>of() : bySplit) {
            unroutedRows[rows.side().ordinal()] += rows.rows();
            long padded = (long) rows.padded().output().rows();
            require(
                    (UnroutedRows.arePaddedByMappers(spec, rows.side()) ? rows.rows() : 0) - padded,
                    "rows were not padded by their mapper");
            output = output.plus(RowCounts.ofPadding(padded));
            if (padded > 0 && !rows.padded().isFromEarlierRun()) {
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
                        require(kept - scan.rowsRead(side), side + " rows with a partner were not routed"));
    }

    /**
     * Counts what the mappers of a streamed join have done besides routing. Each of their workers has
     * also read the whole table. Call it once the first round has begun.
     */
    public void streamed(Side side, Volume table, Collection<SplitTally> byMapper, List<Padded> written) {
        Both<Long> read = Both.of(each ->
                each == side ? byMapper.stream().mapToLong(SplitTally::read).sum() : (long) table.rows());
        for (Side each : Side.values()) {
            long routed =
                    byMapper.stream().mapToLong(rows -> rows.routed().on(each)).sum();
            require(routed - rounds.get(0).rowsRead(each), each + " rows with many partners were not routed");
            unroutedRows[each.ordinal()] = read.on(each) - routed;
        }
        long paired = byMapper.stream().mapToLong(SplitTally::pairs).sum();
        long unpaired = byMapper.stream().mapToLong(SplitTally::unpaired).sum();
        output = output.plus(RowCounts.ofJoin(0, 0, 0, 0, paired, unpaired, PackedRowCounts.NONE));
        wrote(paired + unpaired, written);
        List<ShuffleCounts.MapperInput> mappers = rounds.get(0).mapperLoads();
        mappers.stream()
                .map(ShuffleCounts.MapperInput::worker)
                .distinct()
                .forEach(worker -> loads.addInput(worker, table));
        long allBytes = (long) table.bytes()
                + mappers.stream().mapToLong(ShuffleCounts.MapperInput::bytes).sum();
        unroutedBytes += Math.max(0, allBytes - rounds.get(0).bytesRouted());
    }

    /** Counts the unpaired rows of a streamed join's table. */
    public void paddedTable(List<UnpairedTableRows> planned, List<Padded> written) {
        long rows = planned.stream()
                .mapToLong(split -> split.ids().getLongCardinality())
                .sum();
        output = output.plus(RowCounts.ofPadding(rows));
        wrote(rows, written);
    }

    private void wrote(long rows, List<Padded> written) {
        require(
                rows
                        - written.stream()
                                .mapToLong(task -> (long) task.output().rows())
                                .sum(),
                "streamed rows were not written");
        written.stream()
                .filter(task -> !task.isFromEarlierRun())
                .forEach(task -> loads.addOutput(task.worker(), task.output()));
    }

    void tiled(HotKey key, BigInteger prunedPairs) {
        hotKeys.add(key);
        tiledAgain(key, prunedPairs);
    }

    /** For the rest of a key that the report already has. */
    void tiledAgain(HotKey key, BigInteger prunedPairs) {
        uncoveredPairs = uncoveredPairs.add(key.pairs()).subtract(prunedPairs);
    }

    void packed(HotKey key) {
        hotKeys.add(key);
        expectedPackedRows += key.leftRows() + key.rightRows();
        output = output.plus(RowCounts.ofJoin(0, 0, 0, 0, 0, 0, new PackedRowCounts(0, key.pairs())));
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
            require(
                    wave.repeats(side) ? rows.on(side).unpaired() : 0,
                    "rows of a divided key had no partner in one of its waves");
        }
        if (unit instanceof WorkUnit.Chunks chunks && !outcome.remainder().exists()) {
            uncoveredPairs = uncoveredPairs.subtract(
                    BigInteger.valueOf(chunks.share().area(rows.map(TileOutcome.Rows::received))));
        } else if (unit instanceof WorkUnit.Bucket) {
            expectedBucketRows -= outcome.rowsReceived();
        } else if (unit instanceof WorkUnit.Scan scan) {
            expectedScannedRows -= rows.on(scan.side()).received();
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
        ofRoutedRows = ofRoutedRows.plus(outputOf(unit, outcome));
        scannedBytes += outcome.bytesScanned();
        spilledBytes += outcome.spilledBytes();
        sentBytes += rounds.get(unit.fetch().round() - 1).bytesSent(unit.fetch(), worker);
        loads.addUnit(worker, unit, outcome);
    }

    static RowCounts outputOf(WorkUnit unit, TileOutcome outcome) {
        KeyPath path = unit instanceof WorkUnit.Chunks chunks ? chunks.path() : KeyPath.COLD;
        return RowCounts.ofJoin(
                0,
                0,
                path == KeyPath.HOT_IN_BOTH ? outcome.pairs() : 0,
                path == KeyPath.HOT_IN_ONE ? outcome.pairs() : 0,
                path == KeyPath.COLD ? outcome.pairs() : 0,
                outcome.rows().left().unpaired() + outcome.rows().right().unpaired(),
                outcome.packed());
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
        return output.plus(ofRoutedRows).withInput(rowsRead(Side.LEFT), rowsRead(Side.RIGHT));
    }

    /** Returns how many rows the waves so far have routed, and what their units have emitted. */
    public RowCounts ofRoutedRows() {
        return ofRoutedRows;
    }

    /** Returns how many rows the present wave would have routed if it had all keys. */
    public long routableRows(Side side) {
        return rounds.get(0).rowsRouted(side) + scan.rowsOfOtherKeys(side);
    }

    /** Returns the rows of each side that were read but not routed. */
    public Both<Long> unroutedRows() {
        return Both.of(side -> unroutedRows[side.ordinal()]);
    }

    private long rowsRead(Side side) {
        return firstScan.rowsRead(side) + unroutedRows[side.ordinal()];
    }

    /** Returns the hot keys of all rounds, heaviest first. */
    public List<HotKey> hotKeys() {
        return hotKeys.stream().sorted(HotKey.HEAVIEST_FIRST).toList();
    }

    public int rounds() {
        return mostRounds;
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
        long plain = routedBytes + scannedBytes + unroutedBytes;
        return plain == 0 ? 1 : (double) (sentBytes + refetchedBytes) / (double) plain;
    }
}
