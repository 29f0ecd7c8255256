package io.evenjoin.core.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.filter.KeysFirstPlan.Form;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.KeySampler;
import io.evenjoin.core.profile.LowKeys;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The choices for tables of unique keys and rows of 500 bytes, from real samples of a part of them. */
class KeysFirstPlannerTest {
    private static final int SAMPLED = 100_000;
    private static final Key KEY = new Key(List.of(new Key.Part(0, false)));

    private static final JoinSpec SPEC = new JoinSpec(
            JoinType.FULL,
            Both.of(side -> List.of(ColumnType.LONG)),
            Both.of(side -> KEY),
            Band.NONE,
            false,
            new Tuning(32, 1L << 30, 4096, 4096, 64, 4),
            Packing.NONE,
            KeyHash.of(1));

    @Test
    void neitherFormIsChosenIfEveryRowHasAPartner() {
        assertThat(best(profile(0, SAMPLED, 1000))).isEmpty();
    }

    @Test
    void aSideWithFewKeysGivesAFilter() {
        KeysFirstPlan plan = best(profile(0, SAMPLED / 10, 1000)).orElseThrow();

        assertThat(plan.form()).isEqualTo(Form.FILTER);
        assertThat(plan.tested()).isEqualTo(new Both<>(true, false));
        assertThat(plan.keptShares().left()).isCloseTo(0.1, within(0.03));
    }

    @Test
    void keysThatFitNoWorkerAreShuffled() {
        KeysFirstPlan plan =
                best(profile(SAMPLED * 9 / 10, 2 * SAMPLED, 100_000)).orElseThrow();

        assertThat(plan.form()).isEqualTo(Form.BITS);
        assertThat(plan.tested()).isEqualTo(new Both<>(true, true));
        assertThat((long) Long.BYTES
                        * (plan.partWords().left() + plan.partWords().right()))
                .isLessThan(SPEC.tuning().taskMemoryBytes() / 2);
    }

    @Test
    void everyCoreHasBucketsThoughTheSampleShowsNoPartner() {
        Profile profile = profile(-1000, 0, 100);

        Profile kept = best(profile).orElseThrow().kept(profile, new Both<>(null, null), SPEC.tuning());

        assertThat(new Planner(SPEC, new Both<>(500.0, 500.0)).firstRound(kept).buckets())
                .isGreaterThanOrEqualTo(4 * SPEC.tuning().cores());
    }

    private static Optional<KeysFirstPlan> best(Profile profile) {
        Both<KeysFirstPlanner.Input> inputs = profile.rows()
                .map(rows -> new KeysFirstPlanner.Input(new Volume(1, 500).times((double) rows), 100 * rows, true));
        return new KeysFirstPlanner(SPEC, profile, inputs, 1 << 30).best();
    }

    /** The left keys start at zero. Each sampled row stands for {@code scale} rows. */
    private static Profile profile(long rightFrom, long rightTo, long scale) {
        Both<long[]> keys = new Both<>(
                LongStream.range(0, SAMPLED).toArray(),
                LongStream.range(rightFrom, rightTo).toArray());
        Both<LowKeys> samples = Both.of(side -> {
            KeySampler sampler = new KeySampler(side, KEY, SPEC.hash(), 4).withBand(List.of(), 1, 1);
            sampler.add(new Batch(keys.on(side).length, List.of(new LongColumn(keys.on(side), null))));
            LowKeys own = sampler.profile().lowKeys().on(side);
            return new LowKeys(own.rows(), own.limit(), scale * own.seenRows());
        });
        return new Profile(
                samples.map(LowKeys::seenRows), new Both<>(0L, 0L), List.of(), Profile.EMPTY.band(), samples);
    }
}
