package io.evenjoin.core.plan;

import static java.util.stream.Collectors.groupingBy;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.TaskLimits;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Chooses the hot keys of the first round from the profile's estimates. A hot key costs a shuffle block from every
 * mapper, as a whole bucket does, so the number of keys is limited for each reason to be hot.
 *
 * <pre>
 *   reason       what happens if the key is left in its bucket
 *   ROWS         the bucket is too large
 *   PAIRS        the bucket defers the key: a second round, but a cheap one, as one mapper then has all its rows
 *   UNCERTAIN    the same, if it has partners that the sample missed; most such keys have none
 * </pre>
 *
 * @param unseen how many rows a key may have beyond its estimate
 */
record HotKeySelector(JoinSpec spec, BandPlanner band, TaskLimits limits, Both<Long> unseen) {
    private static final int MIN_KEY_LIMIT = 1024;
    private static final int MAX_UNCERTAIN_KEYS = 64;

    /** The shuffle blocks that keys hot by their pairs alone may add: half a second for each of a thousand workers. */
    private static final int MAX_PRODUCT_BLOCKS = 500_000;

    private enum Reason {
        ROWS,
        PAIRS,
        UNCERTAIN,
        NONE
    }

    /** Returns the hot keys, heaviest first, each with its unseen rows added. */
    List<KeyCount> of(List<KeyCount> estimates) {
        Map<Reason, List<KeyCount>> byReason = estimates.stream().collect(groupingBy(this::reason));
        return byReason.entrySet().stream()
                .flatMap(
                        keys -> keys.getValue().stream().sorted(heaviestFirst()).limit(limit(keys.getKey())))
                .map(key -> key.plus(new KeyCount(key.hash(), unseen.left(), unseen.right())))
                .sorted(heaviestFirst())
                .toList();
    }

    /**
     * Classifies a key. Unseen rows are assumed on one side at a time: they grow with the mappers, and on a large
     * cluster their product would make every sampled key hot.
     */
    private Reason reason(KeyCount key) {
        double rows = (double) key.leftRows() + (double) key.rightRows();
        if (limits.isHot(rows, pairs(key, 0, 0))) {
            return limits.isHot(rows, 0) ? Reason.ROWS : Reason.PAIRS;
        }
        double pairs = Math.max(pairs(key, 0, unseen.right()), pairs(key, unseen.left(), 0));
        return limits.isHot(rows + (double) unseen.left() + (double) unseen.right(), pairs)
                ? Reason.UNCERTAIN
                : Reason.NONE;
    }

    /**
     * Estimates a key's pairs, with some more rows than were seen. If a band leaves more than estimated, the key's
     * bucket defers it. A lazy join defers only after a dry run, which not every one has, and so assumes that all
     * pairs are within the band.
     */
    private double pairs(KeyCount seen, long moreLeft, long moreRight) {
        KeyCount key = seen.plus(new KeyCount(seen.hash(), moreLeft, moreRight));
        return spec.isLazy() && spec.visitsPairs() && !spec.isPlainAsOf()
                ? (double) key.leftRows() * (double) key.rightRows()
                : band.worstPairs(key);
    }

    private Comparator<KeyCount> heaviestFirst() {
        return Comparator.comparingDouble(
                        (KeyCount key) -> (double) key.leftRows() + (double) key.rightRows() + band.pairs(key))
                .reversed()
                .thenComparingLong(KeyCount::hash);
    }

    private int limit(Reason reason) {
        int cores = spec.tuning().cores();
        return switch (reason) {
            case ROWS -> Math.max(MIN_KEY_LIMIT, 2 * cores);
            case PAIRS ->
                Math.min(MIN_KEY_LIMIT, MAX_PRODUCT_BLOCKS / spec.tuning().blocksPerHotKey());
            case UNCERTAIN -> MAX_UNCERTAIN_KEYS;
            case NONE -> 0;
        };
    }
}
