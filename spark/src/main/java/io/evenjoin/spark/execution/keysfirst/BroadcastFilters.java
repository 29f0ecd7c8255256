package io.evenjoin.spark.execution.keysfirst;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.filter.FilteredEntries;
import io.evenjoin.core.filter.KeyFilter;
import io.evenjoin.core.filter.KeysFirstPlan;
import io.evenjoin.core.filter.PartnerTest;
import io.evenjoin.core.filter.Reach;
import io.evenjoin.spark.shuffle.Shuffle;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageRunner;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.rdd.RDD;

/**
 * Filters of whole sides, which each executor fetches once and its tasks share.
 *
 * @param words by side and part, or null for a side without a filter. They are arrays, since Kryo fails on records.
 */
record BroadcastFilters(Broadcast<long[][][]> words, Both<Reach> reaches) implements PartnerSource {
    static BroadcastFilters of(SparkContext spark, StageRunner runner, KeysFirstPlan plan, KeyListing listing) {
        List<long[][]> byPart =
                plan.onDriver() ? List.<long[][]>of(onDriver(plan, listing)) : onExecutors(runner, plan, listing);
        long[][][] bySide = Stream.of(Side.values())
                .map(side -> plan.lists(side)
                        ? byPart.stream().map(part -> part[side.ordinal()]).toArray(long[][]::new)
                        : null)
                .toArray(long[][][]::new);
        return new BroadcastFilters(JavaSparkContext.fromSparkContext(spark).broadcast(bySide), listing.reaches());
    }

    @Override
    public PartnerTest testFor(Side side, int scanTask, TaskContext context) {
        Both<KeyFilter> filters = filters();
        return new PartnerTest(side, new FilteredEntries(filters.on(side), filters.on(side.other())), reaches);
    }

    @Override
    public Both<KeyFilter> filters() {
        return Both.of(side -> words.value()[side.ordinal()]).map(parts -> parts == null ? null : new KeyFilter(parts));
    }

    @Override
    public void remove() {
        if (SparkEnv.get() != null) {
            words.destroy();
        }
    }

    private static long[][] onDriver(KeysFirstPlan plan, KeyListing listing) {
        Both<List<int[]>> chunks = listing.collect();
        return wordsOf(Both.of(side -> {
            KeyFilter filter = KeyFilter.ofWords(plan.partWords().on(side));
            chunks.on(side).forEach(filter::addAll);
            return filter;
        }));
    }

    private static List<long[][]> onExecutors(StageRunner runner, KeysFirstPlan plan, KeyListing listing) {
        Shuffle entries = listing.shuffle();
        try {
            RDD<long[][]> parts = new MappedRdd<>(
                    entries.partitions(0, plan.parts()),
                    (part, context) -> List.<long[][]>of(wordsOf(KeyListing.filtersOf(part.next(), plan, context)))
                            .iterator());
            return runner.collect("filter", parts, StageRunner.equalCosts(plan.parts()));
        } finally {
            entries.remove();
        }
    }

    /** Returns one part's words, by side. */
    private static long[][] wordsOf(Both<KeyFilter> part) {
        return Stream.of(Side.values())
                .map(side -> part.on(side) == null ? null : part.on(side).parts()[0])
                .toArray(long[][]::new);
    }
}
