package io.evenjoin.spark.execution.keysfirst;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.filter.EntryLister;
import io.evenjoin.core.filter.EntryLister.Chunk;
import io.evenjoin.core.filter.EntryLister.Summary;
import io.evenjoin.core.filter.KeyFilter;
import io.evenjoin.core.filter.KeyedRows;
import io.evenjoin.core.filter.KeysFirstPlan;
import io.evenjoin.core.filter.Reach;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.execution.side.Rows;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.shim.TaskMemory;
import io.evenjoin.spark.shuffle.Exchange;
import io.evenjoin.spark.shuffle.Messages;
import io.evenjoin.spark.shuffle.Shuffle;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageRunner;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.util.CollectionAccumulator;

/** The stage "keys", which reads every key of one side or both. It sends their entries to the driver, or to a shuffle. */
final class KeyListing {
    private static final String STAGE = "keys";

    private final StageRunner runner;
    private final InputScan scan;
    private final Lister lister;

    private record Listed(int task, Side side, Summary summary) implements Serializable {}

    /** @param keys as they lie in the scan's batches */
    KeyListing(StageRunner runner, JoinSpec spec, KeysFirstPlan plan, Both<Key> keys, InputScan scan) {
        this.runner = runner;
        this.scan = scan;
        lister = new Lister(spec, plan, keys, scan.partitions().context().collectionAccumulator());
    }

    /** Runs the stage, and returns the chunks of each side. The plan must have one part. */
    Both<List<int[]>> collect() {
        Lister shipped = lister;
        RDD<int[][]> tasks = new MappedRdd<>(scan.partitions(), (rows, context) -> {
            List<int[]> chunks = new ArrayList<>();
            shipped.list(rows.next(), context).forEachRemaining(chunk -> chunks.add(chunk.fingerprints()));
            return List.<int[][]>of(chunks.toArray(int[][]::new)).iterator();
        });
        return scan.bySide(runner.collect(STAGE, tasks, scan.costs()))
                .map(ofSide -> ofSide.stream().flatMap(Arrays::stream).toList());
    }

    /** Runs the stage as the map side of a shuffle, which has a partition for each part. */
    Shuffle shuffle() {
        Lister shipped = lister;
        RDD<Frame> mappers = new MappedRdd<>(scan.partitions(), (input, context) -> {
            Rows rows = input.next();
            long[] chunksByPart = new long[shipped.plan().parts()];
            return Iterators.map(shipped.list(rows, context), chunk -> {
                int[] entries = chunk.fingerprints();
                return Messages.of(
                        rows.side(),
                        chunk.part(),
                        chunksByPart[chunk.part()]++,
                        entries.length * Integer.BYTES,
                        payload -> payload.asIntBuffer().put(entries),
                        context);
            });
        });
        return Exchange.of(runner)
                .write(
                        Exchange.Kind.KEYS,
                        STAGE,
                        mappers,
                        scan.costs(),
                        shipped.plan().parts())
                .await();
    }

    int tasks() {
        return scan.partitions().getNumPartitions();
    }

    /** Call it once the stage has run. A side that was not listed has null. */
    Both<Reach> reaches() {
        Both<Reach> reaches = Both.of(
                side -> lister.plan().lists(side) ? new Reach(lister.spec().band(), side) : null);
        listed().forEach(task -> reaches.on(task.side()).addAll(task.summary().reach()));
        return reaches;
    }

    /** Likewise, by task. */
    long[] checksums() {
        long[] checksums = new long[tasks()];
        listed().forEach(task -> checksums[task.task()] = task.summary().checksum());
        return checksums;
    }

    /** Builds one part of each side's filter. A side that needs none has null. */
    static Both<KeyFilter> filtersOf(Iterable<Frame> part, KeysFirstPlan plan, TaskContext context) {
        Both<Integer> words = plan.partWords();
        TaskMemory.reserve(context, ((long) words.left() + words.right()) * Long.BYTES);
        Both<KeyFilter> filters = words.map(count -> count == 0 ? null : KeyFilter.ofWords(count));
        for (Frame frame : part) {
            KeyFilter filter = filters.on(frame.header().side());
            if (filter != null) {
                filter.addAll(entriesOf(frame));
            }
        }
        return filters;
    }

    static int[] entriesOf(Frame chunk) {
        int[] entries = new int[chunk.payload().length() / Integer.BYTES];
        Messages.contentOf(chunk).asIntBuffer().get(entries);
        return entries;
    }

    /** What every successful attempt has reported. */
    private List<Listed> listed() {
        List<Listed> all = lister.reports().value();
        CountCheck.require(
                tasks() - all.stream().mapToInt(Listed::task).distinct().count(), "tasks listed no keys");
        return all;
    }

    private record Lister(JoinSpec spec, KeysFirstPlan plan, Both<Key> keys, CollectionAccumulator<Listed> reports)
            implements Serializable {
        Iterator<Chunk> list(Rows rows, TaskContext context) {
            Side side = rows.side();
            TaskMemory.reserve(context, EntryLister.memoryBytes(spec.tuning()));
            KeyedRows keyed = new KeyedRows(plan.cellBits());
            EntryLister entries = new EntryLister(
                    spec,
                    side,
                    plan.parts(),
                    Iterators.map(rows.batches(), batch -> keyed.load(spec, side, keys.on(side), batch)));
            return Iterators.thenRun(
                    entries, () -> reports.add(new Listed(context.partitionId(), side, entries.summary())));
        }
    }
}
