package io.evenjoin.core.shuffle;

import io.evenjoin.core.key.Key;

/**
 * The order in which a bucket joins its keys: by a rank that is computed from their hash. However the bucket is
 * partitioned to fit in memory, each part is a range of this order, so one rank says how far the bucket got.
 *
 * <pre>
 *   rank     0                                          END
 *            | part 0        | part 1        | part 2      |     partitioned to fit in memory
 *                            | 1.0   | 1.1   |                   and again, to fit in the cache
 *            +---- joined -----------+---- deferred -------+
 * </pre>
 *
 * @param scale into how many ranges the order has been divided so far
 */
public record KeyOrder(int round, long scale) {
    /** The rank after that of every key. */
    public static final long END = 1L << Integer.SIZE;

    public static KeyOrder of(int round) {
        return new KeyOrder(round, 1);
    }

    public long rank(long hash) {
        return Key.mix(hash - round) >>> Integer.SIZE;
    }

    /**
     * Divides a key's range into {@code parts} equal parts, and returns the one that has the key. The product overflows
     * on purpose, and leaves the offset within the range.
     */
    public int part(long hash, int parts) {
        return Key.reduce((rank(hash) << Integer.SIZE) * scale, parts);
    }

    /** Returns the order within each part, after a division into {@code parts}. */
    public KeyOrder within(int parts) {
        return new KeyOrder(round, scale * parts);
    }
}
