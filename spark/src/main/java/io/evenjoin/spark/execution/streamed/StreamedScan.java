package io.evenjoin.spark.execution.streamed;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchSource;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.stream.LoadedSplit;
import io.evenjoin.core.stream.PartnerCounts;
import io.evenjoin.core.stream.SharedTable;
import io.evenjoin.core.stream.SplitTally;
import io.evenjoin.core.stream.TableGatherer;
import io.evenjoin.core.stream.UnpairedTableRows;
import io.evenjoin.spark.execution.ledger.MapperOutput;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.execution.side.Rows;
import io.evenjoin.spark.execution.split.SplitJoin;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.shim.TaskKill;
import io.evenjoin.spark.stage.DependentRdd;
import io.evenjoin.spark.stage.ListRdd;
import io.evenjoin.spark.stage.MappedRdd;
import java.io.Serializable;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.roaringbitmap.RoaringBitmap;

/** The tasks of a streamed join whose table has been built. It is sent to them whole. */
record StreamedScan(
        JoinSpec spec, Operands operands, ExecutorTables tables, List<LoadedSplit> found, MatchUnion matches)
        implements Serializable {
    static StreamedScan of(SparkContext spark, Operands operands, ExecutorTables tables, List<LoadedSplit> found) {
        MatchUnion matches = new MatchUnion();
        spark.register(matches);
        return new StreamedScan(tables.spec(), operands, tables, found, matches);
    }

    /** @param key the streamed side's, as its columns lie in the scan's batches */
    RDD<PartnerCounts> counting(RDD<Rows> scan, Key key) {
        return new DependentRdd<>(
                scan,
                tables.shuffles(),
                (split, rows, context) -> PartnerCounts.of(spec, tables.whole(found, context), key, rows.batches()));
    }

    /** Returns the mappers: first one for each streamed split, and then some that route equal shares of the table. */
    RDD<SplitJoin> splits(SparkContext spark, RDD<BatchSource> splits, int shares) {
        RDD<Integer> numbers = new ListRdd<>(
                spark,
                tables.shuffles(),
                IntStream.range(0, shares).mapToObj(List::of).toList());
        return InputScan.union(
                spark,
                new Both<>(
                        new DependentRdd<>(
                                splits,
                                tables.shuffles(),
                                (split, source, context) -> new StreamedSplit(
                                        spec, tables.plan(), operands, tables.whole(found, context), source, matches)),
                        new MappedRdd<>(
                                numbers,
                                (share, context) -> List.of(share(share.next(), shares, context))
                                        .iterator())));
    }

    private SplitJoin share(int share, int shares, TaskContext context) {
        Side built = tables.plan().built();
        SharedTable table = tables.whole(found, context);
        RoaringBitmap routed = table.routedRows(share, shares);
        matches.add(UnpairedTableRows.matchesForRouted(spec.type().unpaired(built), routed));
        return new TableShare(built, table, routed);
    }

    /** Some of the table's rows with many partners, all of which are routed. */
    private record TableShare(Side side, SharedTable table, RoaringBitmap rows) implements SplitJoin {
        @Override
        public Iterator<Batch> toRoute(
                MapperOutput<?>.Attempt sink, CopyPolicy copying, double bytes, TaskContext context) {
            return new TableGatherer(table).batches(rows);
        }

        @Override
        public SplitTally end(int mapper) {
            return SplitTally.ofTable(mapper, side, rows.getLongCardinality());
        }
    }

    /** Returns tasks that each emit some unpaired rows of the table, and have the number of their split as a value. */
    RDD<Integer> padding(SparkContext spark, List<UnpairedTableRows> bySplit, MapperOutput<?> output) {
        RDD<UnpairedTableRows> lists = new ListRdd<>(
                spark, tables.shuffles(), bySplit.stream().map(List::of).toList());
        return new MappedRdd<>(lists, (own, context) -> {
            UnpairedTableRows rows = own.next();
            MapperOutput<?>.Attempt sink = output.open(spec, tables.plan().built(), context);
            int[] all = IntStream.range(0, spec.tuning().batchRows()).toArray();
            tables.rowsOf(found, rows.split(), rows.ids(), context).forEachRemaining(batch -> {
                TaskKill.throwIfKilled(context);
                sink.pad(batch, all, batch.rows());
            });
            sink.finish();
            return List.of(rows.split()).iterator();
        });
    }
}
