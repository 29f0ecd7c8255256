package io.evenjoin.core.round;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.filter.UnroutedRows;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.shuffle.Wave;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The driver's main loop: it runs {@link Round rounds} until none defers any rows.
 *
 * <pre>
 *   profile --> route 1 --> exact counts --+-- cold: buckets ---------------+--> join 1 --> spread 1 --> pad 1
 *                                          +-- hot in one: chunks in place -+      |
 *                                          +-- hot in both: tiles ----------+      | over a bucket's budget
 *                                          |                                       v
 *                                          +-- blocks or buckets too large --> route 2 --> join 2 --> ...
 * </pre>
 *
 * Most joins end after the first round, and have nothing to pad after their tiles.
 */
public final class Rounds {
    /**
     * The most rounds, which stops a planner that makes no progress. Even halving the largest key down to one row would
     * take only 64.
     */
    private static final int MAX_ROUNDS = 128;

    private Rounds() {}

    public static void run(Planner fromEstimates, Profile profile, Stages stages, RowAccounting accounting) {
        run(fromEstimates, profile, stages, accounting, List::of);
    }

    /** @param unrouted is asked once the input has been routed */
    public static void run(
            Planner fromEstimates,
            Profile profile,
            Stages stages,
            RowAccounting accounting,
            Supplier<List<UnroutedRows>> unrouted) {
        run(fromEstimates, profile, Wave.ALL, stages, accounting, unrouted);
    }

    /** Runs one wave, which scans both tables and joins only its own rows. All waves of a join share its accounting. */
    public static void run(
            Planner fromEstimates,
            Profile profile,
            Wave wave,
            Stages stages,
            RowAccounting accounting,
            Supplier<List<UnroutedRows>> unrouted) {
        accounting.beginWave(wave);
        ShuffleCounts counts = TwoPassRouting.routeInput(fromEstimates, profile, wave, stages, accounting);
        Planner planner = new Planner(fromEstimates.spec(), Both.of(counts::meanRowBytes));
        JobSize jobSize = new JobSize(planner.spec(), counts);
        double coldKeyPairs = DryRuns.mostPairsOfColdKey(planner.spec(), profile, counts.routes());
        Set<Long> farKeys = new HashSet<>();
        while (counts.routes().round() <= MAX_ROUNDS) {
            accounting.beginRound(counts);
            Round round = new Round(planner, jobSize, counts, accounting, coldKeyPairs, farKeys);
            if (counts.routes().round() == 1) {
                round.addUnrouted(unrouted.get());
            }
            stages.expect(jobSize.pairs());
            DeferredWork deferredWork = round.run(stages);
            accounting.endRound();
            if (deferredWork.sources().isEmpty()) {
                return;
            }
            counts = stages.routeAgain(deferredWork.routes(), deferredWork.sources());
        }
        throw new IllegalStateException("Rows were still being deferred after " + MAX_ROUNDS + " rounds");
    }
}
