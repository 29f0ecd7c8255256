package io.evenjoin.core.simulation;

import static io.evenjoin.core.simulation.Condition.LEFT_IN_WINDOW;
import static io.evenjoin.core.simulation.Condition.NEAR;
import static io.evenjoin.core.simulation.Condition.NONE;
import static io.evenjoin.core.simulation.Condition.WINDOW_AND_NEAR;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.simulation.AdversarialJoin.Outcome;
import io.evenjoin.core.simulation.KeySet.Rows;
import io.evenjoin.core.spec.JoinType;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The load bound, in rows and in bytes, on tables that are made to break it. For a long search, give {@code -Dcases=N}
 * starting points and {@code -Dsteps=N} changes of each; {@code -Dseed=N} replays one.
 */
class WorstLoadTest {
    private static final double BOUND = 2.0;
    private static final Rows ONE_ROW = new Rows(1, 0, 0);

    @TempDir
    Path spills;

    static Stream<Named<AdversarialJoin>> knownAttacks() {
        KeySet cold = KeySet.plain(20_000, 1, 1);
        return Stream.of(
                attack("single rows in one bucket", NONE, aimed(cold)),
                Named.of(
                        "middling products in one bucket",
                        new AdversarialJoin(
                                16,
                                1,
                                1,
                                JoinType.FULL,
                                NONE,
                                true,
                                false,
                                List.of(cold, aimed(KeySet.plain(40, 16, 16))))),
                Named.of(
                        "a fast worker and much unforeseen output",
                        new AdversarialJoin(
                                16, 1, 1000, JoinType.INNER, NONE, false, true, List.of(KeySet.plain(4000, 20, 20)))),
                attack("a key that only the filter makes heavy", NEAR, KeySet.plain(200, 300, 300), crowded(300, 1)),
                attack(
                        "the second of two windows selects",
                        WINDOW_AND_NEAR,
                        new KeySet(200, KeySet.plain(1, 300, 300).sides(), false, 1, 0),
                        crowded(300, 1)),
                attack("a crowd inside a hot key", NEAR, cold, crowded(6000, 0.1)),
                attack("a burst inside a hot key", LEFT_IN_WINDOW, crowded(60_000, 0.004)),
                attack(
                        "wide rows that a window cuts again and pads",
                        LEFT_IN_WINDOW,
                        cold,
                        wide(new Rows(400, 0, 0), new Rows(400, 1, 20_000))),
                attack("a key of few, wide rows", NONE, cold, wide(new Rows(100, 1, 200_000), ONE_ROW)),
                attack(
                        "wide rows at the start of a hot key",
                        NONE,
                        cold,
                        wide(new Rows(20_000, 0.02, 50_000), ONE_ROW)),
                attack(
                        "a wide row with many partners",
                        NONE,
                        cold,
                        wide(new Rows(200, 0, 0), new Rows(1, 1, 100_000))));
    }

    /** Where the climbs from these seeds once ended above the bound. A climb follows the ratios, so it may now go elsewhere. */
    static Stream<Named<AdversarialJoin>> foundAttacks() {
        List<KeySet> near = List.of(
                KeySet.plain(100, 80, 80),
                new KeySet(655, new Both<>(new Rows(6, 1, 348), new Rows(3, 0.02, 9667)), true, 0, 0.3),
                new KeySet(233, new Both<>(new Rows(1, 1e-9, 33), new Rows(5, 1, 3)), false, 0, 0),
                new KeySet(185, new Both<>(new Rows(1, 1, 327), new Rows(1, 1, 904)), false, 1, 0),
                new KeySet(17, new Both<>(new Rows(96, 0, 3649), new Rows(1, 1e-9, 3)), false, 0.05, 0));
        List<KeySet> window = List.of(
                KeySet.plain(8000, 1, 1),
                new KeySet(295, new Both<>(new Rows(12, 0, 3110), new Rows(1, 1, 3264)), false, 0.05, 0.05),
                new KeySet(16, new Both<>(new Rows(1, 0, 9314), new Rows(2, 0.02, 5613)), true, 0.3, 0),
                new KeySet(2, new Both<>(new Rows(2671, 0.02, 6786), new Rows(1, 0, 9)), false, 1, 0));
        return Stream.of(
                Named.of("seed 1000468", new AdversarialJoin(3, 1, 0.001, JoinType.INNER, NEAR, true, false, near)),
                Named.of(
                        "seed 1000725",
                        new AdversarialJoin(32, 1, 1, JoinType.INNER, LEFT_IN_WINDOW, true, false, window)));
    }

