package io.evenjoin.spark.rows;

import io.evenjoin.spark.shim.RowSorter;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.expressions.XXH64;
import org.apache.spark.sql.execution.UnsafeExternalRowSorter.PrefixComputer;
import org.apache.spark.sql.types.StructType;
import scala.collection.Iterator;

/**
 * Sorts a partition's rows by a hash of their bytes, so that their order depends on nothing but their content.
 *
 * <p>A hot key's rows are routed by their position, and rows that come out of a shuffle have another position each time
 * that they are computed. Spark sorts likewise before a round-robin repartition.
 * Should two different rows share a hash and swap places, the rerun is noticed to differ.
 */
public record RowOrder(StructType schema, long seed) implements Serializable {
    private static final long APPLICATION_SEED = new SecureRandom().nextLong();

    /** The same order in every query of this driver. */
    public RowOrder(StructType schema) {
        this(schema, APPLICATION_SEED);
    }

    public Iterator<InternalRow> sort(Iterator<InternalRow> rows) {
        UnsafeProjection projection = UnsafeProjection.create(schema);
        try {
            return RowSorter.byPrefix(schema, new HashPrefix(seed)).sort(rows.map(projection::apply));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot sort a side of the join", e);
        }
    }

    private static final class HashPrefix extends PrefixComputer {
        private final Prefix prefix = new Prefix();
        private final long seed;

        HashPrefix(long seed) {
            this.seed = seed;
        }

        @Override
        public Prefix computePrefix(InternalRow row) {
            UnsafeRow bytes = (UnsafeRow) row;
            prefix.value =
                    XXH64.hashUnsafeWords(bytes.getBaseObject(), bytes.getBaseOffset(), bytes.getSizeInBytes(), seed);
            return prefix;
        }
    }
}
