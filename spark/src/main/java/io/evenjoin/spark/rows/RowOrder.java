package io.evenjoin.spark.rows;

import io.evenjoin.spark.shim.RowSorter;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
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
 *
 * @param sortedBy the bound columns whose bytes are hashed: all that a rerun repeats
 * @param seed of the hash. Should two different rows share a hash and swap places, the rerun is noticed to differ.
 */
public record RowOrder(StructType schema, List<Expression> sortedBy, long seed) implements Serializable {
    public Iterator<InternalRow> sort(Iterator<InternalRow> rows) {
        UnsafeProjection projection = UnsafeProjection.create(schema);
        try {
            return RowSorter.byPrefix(schema, new HashPrefix(Expressions.projection(sortedBy), seed))
                    .sort(rows.map(projection::apply));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot sort a side of the join", e);
        }
    }

    private static final class HashPrefix extends PrefixComputer {
        private final Prefix prefix = new Prefix();
        private final UnsafeProjection columns;
        private final long seed;

        HashPrefix(UnsafeProjection columns, long seed) {
            this.columns = columns;
            this.seed = seed;
        }

        @Override
        public Prefix computePrefix(InternalRow row) {
            UnsafeRow bytes = columns.apply(row);
            prefix.value =
                    XXH64.hashUnsafeWords(bytes.getBaseObject(), bytes.getBaseOffset(), bytes.getSizeInBytes(), seed);
            return prefix;
        }
    }
}
