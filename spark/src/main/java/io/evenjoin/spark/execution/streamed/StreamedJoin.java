package io.evenjoin.spark.execution.streamed;

import io.evenjoin.core.batch.BatchSource;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.filter.UnroutedRows;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.round.RowAccounting;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.stream.LoadedSplit;
import io.evenjoin.core.stream.PartnerCounts;
import io.evenjoin.core.stream.StreamLoads;
import io.evenjoin.core.stream.StreamPlan;
import io.evenjoin.core.stream.UnpairedTableRows;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.execution.ledger.MapperOutput;
import io.evenjoin.spark.execution.plan.JoinPlan;
import io.evenjoin.spark.execution.round.RoutedInput;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.execution.side.JoinInput;
import io.evenjoin.spark.execution.side.JoinInput.Coverage;
import io.evenjoin.spark.execution.split.SplitScan;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.stage.Scheduler;
import io.evenjoin.spark.stage.StageRunner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A join that builds a table of one side on each executor, and streams the other side past it. It shuffles only the keys
 * that have many rows in the table, which the rounds then join as usual.
 *
 * <pre>
 *   build --> (probe) --+--> route 1: joins and writes ---> join 1 ... --> pad table
 *                       +--> the ordinary shuffle, if the table does not fit or the load would be uneven
 * </pre>
 */
public final class StreamedJoin implements RoutedInput {
    private static final Logger LOG = LoggerFactory.getLogger(StreamedJoin.class);

    private final SparkContext spark;
    private final StageRunner runner;
    private final JoinSpec spec;
    private final Operands operands;
    private final Both<JoinInput> inputs;
    private final JoinPlan.Streamed choice;
    private final MapperOutput<?> output;
    private final CopyPolicy copying;
    private final Side streamed;
    private final InputScan builtSide;
    private final ExecutorTables tables;

    /** Has the tuning that decides the streamed side's splits. */
    private final JoinSpec scanSpec;

    // Set by build.
    private StreamedScan scan;
    private final List<TaskCost> costs = new ArrayList<>();
    private SplitScan splits;
    private InputScan toRoute;

    private StreamedJoin(
            StageRunner runner,
            JoinSpec spec,
            Operands operands,
            Both<JoinInput> inputs,
            JoinPlan.Streamed choice,
            MapperOutput<?> output) {
        spark = runner.spark();
        this.output = output;
        this.runner = runner;
        this.spec = spec;
        this.operands = operands;
        this.inputs = inputs;
        this.choice = choice;
        streamed = choice.stream().streamed();
        int fewestSplits = choice.workers() == 1 ? 1 : StreamLoads.MIN_SPLITS_PER_WORKER * choice.workers();
        CopyPolicy ofSinks = output.copyPolicy();
        boolean mayPay = ofSinks.mode() == CopyPolicy.Mode.ALWAYS
                || CopyPolicy.areEnough(choice.stream().keptShare(spec.type()), 1);
        copying = mayPay ? ofSinks : CopyPolicy.NEVER;
        boolean mayCopyWhole = copying.allows(streamed)
                && !inputs.on(streamed).isFiltered()
                && (ofSinks.mode() == CopyPolicy.Mode.ALWAYS || choice.stream().keepsEveryRow(spec.type()));
        int tasks = inputs.on(streamed)
                .sizesByPartition(spec.tuning())
                .map(List::size)
                .orElse(0);
        Tuning ofScan = spec.tuning()
                .withCores(Math.max(fewestSplits, spec.tuning().cores()))
                .withScannedPerRouted(choice.stream()
                        .scannedPerRouted(spec.type(), tasks / spec.tuning().cores()));
        scanSpec = spec.with(mayCopyWhole ? ofScan.withWholeRowGroups() : ofScan);
        Side built = streamed.other();
        builtSide = InputScan.of(built, inputs.on(built), operands.layouts().on(built), spec);
        tables = ExecutorTables.of(spec, choice.stream(), builtSide.partitions());
    }

    /**
     * Runs the stages before the routing. Returns nothing, and frees the table, if both sides must be shuffled after all.
     *
     * @param spec has the dictionaries
     */
    public static Optional<RoutedInput> open(
            StageRunner runner,
            JoinSpec spec,
            Operands operands,
            Both<JoinInput> inputs,
            JoinPlan.Streamed plan,
            MapperOutput<?> output) {
        StreamedJoin join = new StreamedJoin(runner, spec, operands, inputs, plan, output);
        boolean isBuilt = false;
        try {
            isBuilt = join.build();
            return isBuilt ? Optional.of(join) : Optional.empty();
        } finally {
            if (!isBuilt) {
                join.close();
            }
        }
    }

