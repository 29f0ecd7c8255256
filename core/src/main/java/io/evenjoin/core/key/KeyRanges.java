package io.evenjoin.core.key;

import io.evenjoin.core.batch.SortedLongs;
import java.io.Serializable;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Some of a join's keys, by their hashes. A key's <i>position</i> is the upper half of its hash, so each bucket of the
 * first round is one range of positions. Hot keys finish apart from their buckets, and are listed as exceptions.
 *
 * @param bounds ascending positions. Each range begins at one and ends before the next.
 * @param exceptions ascending hashes, which are in the set if and only if they are in no range
 * @param hasNulls whether it has the rows that a null keeps from matching, whatever their hashes
 */
public record KeyRanges(long[] bounds, long[] exceptions, boolean hasNulls) implements Serializable {
    public static final long POSITIONS = 1L << Integer.SIZE;
    public static final KeyRanges NONE = between(0, 0, false);
    public static final KeyRanges ALL = between(0, POSITIONS, true);

    private interface Operator {
        boolean apply(boolean inOne, boolean inOther);
    }

    public KeyRanges {
        if (bounds.length % 2 != 0
                || !ascend(bounds)
                || !ascend(exceptions)
                || Arrays.stream(bounds).anyMatch(bound -> bound < 0 || bound > POSITIONS)) {
            throw new IllegalArgumentException("bounds must be pairs of ascending positions, and hashes must ascend");
        }
    }

    public static KeyRanges between(long from, long to, boolean hasNulls) {
        return new KeyRanges(from < to ? new long[] {from, to} : new long[0], new long[0], hasNulls);
    }

    /** Returns the keys that {@link Key#reduce} puts in these of so many buckets. They must ascend. */
    public static KeyRanges ofBuckets(IntStream chosen, int buckets, boolean hasNulls) {
        int[] all = chosen.toArray();
        LongStream.Builder bounds = LongStream.builder();
        for (int i = 0; i < all.length; i++) {
            if (i == 0 || all[i - 1] + 1 != all[i]) {
                bounds.add(firstPosition(all[i], buckets));
            }
            if (i == all.length - 1 || all[i] + 1 != all[i + 1]) {
                bounds.add(firstPosition(all[i] + 1, buckets));
            }
        }
        return new KeyRanges(bounds.build().toArray(), new long[0], hasNulls);
    }

    public static long positionOf(long hash) {
        return hash >>> Integer.SIZE;
    }

    public boolean contains(long hash) {
        return covers(positionOf(hash)) != (Arrays.binarySearch(exceptions, hash) >= 0);
    }

    public boolean isAll() {
        return hasNulls && exceptions.length == 0 && Arrays.equals(bounds, ALL.bounds);
    }

    /** The part of all positions that its ranges cover. */
    public double share() {
        long positions = 0;
        for (int i = 0; i < bounds.length; i += 2) {
            positions += bounds[i + 1] - bounds[i];
        }
        return (double) positions / POSITIONS;
    }

    public KeyRanges union(KeyRanges other) {
        return combine(other, (inOne, inOther) -> inOne || inOther);
    }

    public KeyRanges intersection(KeyRanges other) {
        return combine(other, (inOne, inOther) -> inOne && inOther);
    }

    public KeyRanges without(KeyRanges other) {
        return combine(other, (inOne, inOther) -> inOne && !inOther);
    }

    /** Returns the same ranges, with just those exceptions that make it agree with the test on these hashes. */
    public KeyRanges deciding(LongStream hashes, LongPredicate isContained) {
        long[] differing = hashes.filter(hash -> isContained.test(hash) != covers(positionOf(hash)))
                .sorted()
                .distinct()
                .toArray();
        return new KeyRanges(bounds, differing, hasNulls);
    }

    private KeyRanges combine(KeyRanges other, Operator operator) {
        LongPredicate covered = position -> operator.apply(covers(position), other.covers(position));
        long[] changes = LongStream.concat(Arrays.stream(bounds), Arrays.stream(other.bounds))
                .filter(bound -> covered.test(bound) != covered.test(bound - 1))
                .sorted()
                .distinct()
                .toArray();
        return new KeyRanges(changes, new long[0], operator.apply(hasNulls, other.hasNulls))
                .deciding(
                        LongStream.concat(Arrays.stream(exceptions), Arrays.stream(other.exceptions)),
                        hash -> operator.apply(contains(hash), other.contains(hash)));
    }

    private boolean covers(long position) {
        return SortedLongs.atMost(bounds, bounds.length, position) % 2 != 0;
    }

    private static long firstPosition(int bucket, int buckets) {
        return (bucket * POSITIONS + buckets - 1) / buckets;
    }

    private static boolean ascend(long[] values) {
        return IntStream.range(1, values.length).allMatch(i -> values[i - 1] < values[i]);
    }
}
