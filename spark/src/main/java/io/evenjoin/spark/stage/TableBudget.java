package io.evenjoin.spark.stage;

import java.util.Map;
import java.util.OptionalLong;
import java.util.WeakHashMap;

/**
 * Keeps the tables of joins that run at once within the memory that one may take. Spark does not: it grants a charge by
 * evicting those of other tables, which running tasks still hold.
 */
public final class TableBudget {

    /** Tables that are this small together fit in the heap that Spark keeps in reserve. */
    private static final long HARMLESS_BYTES = 64 << 20;

    private final Map<Object, Long> bytesByJoin = new WeakHashMap<>();

    /** Replaces the join's reservation, and returns whether it has one now. A join that is alone always has. */
    public synchronized boolean reserve(Object join, long bytes, long maxBytes) {
        release(join);
        long own = Math.min(bytes, maxBytes);
        boolean fits = own <= freeBytes(maxBytes);
        if (fits) {
            bytesByJoin.put(join, own);
        }
        return fits;
    }

    /**
     * Reserves for a table whose size is only estimated, and returns the bytes that it must not outgrow. The margin is half
     * of what the estimate leaves, so that other joins can begin too.
     */
    public synchronized OptionalLong reserveWithMargin(Object join, long estimatedBytes, long maxBytes) {
        if (!reserve(join, estimatedBytes, maxBytes)) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(
                bytesByJoin.merge(join, freeBytes(maxBytes) / 2, (own, margin) -> Math.min(own + margin, maxBytes)));
    }

    public synchronized void release(Object join) {
        bytesByJoin.remove(join);
    }

    private long freeBytes(long maxBytes) {
        return Math.max(maxBytes, HARMLESS_BYTES)
                - bytesByJoin.values().stream().mapToLong(Long::longValue).sum();
    }
}
