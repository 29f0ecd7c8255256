package io.evenjoin.spark.run;

import io.evenjoin.core.plan.Worker;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.rows.Frozen;
import java.io.Serializable;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.spark.Partition;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.ExecutorCacheTaskLocation;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;
import scala.runtime.AbstractFunction1;
import scala.runtime.BoxedUnit;

/** Spark's {@code mapPartitions}, except that we say where each partition may run. */
public final class MappedRdd<A, B> extends RDD<B> {
    private static final long serialVersionUID = 1;

    private final Body<A, B> body;
    private transient volatile Locations locations = partition -> List.of();

    @FunctionalInterface
    public interface Body<A, B> extends Serializable {
        Iterator<B> run(Iterator<A> input, TaskContext context);
    }

    /** The workers that may run a partition. With none, any may. */
    @FunctionalInterface
    interface Locations {
        List<Worker> of(int partition);
    }

    public MappedRdd(RDD<A> parent, Body<A, B> body) {
        super(parent, anyTag());
        this.body = body;
    }

    @SuppressWarnings("unchecked")
    static <T> ClassTag<T> anyTag() {
        return (ClassTag<T>) ClassTag.AnyRef();
    }

    /** Spark asks again each time that it starts the stage, also to recompute lost output. */
    void placeBy(Locations newLocations) {
        locations = newLocations;
    }

    /** Starts a job for some partitions, each of which has one value. */
    public SimpleFutureAction<?> submit(List<Integer> partitions, BiConsumer<Integer, Frozen<B>> onValue) {
        return context()
                .submitJob(
                        this,
                        new OnlyValue<B>(),
                        Expressions.<Object>seq(partitions),
                        (index, value) -> {
                            onValue.accept(partitions.get((Integer) index), value);
                            return BoxedUnit.UNIT;
                        },
                        () -> BoxedUnit.UNIT);
    }

    @Override
    public Partition[] getPartitions() {
        return parent().partitions();
    }

    @Override
    public Seq<String> getPreferredLocations(Partition partition) {
        return Expressions.seq(locations.of(partition.index()).stream()
                .map(worker -> new ExecutorCacheTaskLocation(worker.host(), worker.id()).toString())
                .toList());
    }

    @Override
    public scala.collection.Iterator<B> compute(Partition partition, TaskContext context) {
        return CollectionConverters.asScala(
                body.run(CollectionConverters.asJava(parent().iterator(partition, context)), context));
    }

    private RDD<A> parent() {
        return firstParent(anyTag());
    }

    private static final class OnlyValue<T> extends AbstractFunction1<scala.collection.Iterator<T>, Frozen<T>>
            implements Serializable {
        private static final long serialVersionUID = 1;

        @Override
        public Frozen<T> apply(scala.collection.Iterator<T> values) {
            return new Frozen<>(values.next());
        }
    }
}
