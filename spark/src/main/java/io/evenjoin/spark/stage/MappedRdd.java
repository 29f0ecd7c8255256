package io.evenjoin.spark.stage;

import java.io.Serializable;
import java.util.Iterator;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

/** Spark's {@code mapPartitions} for Java: the body gets Java's iterator and the task's context. */
public final class MappedRdd<A, B> extends RDD<B> {
    private static final long serialVersionUID = 1;

    private final Body<A, B> body;

    @FunctionalInterface
    public interface Body<A, B> extends Serializable {
        Iterator<B> run(Iterator<A> input, TaskContext context);
    }

    public MappedRdd(RDD<A> parent, Body<A, B> body) {
        super(parent, anyTag());
        this.body = body;
    }

    @SuppressWarnings("unchecked")
    public static <T> ClassTag<T> anyTag() {
        return (ClassTag<T>) ClassTag.AnyRef();
    }

    @Override
    public Partition[] getPartitions() {
        return parent().partitions();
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
