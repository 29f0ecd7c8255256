package io.evenjoin.spark.shuffle;

import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.shuffle.early.EarlyFetch;
import io.evenjoin.spark.stage.Stage;
import io.evenjoin.spark.stage.StageRunner;
import java.util.List;
import org.apache.spark.rdd.RDD;

/**
 * How frames get from the mappers of a stage to the tasks of later ones. Every shuffle of a join goes through it. It knows
 * nothing of keys or routes.
 *
 * <p>An attempt of a mapper may assume that its output counts whole or not at all, and that a frame has been copied before
 * the next is asked for. It must not assume that it is the only attempt, or the last: a mapper runs again by its number
 * whenever its output is lost, even in a later stage or query. It should then give the same frames, and the readers of
 * rows check that by their counts and checksums. {@link Shuffle} says what a reader may assume.
 */
public interface Exchange {
    /** What a shuffle carries. */
    enum Kind {
        /** The samples of the keys, and the copy of a side that Spark computes. */
        PROFILE,
        /** The results of scan tasks, for tasks that merge them. */
        MERGE,
        /** The entries of the keys that are read first. */
        KEYS,
        /** A bit for each of those entries, for the task that listed it. */
        PARTNERS,
        /** The routed rows of one round. No other kind grows with the rows' width. */
        ROWS,
        /** The matches of one round's tiles, for the units that pad. */
        MATCHES
    }

    /** Returns the exchange of a join. */
    static Exchange of(StageRunner runner) {
        return new SparkExchange(runner);
    }

    /**
     * Starts a map stage under the load cap. Each frame goes to the partition in its header.
     *
     * @param costs one for each mapper
     */
    default Stage<Shuffle> write(Kind kind, String stage, RDD<Frame> mappers, List<TaskCost> costs, int partitions) {
        return write(kind, stage, mappers, costs, partitions, EarlyFetch.NONE);
    }

    /** The same for a shuffle whose buckets move to their homes meanwhile. */
    Stage<Shuffle> write(
            Kind kind, String stage, RDD<Frame> mappers, List<TaskCost> costs, int partitions, EarlyFetch early);
}
