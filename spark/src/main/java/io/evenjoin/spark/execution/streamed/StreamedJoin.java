package io.evenjoin.spark.execution.streamed;

import io.evenjoin.core.batch.BatchSource;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.filter.PartnerTest;
import io.evenjoin.core.filter.UnroutedRows.Padded;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.report.KeysFirstReport;
import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.round.RowAccounting;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.stream.LoadedSplit;
import io.evenjoin.core.stream.PartnerCounts;
import io.evenjoin.core.stream.StreamLoads;
import io.evenjoin.core.stream.StreamPlan;
import io.evenjoin.core.stream.StreamPlanner;
import io.evenjoin.core.stream.StreamedRows;
import io.evenjoin.core.stream.UnpairedTableRows;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.execution.keysfirst.KeysFirst;
import io.evenjoin.spark.execution.ledger.MapperOutput;
import io.evenjoin.spark.execution.round.RoutedTables;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.execution.side.JoinInput;
import io.evenjoin.spark.execution.side.JoinInput.Coverage;
import io.evenjoin.spark.execution.side.SideCopy;
import io.evenjoin.spark.execution.split.StoredScan;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageRunner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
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
public final class StreamedJoin implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StreamedJoin.class);

    private final SparkContext spark;
    private final StageRunner runner;
    private final JoinSpec spec;
    private final Operands operands;
    private final Both<JoinInput> inputs;
    private final Choice choice;
    private final CopyPolicy copying;
    private final Side streamed;
    private final InputScan builtSide;
    private final ExecutorTables tables;

    /** Has the tuning that decides the streamed side's splits. */
    private final JoinSpec scanSpec;

    // Set by build.
    private StreamedScan scan;
    private List<TaskCost> costs;

    /** @param routed the profile of the rows that the plan routes */
    public record Choice(StreamPlan plan, Profile routed, int workers) {
        /**
         * Runs no stage. Both sides must be ones that evenjoin reads itself, or has copied.
         *
         * @param mode the value of the setting
         */
        public static Optional<Choice> of(
                SparkContext spark, String mode, JoinSpec spec, Profile profile, Both<JoinInput> inputs, int workers) {
            if (mode.equals("never")) {
                return Optional.empty();
            }
            return KeysFirst.planner(spark, spec, profile, inputs).flatMap(shuffle -> {
                StreamPlanner planner = new StreamPlanner(spec, profile, shuffle.inputs(), workers);
                return (mode.equals("auto")
                                ? planner.best(shuffle)
                                : planner.forced(Side.valueOf(mode.toUpperCase(Locale.ROOT))))
                        .filter(plan -> isCheapToReadAgain(inputs.on(plan.built())))
                        .map(plan -> new Choice(plan, planner.routed(plan), workers));
            });
        }

        /** The choice of an earlier run. */
        public static Optional<Choice> of(
                SparkContext spark,
                StreamPlan plan,
                JoinSpec spec,
                Profile profile,
                Both<JoinInput> inputs,
                int workers) {
            return KeysFirst.planner(spark, spec, profile, inputs)
                    .map(shuffle -> new Choice(
                            plan, new StreamPlanner(spec, profile, shuffle.inputs(), workers).routed(plan), workers));
        }

        private static boolean isCheapToReadAgain(JoinInput side) {
            return !side.readsShuffle() || side instanceof SideCopy;
        }

        public KeysFirstReport forecast(Profile all) {
            return plan.report(
                    Both.of(side -> all.rows().on(side) - routed.rows().on(side)));
        }
    }

    /** @param spec has the dictionaries */
    public StreamedJoin(
            SparkContext spark,
            StageRunner runner,
            JoinSpec spec,
            Operands operands,
            Both<JoinInput> inputs,
            Choice choice,
            CopyPolicy ofSinks) {
        this.spark = spark;
        this.runner = runner;
        this.spec = spec;
        this.operands = operands;
        this.inputs = inputs;
        this.choice = choice;
        streamed = choice.plan().streamed();
        int fewestSplits = choice.workers() == 1 ? 1 : StreamLoads.MIN_SPLITS_PER_WORKER * choice.workers();
        boolean mayPay = ofSinks.mode() == CopyPolicy.Mode.ALWAYS
                || CopyPolicy.areEnough(choice.plan().keptShare(spec.type()), 1);
        copying = mayPay ? ofSinks : CopyPolicy.NEVER;
        boolean mayCopyWhole = copying.allows(streamed)
                && !inputs.on(streamed).isFiltered()
                && (ofSinks.mode() == CopyPolicy.Mode.ALWAYS || choice.plan().keepsEveryRow(spec.type()));
        int tasks = inputs.on(streamed)
                .sizesByPartition(spec.tuning())
                .map(List::size)
                .orElse(0);
        Tuning ofScan = spec.tuning()
                .withCores(Math.max(fewestSplits, spec.tuning().cores()))
                .withScannedPerRouted(choice.plan()
                        .scannedPerRouted(spec.type(), tasks / spec.tuning().cores()));
        scanSpec = spec.with(mayCopyWhole ? ofScan.withWholeRowGroups() : ofScan);
        Side built = streamed.other();
        builtSide = InputScan.of(built, inputs.on(built), operands.layouts().on(built), spec);
        tables = ExecutorTables.of(spec, choice.plan(), builtSide.partitions());
    }

    /** Runs the stages before the routing. Returns false, and frees the table, if both sides must be shuffled after all. */
    public boolean build() {
        long estimate =
                LoadedSplit.estimateHeldBytes(TaskCost.sum(builtSide.costs()).volume());
        OptionalLong room = TableBudget.OF_THIS_DRIVER.reserveWithMargin(this, estimate, plan().maxTableBytes());
        if (room.isEmpty()) {
            return giveUp("may not fit beside those of other joins");
        }
        List<LoadedSplit> found = runner.collect("build", tables.loading(room.getAsLong()), builtSide.costs());
        if (found.stream().anyMatch(Objects::isNull) || !LoadedSplit.fit(found, choice.plan())) {
            return giveUp("does not fit in an executor's memory");
        }
        if (!reserve(found.stream().mapToLong(LoadedSplit::heldBytes).sum())) {
            return giveUp("does not fit beside those of other joins");
        }
        scan = StreamedScan.of(spark, operands, tables, found);
        costs = new StreamLoads(
                        spec,
                        streamed,
                        scanOf(operands.layouts().on(streamed)).costs(),
                        inputs.on(streamed).isFiltered())
                .costs(choice.workers(), found, this::countPartners)
                .orElse(null);
        return costs != null || giveUp("would make the load uneven");
    }

    public StreamPlan plan() {
        return choice.plan();
    }

    public KeysFirst.Routed routed(MapperOutput<?> output) {
        InputScan all = scanOf(operands.layouts().on(streamed));
        RDD<BatchSource> splits = InputScan.sources(
                streamed, inputs.on(streamed), operands.layouts().on(streamed), scanSpec, Coverage.ALL);
        List<Long> ids = inputs.on(streamed).splitIds(scanSpec.tuning());
        output.identify(
                costs.size(), IntStream.range(0, ids.size()).boxed().collect(Collectors.toMap(task -> task, ids::get)));
        InputScan toRoute = new InputScan(
                scan.toRoute(
                        spark,
                        copying.allows(streamed) ? copyable(splits, copying, all.scanned()) : splits,
                        tableMappers(),
                        output),
                all.leftTasks(),
                all.knownSizes(),
                all.filtered());
        List<TaskCost> ofMappers = new ArrayList<>(costs);
        ofMappers.addAll(Collections.nCopies(tableMappers(), new TaskCost(1, 0, List.of())));
        return new KeysFirst.Routed(
                new RoutedTables(spark, runner, spec, operands, toRoute, ofMappers, null), choice.routed());
    }

    /** Counts what the mappers have read and written. Call it once they have all run. */
    public void account(MapperOutput<?> output, RowAccounting accounting) {
        SortedMap<Integer, StreamedRows> byMapper = new TreeMap<>();
        for (StreamedRows rows : scan.counts().value()) {
            PartnerTest.requireSameKeys(streamed, rows.equals(byMapper.computeIfAbsent(rows.mapper(), any -> rows)));
        }
        CountCheck.require(costs.size() + tableMappers() - byMapper.size(), "mappers did not count their rows");
        InputScan all = scanOf(operands.layouts().on(streamed));
        byMapper.headMap(costs.size())
                .forEach((mapper, rows) -> CountCheck.require(
                        all.sampledRows(mapper).orElse(rows.read()) - rows.read(), "rows were not streamed"));
        List<Padded> written = byMapper.values().stream()
                .map(rows -> output.padded(rows.mapper(), streamed, rows.pairs() + rows.unpaired()))
                .toList();
        accounting.streamed(streamed, LoadedSplit.total(scan.found()), byMapper.values(), written);
    }

    /** Runs the stage that emits the table's unpaired rows, if there are any. */
    public void padTable(MapperOutput<?> output, RowAccounting accounting) {
        List<UnpairedTableRows> bySplit = UnpairedTableRows.of(
                spec.type().unpaired(streamed.other()),
                scan.found(),
                scan.matches().value());
        if (!bySplit.isEmpty()) {
            List<TaskCost> ofTasks =
                    bySplit.stream().map(UnpairedTableRows::cost).toList();
            runner.collectEvenly(
                    "pad table", scan.padding(spark, bySplit, output), ofTasks, /* skipsAfterLoss= */ false);
        }
        accounting.paddedTable(bySplit, output.written());
    }

    /** Frees the executors' memory, in the background. */
    @Override
    public void close() {
        TableBudget.OF_THIS_DRIVER.release(this);
        tables.charges().removeAll();
    }

    private boolean reserve(long tableBytes) {
        return TableBudget.OF_THIS_DRIVER.reserve(this, tableBytes, plan().maxTableBytes());
    }

    /** How many mappers share the table's routed rows. */
    private int tableMappers() {
        return Math.min(spec.tuning().cores(), scan.found().size());
    }

    private static RDD<BatchSource> copyable(RDD<BatchSource> splits, CopyPolicy policy, List<Volume> sizes) {
        double[] bytes = sizes.stream().mapToDouble(Volume::bytes).toArray();
        return new MappedRdd<>(
                splits,
                (source, context) -> List.<BatchSource>of(
                                new StoredScan(source.next(), policy, bytes[context.partitionId()]))
                        .iterator());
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
        close();
        return false;
    }
}
