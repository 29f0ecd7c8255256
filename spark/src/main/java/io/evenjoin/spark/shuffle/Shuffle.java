package io.evenjoin.spark.shuffle;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Fetch.Span;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.spark.stage.ListRdd;
import io.evenjoin.spark.stage.MappedRdd;
import java.io.Serializable;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;

/**
 * What the mappers of one stage have written to the {@link Exchange}. It can be sent to tasks.
 *
 * <p>Any attempt of any task may read any span, as often as it likes, if its stage has the {@link #dependency}. Of each block
 * it gets all the frames of one attempt of the mapper, once each and in no fixed order. Otherwise the reader throws Spark's
 * fetch failure, perhaps after some frames, and Spark runs that mapper again. Two reads may get different attempts'
 * frames, which is for {@link Fetch#receive} to notice.
 */
public interface Shuffle extends Serializable {
    /** Serves a task's fetches in turn. */
    interface Reader {
        /** The frames of the next fetch. Read them all before asking again. */
        Iterator<Frame> next();

        /** Sends the first requests of the next fetches. A lost block fails only the fetch that needs it. */
        void openAhead();
    }

    /** On the driver only. */
    ShuffleDependency<?, ?, ?> dependency();

    /** Frees the disks in the background, once the join's jobs so far have ended. On the driver only. */
    void remove();

    Reader read(List<Fetch> fetches, TaskContext task);

    default Iterator<Frame> read(Fetch fetch, TaskContext task) {
        return read(List.of(fetch), task).next();
    }

    /** Reads blocks whose rows nobody has counted. So every mapper must have written a frame to each. */
    default Iterator<Frame> read(Span span, TaskContext task) {
        return read(new Fetch(1, List.of(span), span.toMapper(), Both.of(side -> RowStats.NONE)), task);
    }

    /**
     * Returns an RDD with a partition for each of {@code [from, to)}. Its one element reads those uncounted blocks, as often
     * as asked.
     */
    default RDD<Iterable<Frame>> partitions(int from, int to) {
        RDD<?> mappers = dependency().rdd();
        List<List<Span>> spans = IntStream.range(from, to)
                .mapToObj(partition -> List.of(new Span(partition, 0, mappers.getNumPartitions())))
                .toList();
        return new MappedRdd<>(new ListRdd<>(mappers.context(), List.of(dependency()), spans), (own, task) -> {
            Span span = own.next();
            return List.<Iterable<Frame>>of(() -> read(span, task)).iterator();
        });
    }
}
