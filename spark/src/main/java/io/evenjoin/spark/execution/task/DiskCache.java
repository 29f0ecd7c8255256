package io.evenjoin.spark.execution.task;

import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.shim.CachedBlocks;
import io.evenjoin.spark.stage.MappedRdd;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.CRC32C;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.storage.StorageLevel;
import org.apache.spark.util.TaskFailureListener;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Reads an RDD through Spark's cache on disk, and notices damage. Spark takes the end of a truncated block for the end of
 * the partition, and never gives up a block that cannot be read.
 */
final class DiskCache extends RDD<DiskCache.Piece> {
    private static final long serialVersionUID = 1;

    private final boolean fills;

    /** Each partition must end with a last piece. It is not a record, because Spark may be set to cache with Kryo. */
    static final class Piece implements Serializable {
        private static final long serialVersionUID = 1;

        final byte[] bytes;
        final boolean isLast;
        private final int written;

        Piece(byte[] bytes, boolean isLast) {
            this.bytes = bytes;
            this.isLast = isLast;
            written = checksum();
        }

        private int checksum() {
            CRC32C crc = new CRC32C();
            crc.update(isLast ? 1 : 0);
            crc.update(bytes);
            return (int) crc.getValue();
        }
    }

    private DiskCache(RDD<Piece> cached, boolean fills) {
        super(cached, MappedRdd.anyTag());
        this.fills = fills;
    }

    /** Returns the first reader, whose tasks fill the cache. One that fails discards its block. */
    static DiskCache of(RDD<Piece> pieces) {
        return new DiskCache(pieces.persist(StorageLevel.DISK_ONLY()), true);
    }

    /** Returns a later reader. Its task may read many blocks, so after one failure it computes them all instead. */
    RDD<Piece> again() {
        return new DiskCache(cached(), false);
    }

    @Override
    public Partition[] getPartitions() {
        return cached().partitions();
    }

    @Override
    public scala.collection.Iterator<Piece> compute(Partition partition, TaskContext context) {
        if (fills) {
            context.addTaskFailureListener((TaskFailureListener) (task, failure) -> {
                if (!task.isInterrupted()) {
                    CachedBlocks.discard(cached(), partition.index());
                }
            });
        }
        scala.collection.Iterator<Piece> pieces = fills || context.attemptNumber() == 0
                ? cached().iterator(partition, context)
                : cached().compute(partition, context);
        return CollectionConverters.asScala(checked(CollectionConverters.asJava(pieces), partition));
    }

    private Iterator<Piece> checked(Iterator<Piece> pieces, Partition partition) {
        AtomicBoolean hasEnded = new AtomicBoolean();
        Iterator<Piece> intact = Iterators.map(pieces, piece -> {
            require(piece.written == piece.checksum(), partition);
            hasEnded.set(piece.isLast);
            return piece;
        });
        return Iterators.thenRun(intact, () -> require(hasEnded.get(), partition));
    }

    private void require(boolean isIntact, Partition partition) {
        if (!isIntact) {
            throw new UncheckedIOException(
                    new IOException("The block rdd_%d_%d is damaged".formatted(cached().id(), partition.index())));
        }
    }

    private RDD<Piece> cached() {
        return firstParent(MappedRdd.anyTag());
    }
}
