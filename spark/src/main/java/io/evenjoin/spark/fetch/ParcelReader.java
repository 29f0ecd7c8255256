package io.evenjoin.spark.fetch;

import io.evenjoin.core.shuffle.Block;
import io.evenjoin.core.shuffle.Fetch.Span;
import io.evenjoin.spark.fetch.Consignment.Stored;
import io.evenjoin.spark.rows.Iterators;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.shuffle.ShuffleHandle;
import org.apache.spark.shuffle.sort.SortShuffleManager;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.ShuffleBlockId;
import scala.Product2;
import scala.jdk.javaapi.CollectionConverters;

/** Reads parcels of one shuffle, in any order. Spark's reader takes what needs no {@link Courier}, or is too large for one. */
public record ParcelReader(ShuffleHandle shuffle, TaskContext task) {
    public Iterator<Block> read(List<Span> spans) {
        Optional<Courier> courier =
                Courier.ofThisProcess().filter(any -> SparkEnv.get().shuffleManager() instanceof SortShuffleManager);
        if (courier.isEmpty()) {
            return bySpark(spans);
        }
        BlockManagerId self = SparkEnv.get().blockManager().shuffleServerId();
        List<Span> forSpark = new ArrayList<>();
        List<Stored> forCourier = new ArrayList<>();
        for (Span span : spans) {
            for (Stored parcel : locate(span)) {
                if (parcel.holder().equals(self) || parcel.bytes() > 2 * Consignment.MOST_BYTES) {
                    forSpark.add(new Span(span.slot(), parcel.mapper(), parcel.mapper() + 1));
                } else {
                    forCourier.add(parcel);
                }
            }
        }
        Arrivals arrivals = new Arrivals(courier.get(), Consignment.of(forCourier), task);
        return Iterators.flatMap(
                List.of(Iterators.flatMap(arrivals, List::iterator), bySpark(forSpark))
                        .iterator(),
                each -> each);
    }

    private List<Stored> locate(Span span) {
        List<Stored> parcels = new ArrayList<>();
        var holders = SparkEnv.get()
                .mapOutputTracker()
                .getMapSizesByExecutorId(
                        shuffle.shuffleId(), span.fromMapper(), span.toMapper(), span.slot(), span.slot() + 1);
        CollectionConverters.asJava(holders)
                .forEachRemaining(holder -> CollectionConverters.asJava(holder._2())
                        .forEach(block -> parcels.add(new Stored(
                                holder._1(), (ShuffleBlockId) block._1(), (Integer) block._3(), (Long) block._2()))));
        return parcels;
    }

    private Iterator<Block> bySpark(List<Span> spans) {
        return Iterators.flatMap(
                spans.iterator(),
                span -> Iterators.map(
                        CollectionConverters.asJava(SparkEnv.get()
                                .shuffleManager()
                                .<Integer, Block>getReader(
                                        shuffle,
                                        span.fromMapper(),
                                        span.toMapper(),
                                        span.slot(),
                                        span.slot() + 1,
                                        task,
                                        task.taskMetrics().createTempShuffleReadMetrics())
                                .read()),
                        Product2::_2));
    }
}
