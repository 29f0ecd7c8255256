package io.evenjoin.core.plan;

import static java.util.stream.Collectors.groupingBy;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.task.TaskLimits;
import java.util.List;
import java.util.Map;

/**
 * Chooses the hot keys of the first round from the profile's estimates. Each costs a parcel from every mapper, as much as
 * a whole bucket, so there is a limit for each reason to be hot.
 *
 * <pre>
 *   reason      if it is left in its bucket
 *   rows        the bucket is heavy, and stays so
 *   pairs       the bucket passes it on: a second round, but of a few parcels, since one mapper then has all its rows
 *   doubt       the same, if it does have partners that the sample missed; most have none
 * </pre>
 *
 * @param unseen a key may have about this many rows more than its estimate says
 */
record HotKeySelector(Planner planner, TaskLimits limits, Both<Long> unseen) {
    private static final int MIN_KEY_LIMIT = 1024;
    private static final int MAX_DOUBTFUL_KEYS = 64;

    /** What the keys that are hot by their pairs alone may cost: half a second for each of a thousand workers. */
    private static final int MAX_PRODUCT_BLOCKS = 500_000;

    private enum Reason {
        ROWS,
        PAIRS,
        DOUBT,
        NONE
    }

    /** Heaviest first, each with the rows that it may have. */
    List<KeyCount> of(List<KeyCount> estimates) {
        Map<Reason, List<KeyCount>> byReason = estimates.stream().collect(groupingBy(this::reason));
        return byReason.entrySet().stream()
                .flatMap(keys ->
                        keys.getValue().stream().sorted(planner.heaviestFirst()).limit(limit(keys.getKey())))
                .map(key -> key.plus(new KeyCount(key.hash(), unseen.left(), unseen.right())))
                .sorted(planner.heaviestFirst())
                .toList();
    }

    /**
     * Unseen rows are not assumed on both sides at once: they grow with the mappers, and on a large cluster their product
     * would make every key hot that was seen at all.
     */
    private Reason reason(KeyCount key) {
        double rows = (double) key.leftRows() + (double) key.rightRows();
        if (limits.isHot(rows, planner.pairs(key))) {
            return limits.isHot(rows, 0) ? Reason.ROWS : Reason.PAIRS;
        }
        double pairs = Math.max(
                planner.spec().pairs(key.leftRows(), key.rightRows() + unseen.right()),
                planner.spec().pairs(key.leftRows() + unseen.left(), key.rightRows()));
        return limits.isHot(rows + (double) unseen.left() + (double) unseen.right(), pairs)
                ? Reason.DOUBT
                : Reason.NONE;
    }

    private int limit(Reason reason) {
        int cores = planner.spec().tuning().cores();
        return switch (reason) {
            case ROWS -> Math.max(MIN_KEY_LIMIT, 2 * cores);
            case PAIRS -> Math.min(MIN_KEY_LIMIT, MAX_PRODUCT_BLOCKS / (2 * cores));
            case DOUBT -> MAX_DOUBTFUL_KEYS;
            case NONE -> 0;
        };
    }
}
