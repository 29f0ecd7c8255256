package io.evenjoin.core.filter;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.filter.KeysFirstPlan.Form;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.Tuning;
import java.util.Comparator;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Chooses from the profile which sides to test for partners, and in which form. It runs no stage. All costs are in
 * bytes: one is the work of shuffling and joining a byte of a batch. journal/keys-first.md has their measurements.
 */
public final class KeysFirstPlanner {
    /** Decoding a byte, which a dropped row is spared and a second scan repeats. */
    public static final double DECODE = 0.25;

    /** Reading and decompressing a byte of a file. */
    private static final double READ = 2.5;

    /** A shuffled byte costs this much if it crosses the network. It is a guess. */
    private static final double REMOTE = 2;

    private static final double HASH = 0.25;

    /** One visit to a filter, and one entry's way through a shuffle. */
    public static final double LOOKUP = 8;

    private static final double SHUFFLE_BLOCK = 50 << 10;

    /** What each core could have done in the time that another stage takes to start and end. */
    public static final double STAGE = 16 << 20;

    /** The least part of the shuffle's cost that must be saved, as all these figures are rough. */
    private static final double MIN_SAVING = 0.15;

    /** A filter of one byte for each entry passes 3% of the rows wrongly; of two, 0.5%; of eight, 0.02%. */
    private static final int ENTRY_BYTES = 2;

    private static final int CACHED_ENTRY_BYTES = 8;
    private static final long MAX_FILTER_BYTES = 256 << 20;
    private static final int PARTS_ON_DRIVER = 4;
    private static final double MIN_UNFILTERED = 0.75;

    private final JoinSpec spec;
    private final Tuning tuning;
    private final Profile profile;
    private final Both<Input> inputs;
    private final long driverBytes;

    /**
     * @param scanned the rows before the side's own filter
     * @param storedBytes the size of the files, or zero if that is unknown
     * @param canPad whether tasks of a fitting size can pad the side's rejected rows
     */
    public record Input(Volume scanned, long storedBytes, boolean canPad, OptionalDouble knownRowBytes) {
        public Input(Volume scanned, long storedBytes, boolean canPad) {
            this(scanned, storedBytes, canPad, OptionalDouble.empty());
        }

        public double rowBytes() {
            return knownRowBytes.orElse(scanned.bytes() / Math.max(1, scanned.rows()));
        }

        /** The files may have more columns than the join reads. */
        double bytesRead() {
            return storedBytes == 0 ? scanned.bytes() / 3 : Math.min((double) storedBytes, scanned.bytes());
        }
    }

    /** @param driverBytes the most that a stage may return to the driver */
    public KeysFirstPlanner(JoinSpec spec, Profile profile, Both<Input> inputs, long driverBytes) {
        this.spec = spec;
        this.profile = profile;
        this.inputs = inputs;
        this.driverBytes = driverBytes;
        tuning = spec.tuning();
    }

    /** Returns the plan that saves most, if any saves enough. */
    public Optional<KeysFirstPlan> best() {
        if (isTooSmallForAStage()) {
            return Optional.empty();
        }
        MatchEstimate estimate = MatchEstimate.of(spec.band(), profile);
        return Stream.of(new Both<>(true, false), new Both<>(false, true), new Both<>(true, true))
                .filter(tested -> Stream.of(Side.values()).allMatch(side -> !tested.on(side) || mayTest(side)))
                .flatMap(tested -> Stream.of(Form.values()).map(form -> plan(form, tested, estimate)))
                .filter(plan -> filterBytes(plan) >= builtEntries(plan.tested(), plan.cellBits()))
                .filter(plan -> saving(plan) > MIN_SAVING * shuffleCost())
                .max(Comparator.comparingDouble(this::saving));
    }

    /** Returns the plan that tests every side that can be, whatever it costs. */
    public Optional<KeysFirstPlan> forced(Form form) {
        return Optional.of(Both.of(this::mayTest))
                .filter(tested -> tested.left() || tested.right())
                .map(tested -> plan(form, tested, MatchEstimate.of(spec.band(), profile)));
    }

    public Both<Input> inputs() {
        return inputs;
    }

    /** Whether shuffling everything takes less time than another stage would. */
    public boolean isTooSmallForAStage() {
        return shuffleCost() < STAGE * tuning.cores();
    }

    /** What the shuffle costs under the {@link #best} plan, beyond decoding each side once. */
    public double leastCost() {
        return shuffleCost() - best().map(this::saving).orElse(0.0);
    }

    /** The cost of reading and decoding a side once more. */
    public double scanCost(Side side) {
        return DECODE * inputs.on(side).scanned().bytes()
                + READ * inputs.on(side).bytesRead();
    }

    /** The cost of a pass over a side's keys. */
    public double listingCost(Side side) {
        return inputs.on(side).scanned().rows() * READ * keyBytes() + rows(side) * 3 * LOOKUP;
    }

