package io.evenjoin.spark.stage;

import io.evenjoin.spark.rows.Expressions;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.spark.Dependency;
import org.apache.spark.Partition;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/**
 * An RDD whose partitions hold given lists of work. It depends on the shuffles that the work reads, so Spark recomputes
 * what is lost.
 */
public final class ListRdd<T> extends RDD<T> {
    private static final long serialVersionUID = 1;

    private final transient List<List<T>> work;
    private final transient IntFunction<List<String>> hosts;

    private record Items(int index, List<?> items) implements Partition {}

    public ListRdd(SparkContext spark, List<? extends Dependency<?>> shuffles, List<List<T>> work) {
        this(spark, shuffles, work, partition -> List.of());
    }

    /** @param hosts where each partition would best run */
    public ListRdd(
            SparkContext spark,
            List<? extends Dependency<?>> shuffles,
            List<List<T>> work,
            IntFunction<List<String>> hosts) {
        super(spark, Expressions.<Dependency<?>>seq(shuffles), MappedRdd.anyTag());
        this.work = work;
        this.hosts = hosts;
    }

    @Override
    public Seq<String> getPreferredLocations(Partition partition) {
        return Expressions.seq(hosts.apply(partition.index()));
    }

    @Override
    public Partition[] getPartitions() {
        return IntStream.range(0, work.size())
                .mapToObj(index -> new Items(index, work.get(index)))
                .toArray(Partition[]::new);
    }

    @Override
    @SuppressWarnings("unchecked")
    public Iterator<T> compute(Partition partition, TaskContext context) {
        return CollectionConverters.asScala(((List<T>) ((Items) partition).items()).iterator());
    }
}
