package io.evenjoin.spark.run;

import io.evenjoin.spark.rows.Expressions;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.DeterministicLevel;
import org.apache.spark.scheduler.MapStatus;
import scala.jdk.javaapi.CollectionConverters;

/** A stage of mappers. One has finished for as long as Spark knows where its output is. */
record RoutingStage(MappedRdd<?, ?> tasks, ShuffleDependency<?, ?, ?> shuffle, boolean repeatableInput)
        implements Stage {
    @Override
    public List<Integer> unfinished() {
        return tracker().containsShuffle(shuffle.shuffleId())
                ? Expressions.list(tracker()
                                .findMissingPartitions(shuffle.shuffleId())
                                .get())
                        .stream()
                        .map(Integer.class::cast)
                        .toList()
                : IntStream.range(0, tasks.getNumPartitions()).boxed().toList();
    }

    @Override
    public SimpleFutureAction<?> submitUnfinished() {
        return tasks.context().submitMapStage(shuffle);
    }

    /** The first attempt's report counts, but Spark keeps the last one's output. So the two must be the same. */
    @Override
    public boolean allowsBackups() {
        return repeatableInput && tasks.outputDeterministicLevel().equals(DeterministicLevel.DETERMINATE());
    }

    /** Spark runs a map stage only as a whole, so these tasks write the shuffle themselves, and we tell Spark of it. */
    @Override
    public SimpleFutureAction<?> submitBackups(List<Integer> some, MappedRdd.Locations locations) {
        ShuffleDependency<?, ?, ?> shipped = shuffle;
        MappedRdd<?, MapStatus> writers = new MappedRdd<>(
                tasks,
                (blocks, context) -> List.of(write(shipped, blocks, context)).iterator());
        writers.placeBy(locations);
        return writers.submit(some, (mapper, status) -> {
            tracker().registerMapOutput(shuffle.shuffleId(), mapper, status.thaw());
            tracker().incrementEpoch();
        });
    }

    private MapOutputTrackerMaster tracker() {
        return (MapOutputTrackerMaster) tasks.context().env().mapOutputTracker();
    }

    @SuppressWarnings("unchecked")
    private static MapStatus write(ShuffleDependency<?, ?, ?> shuffle, Iterator<?> blocks, TaskContext context) {
        return shuffle.shuffleWriterProcessor()
                .write(
                        CollectionConverters.asScala((Iterator<Object>) blocks),
                        shuffle,
                        context.taskAttemptId(),
                        context.partitionId(),
                        context);
    }
}
