package io.evenjoin.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Gatherer;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.filter.UnroutedRows;
import io.evenjoin.core.join.PaddedBatches;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.round.Rounds;
import io.evenjoin.core.round.RowAccounting;
import io.evenjoin.core.shuffle.Mapper;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.stream.LoadedSplit;
import io.evenjoin.core.stream.PartnerCounts;
import io.evenjoin.core.stream.SharedTable;
import io.evenjoin.core.stream.SplitTally;
import io.evenjoin.core.stream.StreamJoin;
import io.evenjoin.core.stream.StreamLoads;
import io.evenjoin.core.stream.StreamPlan;
import io.evenjoin.core.stream.TableBuilder;
import io.evenjoin.core.stream.TableGatherer;
import io.evenjoin.core.stream.UnpairedTableRows;
import io.evenjoin.core.task.TaskCost;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Runs a streamed join on a {@link MemoryCluster}. Now and then a task finds that its executor has no table yet. */
final class StreamingCluster implements TableBuilder.Helper {
    private final Job job;
    private final JoinSpec spec;
    private final StreamPlan plan;
    private final MemoryCluster cluster;
    private final Random random;
    private final List<List<Row>> builtFiles;
    private final List<List<Row>> streamedFiles;
    private final List<LoadedSplit> found;
    private final Map<Integer, SplitTally> counts = new TreeMap<>();
    private final RoaringBitmap matches = new RoaringBitmap();
    private TableBuilder builder;

    /** Builds the table. */
    StreamingCluster(Job job, StreamPlan plan, int fewestSplits, MemoryCluster cluster, Random random) {
        this.job = job;
        this.plan = plan;
        this.cluster = cluster;
        this.random = random;
        spec = specOf(job);
        builtFiles = job.tables().on(plan.built()).files();
        streamedFiles = job.tables().on(plan.streamed()).splits(fewestSplits).stream()
                .map(split -> ((Table.FileSplit) split).rows())
                .toList();
        builder = new TableBuilder(spec, plan, builtFiles.size());
        found = IntStream.range(0, builtFiles.size())
                .mapToObj(split ->
                        builder.tryToLoad(split, plan.maxTableBytes(), this).orElseThrow())
                .toList();
    }

    /** As in Spark, the keys require the band's columns. */
    static JoinSpec specOf(Job job) {
        JoinSpec plain = job.spec();
        return new JoinSpec(
                plain.type(),
                plain.columnTypes(),
                Both.of(side -> new Key(plain.keys().on(side).parts(), job.bandColumns(side))),
                plain.band(),
                plain.filtered(),
                plain.tuning(),
                plain.packing(),
                plain.hash(),
                plain.dictionaries());
    }

    Optional<List<TaskCost>> costs(int workers) {
        List<TaskCost> scans = streamedFiles.stream()
                .map(rows -> new TaskCost(rows.size(), 0, Table.bytes(rows), List.of()))
                .toList();
        Key key = spec.keys().on(plan.streamed());
        return new StreamLoads(spec, plan.streamed(), scans, false)
                .costs(
                        workers,
                        found,
                        read -> streamedFiles.stream()
                                .map(rows -> PartnerCounts.of(spec, builder.whole(found, this), key, batches(rows)))
                                .toList());
    }

    void run(List<TaskCost> costs, Profile routed) {
        List<UnroutedRows.Padded> written = new ArrayList<>();
        RowAccounting accounting = cluster.accounting();
        List<Volume> scanned = streamedFiles.stream()
                .map(rows -> new Table.FileSplit(rows).size())
                .toList();
        List<TaskCost> ofMappers = new ArrayList<>(costs);
        ofMappers.addAll(Collections.nCopies(found.size(), new TaskCost(1, 0, List.of())));
        cluster.routeOnly(
                ofMappers,
                scanned,
                (mapper, worker) -> List.of(mapper < costs.size() ? map(mapper, worker, written) : share(mapper)));
        Rounds.run(new Planner(spec, Both.of(side -> 60.0)), routed, cluster, accounting, () -> {
            accounting.streamed(plan.streamed(), LoadedSplit.total(found), counts.values(), written);
            return List.of();
        });
        padTable();
    }

