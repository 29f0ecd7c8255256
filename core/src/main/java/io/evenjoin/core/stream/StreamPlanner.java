package io.evenjoin.core.stream;

import static io.evenjoin.core.filter.KeysFirstPlanner.DECODE;
import static io.evenjoin.core.filter.KeysFirstPlanner.LOOKUP;
import static io.evenjoin.core.filter.KeysFirstPlanner.STAGE;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.filter.KeysFirstPlan;
import io.evenjoin.core.filter.KeysFirstPlanner;
import io.evenjoin.core.filter.MatchEstimate;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.profile.LowKeys;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.Tuning;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Chooses from the profile whether to build a table, and of which side. It runs no stage. Costs are in the unit of
 * {@link KeysFirstPlanner}, against whose best plan it compares. journal/streamed-join.md has their measurements.
 */
public final class StreamPlanner {
    /** Storing a byte in the table, which takes fresh memory; and copying it out again. */
    private static final double STORE = 0.3;

    private static final double GATHER = 0.15;

    /**
     * Encoding, compressing and writing one more byte of the result. A shuffle brings the rows of a key together, so that
     * the result stores their partner once. A streamed join stores it beside each of them, but keeps together the rows
     * that were neighbours in the input.
     */
    private static final double WRITE = 4;

    /** The same for a byte in memory. */
    private static final double REPEAT = WRITE * StoredWidth.COMPRESSED;

    /** Encoding a value, however few bytes it then takes. */
    private static final double ENCODE = 4;

    /** The writer's dictionaries have room for a table of so many rows, whose values then repeat as short ids. */
    private static final int DICTIONARY_ROWS = 1 << 15;

    /** A table usually takes this part of its rows' size as batches. */
    private static final double PACKED = 0.6;

    /** A shuffle of fewer bytes takes a CPU second or two, so a table has nothing worth gaining. */
    private static final double MIN_BYTES = 256 << 20;

    /** Below this, not even a result of several times the size matters. */
    private static final double MIN_BYTES_TO_KEEP_ORDER = 32 << 20;

    private static final double NEARLY_UNIQUE = 1.25;
    private static final int MAX_PARTNERS = 16;
    private static final int BATCHES_PER_PART = 8;
    private static final int MAX_PARTS = 1024;

    /** The part of an executor's memory that the table may take. Spark lets tasks evict what is stored beyond a half. */
    private static final double MEMORY_SHARE = 0.45;

    /** A worker's part of the streamed side is at least this many tables, so that a replacement hardly adds to its load. */
    private static final int MIN_TABLES_PER_WORKER = 4;

    private final JoinSpec spec;
    private final Tuning tuning;
    private final Profile profile;
    private final Both<KeysFirstPlanner.Input> inputs;
    private final int workers;

    public StreamPlanner(JoinSpec spec, Profile profile, Both<KeysFirstPlanner.Input> inputs, int workers) {
        this.spec = spec;
        this.profile = profile;
        this.inputs = inputs;
        this.workers = workers;
        tuning = spec.tuning();
    }

    /**
     * Returns the cheapest plan, if it is cheaper than the best shuffle.
     *
     * @param sample reads some of a side's rows. It is asked only where its answer can change the choice.
     */
    public Optional<StreamPlan> best(KeysFirstPlanner shuffle, Function<Side, Optional<StoredWidth>> sample) {
        double bytes = bytes(Side.LEFT) + bytes(Side.RIGHT);
        if (bytes < MIN_BYTES_TO_KEEP_ORDER) {
            return Optional.empty();
        }
        double shuffleCost = shuffle.isTooSmallForAStage() || bytes < MIN_BYTES ? 0 : shuffle.leastCost();
        MatchEstimate estimate = MatchEstimate.of(spec.band(), profile);
        List<StreamPlan> plans = Stream.of(Side.values())
                .filter(built -> mayBuild(built) && fits(built))
                .map(built -> plan(built, estimate))
                .toList();
        Function<Both<StoredWidth>, Optional<StreamPlan>> cheapest = widths -> {
            ToDoubleFunction<StreamPlan> cost = plan -> cost(plan, estimate, shuffle, widths);
            return plans.stream()
                    .min(Comparator.comparingDouble(cost))
                    .filter(plan -> cost.applyAsDouble(plan) < shuffleCost);
        };
        Both<StoredWidth> assumed = inputs.map(input -> StoredWidth.assumed(input.rowBytes()));
        Both<StoredWidth> mostFavourable = assumed.map(width -> new StoredWidth(0, width.scattered()));
        return cheapest.apply(assumed)
                .or(() -> cheapest.apply(mostFavourable)
                        .flatMap(any -> cheapest.apply(
                                Both.of(side -> sample.apply(side).orElse(assumed.on(side))))));
    }