    private boolean build() {
        long estimate =
                LoadedSplit.estimateHeldBytes(TaskCost.sum(builtSide.costs()).volume());
        OptionalLong room = Scheduler.of(spark).tables().reserveWithMargin(this, estimate, plan().maxTableBytes());
        if (room.isEmpty()) {
            return giveUp("may not fit beside those of other joins");
        }
        List<LoadedSplit> found = runner.collect("build", tables.loading(room.getAsLong()), builtSide.costs());
        if (found.stream().anyMatch(Objects::isNull) || !LoadedSplit.fit(found, choice.stream())) {
            return giveUp("does not fit in an executor's memory");
        }
        if (!reserve(found.stream().mapToLong(LoadedSplit::heldBytes).sum())) {
            return giveUp("does not fit beside those of other joins");
        }
        scan = StreamedScan.of(spark, operands, tables, found);
        Optional<List<TaskCost>> ofSplits = new StreamLoads(
                        spec,
                        streamed,
                        scanOf(operands.layouts().on(streamed)).costs(),
                        inputs.on(streamed).isFiltered())
                .costs(choice.workers(), found, this::countPartners);
        if (ofSplits.isEmpty()) {
            return giveUp("would make the load uneven");
        }
        costs.addAll(ofSplits.get());
        costs.addAll(StageRunner.equalCosts(tableMappers()));
        splits = splitScan();
        toRoute = splits.toRoute(spec, copying);
        return true;
    }

    @Override
    public InputScan scan() {
        return toRoute;
    }

    @Override
    public List<TaskCost> costs() {
        return costs;
    }

    @Override
    public Profile profile() {
        return choice.routed();
    }

    private StreamPlan plan() {
        return choice.stream();
    }

    private SplitScan splitScan() {
        InputScan all = scanOf(operands.layouts().on(streamed));
        RDD<BatchSource> sources = InputScan.sources(
                streamed, inputs.on(streamed), operands.layouts().on(streamed), scanSpec, Coverage.ALL);
        List<Long> ids = inputs.on(streamed).splitIds(scanSpec.tuning());
        return new SplitScan(
                all,
                scan.splits(spark, sources, tableMappers()),
                output,
                IntStream.range(0, ids.size()).boxed().collect(Collectors.toMap(task -> task, ids::get)));
    }

    /** A streamed join has one wave, and counts all its unrouted rows itself. */
    @Override
    public List<UnroutedRows> reconcile(RowAccounting accounting) {
        List<SplitScan.Counted> mappers = splits.reconcile();
        accounting.streamed(
                streamed,
                LoadedSplit.total(scan.found()),
                mappers.stream().map(SplitScan.Counted::tally).toList(),
                mappers.stream().map(SplitScan.Counted::written).toList());
        return List.of();
    }

    /** Runs the stage that emits the table's unpaired rows, if there are any. */
    @Override
    public void finish(RowAccounting accounting) {
        MapperOutput<?> ofTable = output.forNextStage();
        List<UnpairedTableRows> bySplit = UnpairedTableRows.of(
                spec.type().unpaired(streamed.other()),
                scan.found(),
                scan.matches().value());
        if (!bySplit.isEmpty()) {
            List<TaskCost> ofTasks =
                    bySplit.stream().map(UnpairedTableRows::cost).toList();
            runner.startEvenly("pad table", scan.padding(spark, bySplit, ofTable), ofTasks, /* skipsAfterLoss= */ false)
                    .await();
        }
        accounting.paddedTable(bySplit, ofTable.settle());
    }

    /** Frees the executors' memory, in the background. */
    @Override
    public void close() {
        Scheduler.of(spark).tables().release(this);
        tables.charges().removeAll();
    }

    private boolean reserve(long tableBytes) {
        return Scheduler.of(spark).tables().reserve(this, tableBytes, plan().maxTableBytes());
    }

    /** How many mappers share the table's routed rows. */
    private int tableMappers() {
        return Math.min(spec.tuning().cores(), scan.found().size());
    }

    private List<PartnerCounts> countPartners(StreamLoads.Columns read) {
        SideLayout whole = operands.layouts().on(streamed);
        SideLayout layout = read == StreamLoads.Columns.ALL ? whole : whole.keysAndBand();
        InputScan splits = scanOf(layout);
        return runner.collect("probe", scan.counting(splits.partitions(), layout.key()), splits.costs());
    }

    /** Returns a scan of the streamed side without dictionaries. */
    private InputScan scanOf(SideLayout layout) {
        return InputScan.of(streamed, inputs.on(streamed), layout, scanSpec.with(Both.of(any -> Map.of())));
    }

    private boolean giveUp(String reason) {
        LOG.info("Shuffling both sides, since a table of the {} side {}", streamed.other(), reason);
        return false;
    }
}
