package io.evenjoin.spark.shim;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.shuffle.ShuffleHandle;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.CoalescedMapperPartitionSpec;
import org.apache.spark.sql.execution.CoalescedPartitionSpec;
import org.apache.spark.sql.execution.PartialMapperPartitionSpec;
import org.apache.spark.sql.execution.PartialReducerPartitionSpec;
import org.apache.spark.sql.execution.ShufflePartitionSpec;
import org.apache.spark.sql.execution.ShuffledRowRDD;
import org.apache.spark.sql.execution.ShuffledRowRDDPartition;
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec;
import org.apache.spark.sql.execution.metric.SQLMetric;
import org.apache.spark.sql.execution.metric.SQLShuffleReadMetricsReporter;
import org.apache.spark.sql.types.StructType;
import scala.collection.Iterator;
import scala.collection.immutable.Map;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag$;

/**
 * The partitions of a shuffle of Spark's, each with its rows in the order of the map tasks. Small blocks are fetched together and
 * sorted, and large ones streamed from one map task after another. Spark's partition class is private.
 */
public final class MapperOrderRdd extends RDD<InternalRow> {
    private static final long serialVersionUID = 1;

    /** A reader begins its fetch when it is opened. Spark too aims at five requests at a time. */
    private static final int OPEN_READERS = 5;

    private final ShuffledRowRDD shuffled;
    private final int mappers;
    private final StructType schema;
    private final Map<String, SQLMetric> readMetrics;

    public MapperOrderRdd(ShuffledRowRDD shuffled, ShuffleExchangeExec exchange) {
        super(shuffled, ClassTag$.MODULE$.apply(InternalRow.class));
        this.shuffled = shuffled;
        mappers = shuffled.dependency().rdd().getNumPartitions();
        schema = exchange.schema();
        readMetrics = exchange.readMetrics();
    }

    @Override
    public Partition[] getPartitions() {
        return shuffled.partitions();
    }

    @Override
    public Iterator<InternalRow> compute(Partition partition, TaskContext task) {
        ShuffleBlocks blocks = blocksOf(((ShuffledRowRDDPartition) partition).spec());
        if (blocks.areWorthSorting()) {
            var metrics =
                    new SQLShuffleReadMetricsReporter(task.taskMetrics().createTempShuffleReadMetrics(), readMetrics);
            return blocks.sortedRows(schema, task, metrics);
        }
        List<PartialMapperPartitionSpec> outputs = IntStream.range(blocks.firstMapper(), blocks.endMapper())
                .mapToObj(mapper -> new PartialMapperPartitionSpec(mapper, blocks.firstReducer(), blocks.endReducer()))
                .toList();
        Queue<PartialMapperPartitionSpec> unopened = new ArrayDeque<>(outputs);
        Queue<Iterator<InternalRow>> open = new ArrayDeque<>();
        return CollectionConverters.asScala(outputs.iterator()).flatMap(next -> {
            while (open.size() < OPEN_READERS && !unopened.isEmpty()) {
                open.add(shuffled.compute(new ShuffledRowRDDPartition(partition.index(), unopened.remove()), task));
            }
            return open.remove();
        });
    }

    private ShuffleBlocks blocksOf(ShufflePartitionSpec blocks) {
        ShuffleHandle shuffle = shuffled.dependency().shuffleHandle();
        if (blocks instanceof CoalescedPartitionSpec some) {
            return new ShuffleBlocks(shuffle, 0, mappers, some.startReducerIndex(), some.endReducerIndex());
        }
        if (blocks instanceof PartialReducerPartitionSpec some) {
            return new ShuffleBlocks(
                    shuffle, some.startMapIndex(), some.endMapIndex(), some.reducerIndex(), some.reducerIndex() + 1);
        }
        if (blocks instanceof CoalescedMapperPartitionSpec some) {
            return new ShuffleBlocks(shuffle, some.startMapIndex(), some.endMapIndex(), 0, some.numReducers());
        }
        PartialMapperPartitionSpec one = (PartialMapperPartitionSpec) blocks;
        return new ShuffleBlocks(
                shuffle, one.mapIndex(), one.mapIndex() + 1, one.startReducerIndex(), one.endReducerIndex());
    }
}