    /** The cost of hashing a side's keys and looking them up. */
    public double testCost(Side side) {
        return rows(side) * (LOOKUP + HASH * keyBytes());
    }

    private double shuffleCost() {
        return byteCost() * sum(side -> rows(side) * inputs.on(side).rowBytes());
    }

    private boolean mayTest(Side side) {
        // What a selective filter leaves of a side may all lie in the splits of one worker.
        boolean isEven = tuning.workers() == 1
                || rows(side) >= MIN_UNFILTERED * inputs.on(side).scanned().rows();
        return !spec.type().keepsUnmatched(side) || (inputs.on(side).canPad() && isEven);
    }

    private KeysFirstPlan plan(Form form, Both<Boolean> tested, MatchEstimate estimate) {
        int cellBits = estimate.cellBits();
        double built = builtEntries(tested, cellBits);
        double listed = form == Form.BITS ? sum(side -> entries(side, cellBits)) : built;
        double partEntries = (double) tuning.batchRows() * tuning.batchRows() / 16;
        double partBytes = (double) Math.min(MAX_FILTER_BYTES, tuning.taskMemoryBytes() / 2);
        double wantedBytes =
                Math.max(ENTRY_BYTES * built, Math.min(CACHED_ENTRY_BYTES * built, (double) tuning.cacheBytes()));
        boolean onDriver = form == Form.FILTER
                && listed <= Math.min(PARTS_ON_DRIVER * partEntries, (double) driverBytes / 8 / Integer.BYTES);
        double wantedParts = Math.max(Math.min(listed / partEntries, tuning.cores()), wantedBytes / partBytes);
        int parts = onDriver ? 1 : (int) Math.max(1, Math.min(Math.ceil(wantedParts), tuning.maxBuckets()));
        double bytes = Math.min(
                wantedBytes, form == Form.BITS ? parts * partBytes : Math.min(partBytes, (double) driverBytes / 4));
        return new KeysFirstPlan(
                form,
                tested,
                Both.of(side -> tested.on(side) ? estimate.keptShares().on(side) : 1),
                cellBits,
                parts,
                Both.of(side -> tested.on(side.other())
                        ? (int) (bytes * entries(side, cellBits) / Math.max(1, built) / parts / Long.BYTES) + 1
                        : 0),
                onDriver);
    }

    private double saving(KeysFirstPlan plan) {
        double saved = sum(
                side -> plan.tested().on(side) ? saving(side, plan.keptShares().on(side)) : 0);
        double listing = sum(side -> plan.lists(side) ? listingCost(side) : 0);
        double blocks = plan.onDriver() ? 0 : sum(side -> plan.lists(side) ? 2.0 * tuning.cores() * plan.parts() : 0);
        double answers = switch (plan.form()) {
            // The cores wait while the driver gathers the filters and each worker fetches them.
            case FILTER -> filterBytes(plan) * tuning.cores();
            case BITS -> blocks * SHUFFLE_BLOCK;
        };
        return saved - listing - blocks * SHUFFLE_BLOCK - answers - (plan.onDriver() ? 1 : 2) * STAGE * tuning.cores();
    }

    private double saving(Side side, double keptShare) {
        double bytes = rows(side) * inputs.on(side).rowBytes();
        double test = testCost(side);
        double saved = (1 - keptShare) * bytes * byteCost() - test;
        if (UnroutedRows.arePaddedByMappers(spec, side)) {
            // The kept rows are copied out of their batches.
            return saved - keptShare * DECODE * bytes;
        }
        return spec.type().keepsUnmatched(side)
                ? saved - scanCost(side) - test
                : saved + (1 - keptShare) * DECODE * bytes;
    }

    public double byteCost() {
        return tuning.workers() == 1 ? 1 : REMOTE;
    }

    private static double filterBytes(KeysFirstPlan plan) {
        return sum(side -> (double) plan.partWords().on(side) * plan.parts() * Long.BYTES);
    }

    private double builtEntries(Both<Boolean> tested, int cellBits) {
        return sum(side -> tested.on(side.other()) ? entries(side, cellBits) : 0);
    }

    /** An upper bound, since keys repeat. */
    private double entries(Side side, int cellBits) {
        return rows(side) * (cellBits == KeyedRows.NO_CELLS || spec.band().isPoint(side) ? 1 : 2);
    }

    /** Text is taken to be as long as a usual id. */
    public double keyBytes() {
        return spec.keys().left().parts().stream()
                .mapToInt(part -> spec.columnTypes().left().get(part.column()) == ColumnType.LONG ? Long.BYTES : 32)
                .sum();
    }

    private double rows(Side side) {
        return (double) profile.rows().on(side);
    }

    private static double sum(ToDoubleFunction<Side> ofSide) {
        return ofSide.applyAsDouble(Side.LEFT) + ofSide.applyAsDouble(Side.RIGHT);
    }
}
