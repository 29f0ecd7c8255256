package io.evenjoin.spark.execution.split;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.filter.PartnerTest;
import io.evenjoin.core.filter.UnroutedRows.Padded;
import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.stream.SplitTally;
import io.evenjoin.spark.execution.ledger.MapperOutput;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.execution.side.Rows;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.stage.MappedRdd;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.spark.rdd.RDD;
import org.apache.spark.util.CollectionAccumulator;

/** The scan of mappers that are each a {@link SplitJoin}, and the check that every row of every split is accounted for. */
public final class SplitScan {
    private final InputScan whole;
    private final RDD<? extends SplitJoin> splits;
    private final MapperOutput<?> output;
    private final CollectionAccumulator<SplitTally> tallies;

    /** @param written what the attempt that counts has written, or an earlier run */
    public record Counted(Side side, SplitTally tally, Padded written) {}

    /**
     * @param whole the scan of all the rows of the first splits. Any further ones read no file.
     * @param output where the splits' pairs and padded rows go
     * @param ids by task, for the splits that a record of finished work can name
     */
    public SplitScan(InputScan whole, RDD<? extends SplitJoin> splits, MapperOutput<?> output, Map<Integer, Long> ids) {
        this.whole = whole;
        this.splits = splits;
        this.output = output;
        tallies = splits.context().collectionAccumulator();
        output.identify(splits.getNumPartitions(), ids);
    }

    /** Returns the mappers' scan. */
    public InputScan toRoute(JoinSpec spec, CopyPolicy copying) {
        CollectionAccumulator<SplitTally> shipped = tallies;
        MapperOutput<?> sinks = output;
        double[] bytes = Arrays.copyOf(
                whole.scanned().stream().mapToDouble(Volume::bytes).toArray(), splits.getNumPartitions());
        RDD<Rows> partitions = new MappedRdd<>(splits, (own, context) -> {
            SplitJoin split = own.next();
            int mapper = context.partitionId();
            MapperOutput<?>.Attempt sink = sinks.open(spec, split.side(), context);
            Iterator<Batch> routed = Iterators.thenRun(split.toRoute(sink, copying, bytes[mapper], context), () -> {
                sink.finish();
                shipped.add(split.end(mapper));
            });
            return List.of(new Rows(split.side(), routed)).iterator();
        });
        return new InputScan(partitions, whole.leftTasks(), whole.knownSizes(), whole.filtered());
    }

    /** Returns what each mapper has done, once they have all run. That settles their files. */
    public List<Counted> reconcile() {
        Map<Integer, SplitTally> byMapper = new TreeMap<>();
        for (SplitTally tally : tallies.value()) {
            PartnerTest.requireSameKeys(
                    sideOf(tally.mapper()), tally.equals(byMapper.computeIfAbsent(tally.mapper(), any -> tally)));
        }
        CountCheck.require(splits.getNumPartitions() - byMapper.size(), "mappers did not count their rows");
        output.settle();
        List<Counted> counted = new ArrayList<>();
        byMapper.forEach((mapper, tally) -> {
            if (mapper < whole.knownSizes().size()) {
                CountCheck.require(whole.sampledRows(mapper).orElse(tally.read()) - tally.read(), "rows were not read");
            }
            Side side = sideOf(mapper);
            counted.add(new Counted(side, tally, output.padded(mapper, side, tally.pairs() + tally.unpaired())));
        });
        return counted;
    }

    private Side sideOf(int mapper) {
        return mapper < whole.leftTasks() ? Side.LEFT : Side.RIGHT;
    }
}