    @Override
    public Iterator<Batch> scan(int split) {
        return batches(builtFiles.get(split));
    }

    @Override
    public boolean charge(long bytes) {
        return true;
    }

    @Override
    public void stopIfKilled() {}

    /** Only a mapper's first attempt has an output. */
    private Mapper.Input map(int mapper, String worker, List<UnroutedRows.Padded> written) {
        SharedTable table = anyBuilder().whole(found, this);
        StreamJoin join = new StreamJoin(spec, job.condition()::retain, table);
        Consumer<OutputBatch> sink = counts.containsKey(mapper) ? output -> {} : sink(worker, written);
        BatchBuilder routed = spec.newBatch(plan.streamed(), 0);
        batches(streamedFiles.get(mapper))
                .forEachRemaining(batch -> routed.append(join.join(selected(join, batch), sink)));
        RoaringBitmap matched = join.tableMatches();
        matches.or(matched);
        SplitTally rows = new SplitTally(
                mapper,
                streamedFiles.get(mapper).size(),
                Both.of(side -> (long) (side == plan.built() ? 0 : routed.rows())),
                join.pairs(),
                join.unpaired(),
                matched.getCardinality());
        assertThat(counts.computeIfAbsent(mapper, any -> rows)).isEqualTo(rows);
        Iterator<Batch> ofSplit = IntStream.range(0, routed.rows())
                .mapToObj(row -> new Gatherer().gather(routed.build(), new int[] {row}, 0, 1))
                .iterator();
        return MemoryCluster.input(plan.streamed(), ofSplit);
    }

    private Mapper.Input share(int mapper) {
        SharedTable table = anyBuilder().whole(found, this);
        RoaringBitmap routed = table.routedRows(mapper - streamedFiles.size(), found.size());
        matches.or(UnpairedTableRows.matchesForRouted(spec.type().unpaired(plan.built()), routed));
        counts.put(mapper, SplitTally.ofTable(mapper, plan.built(), routed.getCardinality()));
        return MemoryCluster.input(plan.built(), new TableGatherer(table).batches(routed));
    }

    private Batch selected(StreamJoin join, Batch batch) {
        int[] kept = new int[batch.rows()];
        return plan.selects(spec.type())
                ? new Gatherer()
                        .gather(batch, kept, 0, join.select(batch, spec.keys().on(plan.streamed()), kept))
                : batch;
    }

    private void padTable() {
        List<UnpairedTableRows> bySplit = UnpairedTableRows.of(spec.type().unpaired(plan.built()), found, matches);
        List<UnroutedRows.Padded> written = new ArrayList<>();
        int[] all = IntStream.range(0, job.tuning().batchRows()).toArray();
        cluster.scheduler().run(bySplit.stream().map(UnpairedTableRows::cost).toList(), (task, worker) -> {
            PaddedBatches padding = new PaddedBatches(spec, plan.built());
            anyBuilder()
                    .rowsOf(found, bySplit.get(task).split(), bySplit.get(task).ids(), this)
                    .forEachRemaining(
                            batch -> padding.of(batch, all, batch.rows()).forEach(sink(worker, written)));
            return bySplit.get(task).cost().load();
        });
        cluster.accounting().paddedTable(bySplit, written);
    }

    private Consumer<OutputBatch> sink(String worker, List<UnroutedRows.Padded> written) {
        return cluster.result()
                .andThen(output -> written.add(
                        new UnroutedRows.Padded(worker, new Volume((double) output.rows(), output.bytes()))));
    }

    private TableBuilder anyBuilder() {
        builder = random.nextInt(16) == 0 ? new TableBuilder(spec, plan, builtFiles.size()) : builder;
        return builder;
    }

    private Iterator<Batch> batches(List<Row> rows) {
        return Table.batches(rows, job.tuning().batchRows());
    }
}
