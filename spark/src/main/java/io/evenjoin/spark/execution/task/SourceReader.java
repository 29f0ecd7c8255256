package io.evenjoin.spark.execution.task;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.DeferredRows;
import io.evenjoin.core.round.Stages.Source;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.StreamedFetch;
import io.evenjoin.spark.execution.side.Rows;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.shim.TaskMemory;
import java.io.Serializable;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.TaskContext;

/** Reads the input of a mapper from an earlier shuffle. Every run gets the same rows in the same order. */
public record SourceReader(TaskWork work) implements Serializable {
    public List<Rows> read(Source source, TaskContext context) {
        if (StreamedFetch.reads(source.fetch())) {
            StreamedFetch rows = new StreamedFetch(work.spec(), source.fetch(), fetch(source.fetch(), context));
            return Stream.of(Side.values())
                    .map(side -> new Rows(side, rows.batches(side)))
                    .toList();
        }
        return source.keys() == null ? work.reread(source, context) : deferredKeys(source, context);
    }

    private List<Rows> deferredKeys(Source source, TaskContext context) {
        TaskMemory.reserve(context, DeferredRows.COPIES * source.keys().bytes());
        DeferredRows rows = work.bucketCache()
                .findDeferred(source.fetch(), context)
                .flatMap(copy -> DeferredRows.fromCopy(work.spec(), source.keys(), copy))
                .orElseGet(() -> DeferredRows.fromBucket(
                        work.spec(), source.keys(), source.fetch(), fetch(source.fetch(), context)));
        return Stream.of(Side.values())
                .map(side -> new Rows(side, rows.batches(side), rows.skipped(side)))
                .toList();
    }

    private Iterator<Frame> fetch(Fetch fetch, TaskContext context) {
        return Iterators.thenRun(
                work.shuffles().readRows(fetch, context),
                () -> work.bucketCache().count(fetch, context));
    }
}
