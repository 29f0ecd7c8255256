package io.evenjoin.spark.execution;

import java.util.Map;
import java.util.WeakHashMap;

/**
 * Keeps the tables of joins that run at once within the memory that one may take. Spark does not: it grants a charge by
 * evicting those of other tables, which running tasks still hold.
 */
final class TableBudget {
    static final TableBudget OF_THIS_DRIVER = new TableBudget();

    /** Tables that are this small together fit in the heap that Spark keeps in reserve. */
    private static final long HARMLESS_BYTES = 64 << 20;

    private final Map<Object, Long> bytesByJoin = new WeakHashMap<>();

    /** Replaces the join's reservation, and returns whether it has one now. A join that is alone always has. */
    synchronized boolean reserve(Object join, long bytes, long maxBytes) {
        release(join);
        long own = Math.min(bytes, maxBytes);
        long others = bytesByJoin.values().stream().mapToLong(Long::longValue).sum();
        boolean fits = own + others <= Math.max(maxBytes, HARMLESS_BYTES);
        if (fits) {
            bytesByJoin.put(join, own);
        }
        return fits;
    }

    synchronized void release(Object join) {
        bytesByJoin.remove(join);
    }
}