    /** Returns the plan that builds this side whatever it costs, unless the join cannot be streamed that way. */
    public Optional<StreamPlan> forced(Side built) {
        return Optional.of(built)
                .filter(this::mayBuild)
                .map(side -> plan(side, MatchEstimate.of(spec.band(), profile)));
    }

    /**
     * Only the mappers of a write have an output. They keep no matches of the table's rows for narrower joins,
     * and a left row of an as-of join must meet all its partners in one task.
     */
    private boolean mayBuild(Side built) {
        return spec.defers()
                && !spec.hasUnplannedOutput()
                && (spec.narrowerJoins() == 0 || !spec.type().tracksMatches(built))
                && (built == Side.RIGHT || !spec.band().asOf())
                && tuning.batchRows() <= TableChunk.MAX_ROWS;
    }

    private boolean fits(Side built) {
        Volume allTables = inputs.on(built).scanned().times((double) workers * MIN_TABLES_PER_WORKER);
        return PACKED * bytes(built) + TableChunk.ROW_OVERHEAD_BYTES * rows(built) <= maxTableBytes()
                && (workers == 1 || !allTables.exceeds(inputs.on(built.other()).scanned()));
    }

    private double maxTableBytes() {
        return MEMORY_SHARE * (double) tuning.taskMemoryBytes() * Math.max(1, tuning.cores() / workers);
    }

    /** With several workers, a row is emitted at most once where it is read. {@link StreamLoads} relies on that. */
    private int maxPartners() {
        return workers == 1 ? Math.min(MAX_PARTNERS, tuning.batchRows()) : 1;
    }

    private StreamPlan plan(Side built, MatchEstimate estimate) {
        return new StreamPlan(
                built,
                (int) Math.min(MAX_PARTS, rows(built) / tuning.batchRows() / BATCHES_PER_PART + 1),
                (long) maxTableBytes(),
                new Volume(maxPartners(), (double) TableGatherer.batchBytes(tuning)),
                profile.keys().stream()
                        .filter(key -> isHot(key, built.other()))
                        .mapToLong(KeyCount::hash)
                        .toArray(),
                Math.max(0, estimate.keptShares().on(built.other()) - frequentShareWithoutPartner(built)));
    }

    private boolean isHot(KeyCount key, Side side) {
        return key.rows(side) >= Math.max(tuning.minTaskRows(), rows(side) / KeysFirstPlan.FREQUENT_ONE_IN);
    }

    /** The part of the streamed rows that has a frequent key which the sample of the built side lacks. */
    private double frequentShareWithoutPartner(Side built) {
        return frequentShare(
                profile.keys().stream().filter(key -> key.rows(built) == 0).toList(), built.other());
    }

    private double frequentShare(List<KeyCount> keys, Side side) {
        return (double) KeysFirstPlan.frequentRows(keys, side, profile.rows().on(side)) / Math.max(1, rows(side));
    }

    /** Estimates the profile of the rows that a plan routes. */
    public Profile routed(StreamPlan plan) {
        List<KeyCount> keys = routedKeys(plan.built());
        double ofOthers = routedShare(plan.built());
        Both<Long> rows = Both.of(side ->
                Math.max(KeysFirstPlan.leastRoutedRows(profile.rows().on(side), tuning), (long)
                        (rows(side) * Math.min(1, frequentShare(keys, side) + ofOthers))));
        return new Profile(rows, profile.unseenRows(), keys, profile.band());
    }

    /** The sample may have missed the partners of a key that is hot in the streamed side. So it counts, unless keys are unique. */
    private List<KeyCount> routedKeys(Side built) {
        boolean repeats = rowsPerKey(built, MAX_PARTNERS) > NEARLY_UNIQUE;
        return profile.keys().stream()
                .filter(key -> key.rows(built) > 1 || (repeats && isHot(key, built.other())))
                .toList();
    }

    /** The part of the other keys' rows that is routed. */
    private double routedShare(Side built) {
        return Math.min(1, (rowsPerKey(built, MAX_PARTNERS) - 1) / maxPartners());
    }

    /**
     * How many rows have the key of a side's average row. Two rows that the profile has read stand for many pairs.
     *
     * @param countedRows how many of a key's sampled rows count
     */
    private double rowsPerKey(Side side, int countedRows) {
        LowKeys sample = profile.lowKeys().on(side);
        long[] hashes = sample.rows().hashes().clone();
        Arrays.sort(hashes);
        double equalPairs = 0;
        for (int row = 1, earlier = 0; row < hashes.length; row++) {
            earlier = hashes[row] == hashes[row - 1] ? earlier + 1 : 0;
            equalPairs += earlier < countedRows ? 2 * earlier : 0;
        }
        return 1
                + equalPairs
                        / Math.max(1, hashes.length)
                        * Math.max(1, rows(side) / (double) Math.max(1, sample.seenRows()));
    }