    @ParameterizedTest
    @MethodSource({"knownAttacks", "foundAttacks"})
    void theBoundHoldsAgainst(AdversarialJoin join) {
        Outcome outcome = join.run(spills);

        System.out.println(outcome);
        assertThat(outcome.worst()).as("%s", outcome).isLessThanOrEqualTo(BOUND);
    }

    @ParameterizedTest
    @MethodSource({"knownAttacks", "foundAttacks"})
    void theBoundHoldsUnderAnAggregateAgainst(AdversarialJoin join) {
        Outcome outcome = join.run(spills, Job::aggregated);

        assertThat(outcome.worst()).as("%s", outcome).isLessThanOrEqualTo(BOUND);
    }

    /** Spark places a lazy join's last tasks itself, on whichever worker is free. */
    static Stream<Named<AdversarialJoin>> attacksWithoutAFastWorker() {
        return Stream.concat(knownAttacks(), foundAttacks())
                .filter(attack -> attack.getPayload().firstSpeed() <= 1);
    }

    @ParameterizedTest
    @MethodSource("attacksWithoutAFastWorker")
    void theBoundHoldsUnderSparksOperatorsAgainst(AdversarialJoin join) {
        Outcome outcome = join.run(spills, Job::lazy);

        assertThat(outcome.worst()).as("%s", outcome).isLessThanOrEqualTo(BOUND);
    }

    /** Every bucket emits far more than it reads, and so none is overloaded. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4, 16, 30})
    void evenProductsTakeOneRound(int rowsOfKey) {
        List<KeySet> keys = List.of(KeySet.plain(100_000 / rowsOfKey, rowsOfKey, rowsOfKey));

        assertThat(new AdversarialJoin(4, 1, 1, JoinType.FULL, NONE, false, true, keys)
                        .run(spills)
                        .rounds())
                .isOne();
    }

    static Stream<Named<KeySet>> keysUnderAWindow() {
        return Stream.of(
                Named.of("a giant key", KeySet.plain(1, 60_000, 20_000)),
                Named.of("several large keys", KeySet.plain(6, 10_000, 3000)),
                Named.of("a key that is hot in one", KeySet.plain(1, 60_000, 50)),
                Named.of("a burst inside a giant key", crowded(40_000, 0.02)),
                Named.of(
                        "keys that only their bursts make hot",
                        new KeySet(3, KeySet.plain(1, 150, 150).sides(), false, 1, 0)));
    }

    /** The profile's band values tell which keys have many pairs, and where their ranges lie. */
    @ParameterizedTest
    @MethodSource("keysUnderAWindow")
    void aWindowOnHotKeysTakesOneRound(KeySet hot) {
        List<KeySet> keys = List.of(KeySet.plain(40_000, 1, 1), hot);

        Outcome outcome = new AdversarialJoin(8, 1, 1, JoinType.FULL, LEFT_IN_WINDOW, false, true, keys).run(spills);

        assertThat(outcome.rounds()).isOne();
        assertThat(outcome.worst()).isLessThanOrEqualTo(BOUND);
    }

    @Test
    void hillClimbingFindsNoInputThatBreaksTheBound() {
        List<Double> worst = Seeds.check(24, this::climb).stream().sorted().toList();

        System.out.printf(
                "worst load of each search: median %.2f, highest %.2f%n",
                worst.get(worst.size() / 2), Collections.max(worst));
    }

    private double climb(Random random) {
        AdversarialJoin join = AdversarialJoin.draw(random);
        Outcome outcome = join.run(spills);
        for (int step = Integer.getInteger("steps", 5); step > 0; step--) {
            AdversarialJoin changed = join.mutated(random);
            Outcome ofChanged = changed.run(spills);
            if (ofChanged.worst() > outcome.worst()) {
                join = changed;
                outcome = ofChanged;
            }
        }

        assertThat(outcome.worst()).as("%s of %s", outcome, join).isLessThanOrEqualTo(BOUND);
        return outcome.worst();
    }

    private static Named<AdversarialJoin> attack(String name, Condition condition, KeySet... keySets) {
        return Named.of(name, new AdversarialJoin(16, 1, 1, JoinType.FULL, condition, false, false, List.of(keySets)));
    }

    private static KeySet aimed(KeySet keySet) {
        return new KeySet(keySet.keys(), keySet.sides(), true, 0, 0);
    }

    /** One key, of whose rows a part shares both its time and its place. */
    private static KeySet crowded(int rows, double part) {
        return new KeySet(1, KeySet.plain(1, rows, rows).sides(), false, part, part);
    }

    private static KeySet wide(Rows left, Rows right) {
        return new KeySet(1, new Both<>(left, right), false, 0, 0);
    }
}
