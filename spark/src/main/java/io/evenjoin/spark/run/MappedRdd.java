package io.evenjoin.spark.run;

import io.evenjoin.spark.rows.Expressions;
import java.io.Serializable;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

/** Spark's {@code mapPartitions}, except that we say where each partition may run. */
public final class MappedRdd<A, B> extends RDD<B> {
    private static final long serialVersionUID = 1;

    private final Body<A, B> body;
    private transient volatile IntFunction<List<String>> locations = partition -> List.of();

    @FunctionalInterface
    public interface Body<A, B> extends Serializable {
        Iterator<B> run(Iterator<A> input, TaskContext context);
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
    void placeBy(IntFunction<List<String>> newLocations) {
        locations = newLocations;
    }

    @Override
    public Partition[] getPartitions() {
        return parent().partitions();
    }

    @Override
    public Seq<String> getPreferredLocations(Partition partition) {
        return Expressions.seq(locations.apply(partition.index()));
    }

    @Override
    public scala.collection.Iterator<B> compute(Partition partition, TaskContext context) {
        return CollectionConverters.asScala(
                body.run(CollectionConverters.asJava(parent().iterator(partition, context)), context));
    }

    private RDD<A> parent() {
        return firstParent(anyTag());
    }
}
