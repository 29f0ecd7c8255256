package io.evenjoin.spark.stage;

import io.evenjoin.spark.rows.Expressions;
import java.io.Serializable;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.Dependency;
import org.apache.spark.OneToOneDependency;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Maps the one element of each partition, by a function that also reads some shuffles. It depends on those, so Spark
 * recomputes what is lost of them.
 */
public final class DependentRdd<A, B> extends RDD<B> {
    private static final long serialVersionUID = 1;

    private final Body<A, B> body;

    @FunctionalInterface
    public interface Body<A, B> extends Serializable {
        /** @param partition is not the task's, if a task of another stage computes it */
        B run(int partition, A input, TaskContext context);
    }

    public DependentRdd(RDD<A> parent, List<? extends Dependency<?>> shuffles, Body<A, B> body) {
        super(
                parent.context(),
                Expressions.seq(
                        Stream.<Dependency<?>>concat(Stream.of(new OneToOneDependency<>(parent)), shuffles.stream())
                                .toList()),
                MappedRdd.anyTag());
        this.body = body;
    }

    @Override
    public Partition[] getPartitions() {
        return parent().partitions();
    }

    @Override
    public scala.collection.Iterator<B> compute(Partition partition, TaskContext context) {
        B result = body.run(
                partition.index(), parent().iterator(partition, context).next(), context);
        return CollectionConverters.asScala(List.of(result).iterator());
    }

    private RDD<A> parent() {
        return firstParent(MappedRdd.anyTag());
    }
}
