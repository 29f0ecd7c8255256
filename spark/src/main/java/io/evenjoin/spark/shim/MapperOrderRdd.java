package io.evenjoin.spark.shim;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.CoalescedMapperPartitionSpec;
import org.apache.spark.sql.execution.CoalescedPartitionSpec;
import org.apache.spark.sql.execution.PartialMapperPartitionSpec;
import org.apache.spark.sql.execution.PartialReducerPartitionSpec;
import org.apache.spark.sql.execution.ShufflePartitionSpec;
import org.apache.spark.sql.execution.ShuffledRowRDD;
import org.apache.spark.sql.execution.ShuffledRowRDDPartition;
import scala.collection.Iterator;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag$;

/** The partitions of a shuffle of Spark's, each with its rows in the order of the map tasks. Spark's partition class is private. */
public final class MapperOrderRdd extends RDD<InternalRow> {
    private static final long serialVersionUID = 1;

    /** A reader begins its fetch when it is opened. Spark too aims at five requests at a time. */
    private static final int OPEN_READERS = 5;

    private final ShuffledRowRDD shuffled;
    private final int mappers;

    public MapperOrderRdd(ShuffledRowRDD shuffled) {
        super(shuffled, ClassTag$.MODULE$.apply(InternalRow.class));
        this.shuffled = shuffled;
        mappers = shuffled.dependency().rdd().getNumPartitions();
    }

    @Override
    public Partition[] getPartitions() {
        return shuffled.partitions();
    }

    @Override
    public Iterator<InternalRow> compute(Partition partition, TaskContext task) {
        List<PartialMapperPartitionSpec> outputs = byMapper(((ShuffledRowRDDPartition) partition).spec());
        Queue<PartialMapperPartitionSpec> unopened = new ArrayDeque<>(outputs);
        Queue<Iterator<InternalRow>> open = new ArrayDeque<>();
        return CollectionConverters.asScala(outputs.iterator()).flatMap(next -> {
            while (open.size() < OPEN_READERS && !unopened.isEmpty()) {
                open.add(shuffled.compute(new ShuffledRowRDDPartition(partition.index(), unopened.remove()), task));
            }
            return open.remove();
        });
    }

    private List<PartialMapperPartitionSpec> byMapper(ShufflePartitionSpec blocks) {
        if (blocks instanceof CoalescedPartitionSpec some) {
            return byMapper(0, mappers, some.startReducerIndex(), some.endReducerIndex());
        }
        if (blocks instanceof PartialReducerPartitionSpec some) {
            return byMapper(some.startMapIndex(), some.endMapIndex(), some.reducerIndex(), some.reducerIndex() + 1);
        }
        if (blocks instanceof CoalescedMapperPartitionSpec some) {
            return byMapper(some.startMapIndex(), some.endMapIndex(), 0, some.numReducers());
        }
        return List.of((PartialMapperPartitionSpec) blocks);
    }

    private static List<PartialMapperPartitionSpec> byMapper(
            int firstMapper, int endMapper, int firstReducer, int endReducer) {
        return IntStream.range(firstMapper, endMapper)
                .mapToObj(mapper -> new PartialMapperPartitionSpec(mapper, firstReducer, endReducer))
                .toList();
    }
}
