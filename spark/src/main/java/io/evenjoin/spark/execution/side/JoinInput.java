package io.evenjoin.spark.execution.side;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchSource;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.stream.StoredWidth;
import io.evenjoin.spark.stage.MappedRdd;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.expressions.Attribute;

/** One input of a join. */
public interface JoinInput {
    enum Coverage {
        ALL,
        /**
         * An input that knows its {@link JoinInput#sizesByPartition} and is not filtered may leave out rows, evenly
         * over each partition.
         */
        SAMPLE
    }
    /**
     * These columns of every row, in batches of the tuning's size, each valid until the next is asked for. The
     * partitions are the same whatever the columns. A partition that is computed again with the same rows has them in
     * the same order.
     *
     * @param dictionaries none, or what {@link #dictionaries} gave for these columns
     */
    RDD<Batch> scan(List<Attribute> columns, Map<Integer, Dictionary> dictionaries, Tuning tuning, Coverage coverage);

    /** The rows of {@link #scan}, as one element for each partition, so that a task can select among them. */
    default RDD<BatchSource> sources(
            List<Attribute> columns, Map<Integer, Dictionary> dictionaries, Tuning tuning, Coverage coverage) {
        return new MappedRdd<>(
                scan(columns, dictionaries, tuning, coverage),
                (batches, context) -> List.<BatchSource>of(() -> batches).iterator());
    }

    /** Chooses dictionaries for those of the columns, by index, that gain from one and are not in the key. */
    Map<Integer, Dictionary> dictionaries(List<Attribute> columns, Key key, Tuning tuning);

    /** Whether Spark's operators compute the rows, so that a second scan could be costly or have effects. */
    boolean isComputed();

    /** How many rows each partition has, and about how many bytes, if that is known without reading them. */
    Optional<List<Volume>> sizesByPartition(Tuning tuning);

    /** The mean size of a row, if {@link #sizesByPartition} counts more than the input's own rows. */
    default OptionalDouble rowBytes() {
        return OptionalDouble.empty();
    }

    /** For each partition, a digest of the files and row numbers that it reads. It is empty if those are not known. */
    default List<Long> splitIds(Tuning tuning) {
        return List.of();
    }

    /** Whether a filter leaves fewer rows than {@link #sizesByPartition} says. */
    default boolean isFiltered() {
        return false;
    }

    /** Whether its partitions come from a shuffle, so that only a stage which depends on that can read them. */
    default boolean readsShuffle() {
        return false;
    }

    /**
     * Finds out what it needs to make even partitions, or returns the tasks that will. Call it before anything asks for
     * the partitions, which may be others once those tasks have run.
     */
    default Optional<Measurement<?>> measure(Tuning tuning) {
        return Optional.empty();
    }

    /** Tells it how many rows the profile has found in each partition. It may have more partitions afterwards. */
    default void profiled(Tuning tuning, List<Long> rows) {}

    /** Reads a few rows on the driver, if that is cheap, to see how compactly they can be stored. */
    default Optional<StoredWidth> sampleWidth() {
        return Optional.empty();
    }

    /** The input's size in files, or zero if that is unknown. */
    long storedBytes();
}
