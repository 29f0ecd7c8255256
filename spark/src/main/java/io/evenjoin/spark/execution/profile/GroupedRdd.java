package io.evenjoin.spark.execution.profile;

import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.stage.MappedRdd;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.Dependency;
import org.apache.spark.NarrowDependency;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/** Each partition computes some of another RDD's in turn. */
final class GroupedRdd<T> extends RDD<T> {
    private static final long serialVersionUID = 1;

    private final RDD<T> source;
    private final transient List<List<Integer>> groups;

    private record Group(int index, List<Partition> parts) implements Partition {}

    private static final class OnGroups<T> extends NarrowDependency<T> {
        private static final long serialVersionUID = 1;

        private final transient List<List<Integer>> groups;

        OnGroups(RDD<T> source, List<List<Integer>> groups) {
            super(source);
            this.groups = groups;
        }

        @Override
        public Seq<Object> getParents(int partition) {
            return Expressions.<Object>seq(groups.get(partition));
        }
    }

    GroupedRdd(RDD<T> source, List<List<Integer>> groups) {
        super(
                source.context(),
                Expressions.<Dependency<?>>seq(List.of(new OnGroups<>(source, groups))),
                MappedRdd.anyTag());
        this.source = source;
        this.groups = groups;
    }

    @Override
    public Partition[] getPartitions() {
        Partition[] all = source.partitions();
        return IntStream.range(0, groups.size())
                .mapToObj(index -> new Group(
                        index, groups.get(index).stream().map(part -> all[part]).toList()))
                .toArray(Partition[]::new);
    }

    @Override
    public Iterator<T> compute(Partition partition, TaskContext context) {
        return CollectionConverters.asScala(Iterators.flatMap(
                ((Group) partition).parts().iterator(),
                part -> CollectionConverters.asJava(source.iterator(part, context))));
    }
}
