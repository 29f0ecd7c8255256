package io.evenjoin.core.shuffle;

import io.evenjoin.core.key.Key;

/**
 * The order in which a bucket joins its keys. However its memory makes it divide them, each part is a range of this order,
 * so one number says how far it got.
 *
 * <pre>
 *   place    0                                          END
 *            | part 0        | part 1        | part 2      |     divided to fit in memory
 *                            | 1.0   | 1.1   |                   and again, to fit in the cache
 *            +---- joined -----------+---- handed on ------+
 * </pre>
 *
 * @param scale into how many ranges the order has been divided so far
 */
public record KeyOrder(int round, long scale) {
    /** After every key. */
    public static final long END = 1L << Integer.SIZE;

    public static KeyOrder of(int round) {
        return new KeyOrder(round, 1);
    }

    public long rank(long hash) {
        return Key.mix(hash - round) >>> Integer.SIZE;
    }

    /** Which of so many equal parts of its range a key is in. The product overflows, and leaves the place within the range. */
    public int part(long hash, int parts) {
        return Key.reduce((rank(hash) << Integer.SIZE) * scale, parts);
    }

    /** The order inside each of so many parts. */
    public KeyOrder within(int parts) {
        return new KeyOrder(round, scale * parts);
    }
}
