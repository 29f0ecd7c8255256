package io.evenjoin.spark.shim;

import java.io.Serializable;
import java.util.function.Function;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.joins.EmptyHashedRelation$;
import org.apache.spark.sql.execution.joins.HashedRelation;
import scala.collection.Iterator;

/** The hash table that Spark builds and broadcasts for a broadcast hash join. Its class is private to Spark. */
public final class BroadcastTable implements Serializable {
    private static final long serialVersionUID = 1;

    private final Broadcast<HashedRelation> table;

    /** Waits until the join's build side has been broadcast. */
    public BroadcastTable(SparkPlan buildSide) {
        table = buildSide.executeBroadcast();
    }

    public boolean isEmpty() {
        return EmptyHashedRelation$.MODULE$.equals(table.value());
    }

    public boolean hasUniqueKeys() {
        return table.value().keyIsUnique();
    }

    /** Finds the rows that have a key, or null if there are none. For use in one task. */
    public Function<InternalRow, Iterator<InternalRow>> open() {
        return table.value().asReadOnlyCopy()::get;
    }
}