    /** Returns what a plan costs beyond decoding each side once, less what it saves in the result. */
    private double cost(StreamPlan plan, MatchEstimate estimate, KeysFirstPlanner shuffle, Both<StoredWidth> widths) {
        Side built = plan.built();
        Side streamed = plan.streamed();
        double tables =
                workers * (STORE * bytes(built) + 3 * LOOKUP * rows(built)) + (workers - 1) * shuffle.scanCost(built);
        double undecoded = plan.selects(spec.type()) ? (1 - plan.matchedShare()) * DECODE * bytes(streamed) : 0;
        List<KeyCount> heavy = routedKeys(built);
        Both<Double> matched =
                Both.of(side -> Math.max(0, estimate.keptShares().on(side) - frequentShare(profile.keys(), side)));
        double share = routedShare(built);
        double routed = bytes(built) * Math.min(1, frequentShare(heavy, built) + share)
                + bytes(streamed) * (frequentShare(heavy, streamed) + share * matched.on(streamed));
        double written =
                routesUnmatched(streamed, shuffle) ? 1 : estimate.keptShares().on(streamed);
        double scattered = spec.type().emitsPairs() || streamed == Side.LEFT
                ? Math.max(0, written - frequentShare(profile.keys(), streamed) - share * matched.on(streamed))
                : 0;
        return tables
                + shuffle.testCost(streamed)
                + (1 - share) * partnerCost(built, Both.of(side -> matched.on(side) * rows(side)), widths.on(built))
                + paddedKeyCost(built, estimate, shuffle)
                + paddedKeyCost(streamed, estimate, shuffle)
                + (shuffle.byteCost() + GATHER) * routed
                + countingCost(streamed, shuffle)
                + STAGE * tuning.cores()
                - undecoded
                - WRITE * widths.on(streamed).savedByOrder() * rows(streamed) * scattered;
    }

    /**
     * A row that has a partner under a condition is taken to match all the rows of its key.
     *
     * @param matched the rows that have a partner, apart from those of frequent keys
     */
    private double partnerCost(Side built, Both<Double> matched, StoredWidth width) {
        double candidates = matched.on(built.other()) * rowsPerKey(built, MAX_PARTNERS);
        double pairs = Math.max(candidates, matched.on(built));
        double rowBytes = inputs.on(built).rowBytes();
        double idBytes = Math.log(rows(built) + 1)
                / Math.log(256)
                * spec.columnTypes().on(built).size();
        double repetition = Math.min(
                REPEAT * (rows(built) <= DICTIONARY_ROWS ? Math.min(rowBytes, idBytes) : rowBytes),
                WRITE * width.scattered()
                        + ENCODE * spec.columnTypes().on(built).size());
        return pairs * (LOOKUP + GATHER * rowBytes)
                + (spec.type().emitsPairs() ? (pairs - matched.on(built)) * repetition : 0);
    }

    /**
     * A shuffle that routes the rows without a partner pads those of one key together, so that the result stores the key
     * once. That saves nothing if the keys are few enough for a dictionary.
     */
    private double paddedKeyCost(Side side, MatchEstimate estimate, KeysFirstPlanner shuffle) {
        double keys = rows(side) / rowsPerKey(side, Integer.MAX_VALUE);
        return routesUnmatched(side, shuffle) && keys > DICTIONARY_ROWS
                ? REPEAT * (1 - estimate.keptShares().on(side)) * (rows(side) - keys) * shuffle.keyBytes()
                : 0;
    }

    private boolean routesUnmatched(Side side, KeysFirstPlanner shuffle) {
        return spec.type().keepsUnmatched(side)
                && shuffle.best().filter(plan -> plan.tested().on(side)).isEmpty();
    }

    /** See {@link StreamLoads}. */
    private double countingCost(Side streamed, KeysFirstPlanner shuffle) {
        boolean emitsAll = spec.type().emitsPairs() && spec.type().keepsUnmatched(streamed);
        return workers == 1
                ? 0
                : STAGE * tuning.cores() + shuffle.listingCost(streamed) + (emitsAll ? 0 : shuffle.scanCost(streamed));
    }

    private double rows(Side side) {
        return (double) profile.rows().on(side);
    }

    private double bytes(Side side) {
        return rows(side) * inputs.on(side).rowBytes();
    }
}
