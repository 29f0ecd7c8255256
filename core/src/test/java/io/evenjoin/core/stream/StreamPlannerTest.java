package io.evenjoin.core.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.filter.KeysFirstPlanner;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.profile.BandRows;
import io.evenjoin.core.profile.LowKeys;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StreamPlannerTest {
    private static final Both<Long> ROWS = new Both<>(60_000_000L, 6_000_000L);
    private static final int ROWS_PER_SAMPLED = 10_000;

    @Test
    void narrowRowsAreShuffledIfThatPadsSeveralOfAKeyTogether() {
        assertThat(isStreamed(4, 60)).isFalse();
    }

    @Test
    void uniqueKeysWideRowsAndFewKeysAreStreamed() {
        assertThat(isStreamed(1, 60)).isTrue();
        assertThat(isStreamed(4, 600)).isTrue();
        assertThat(isStreamed(3000, 60)).isTrue();
    }

    @Test
    void aLogIsStreamedIfAShuffleWouldScatterRowsThatAreAlike() {
        assertThat(isStreamed(4, 60, side -> Optional.of(new StoredWidth(25, side.of(20, 0)))))
                .isTrue();
        assertThat(isStreamed(4, 60, side -> Optional.of(new StoredWidth(25, 0))))
                .isFalse();
    }

    @Test
    void noRowsAreSampledIfStreamingWinsAnyway() {
        assertThat(isStreamed(1, 60, side -> fail("sampled"))).isTrue();
    }

    private static boolean isStreamed(int leftRowsPerKey, double leftRowBytes) {
        return isStreamed(leftRowsPerKey, leftRowBytes, side -> Optional.empty());
    }

    /** A left join in which a fifth of the left keys has a partner. Either side fits in memory if it is narrow. */
    private static boolean isStreamed(
            int leftRowsPerKey, double leftRowBytes, Function<Side, Optional<StoredWidth>> widths) {
        JoinSpec spec = new JoinSpec(
                JoinType.LEFT,
                Both.of(side -> List.of(ColumnType.BYTES)),
                Both.of(side -> new Key(List.of(new Key.Part(0, false)))),
                Band.NONE,
                false,
                new Tuning(8, 4L << 30, 4096, 1 << 16, 64, 16, 4096, false, 1, Long.MAX_VALUE),
                Packing.NONE,
                KeyHash.of(1));
        Both<LowKeys> samples = Both.of(side -> {
            long[] hashes = LongStream.range(0, ROWS.on(side) / ROWS_PER_SAMPLED)
                    .map(row -> Key.mix(side.of(row / leftRowsPerKey, 5 * row + 4)))
                    .toArray();
            return new LowKeys(new BandRows(hashes, new long[0][]), Long.MAX_VALUE, ROWS.on(side));
        });
        Profile profile = new Profile(ROWS, new Both<>(0L, 0L), List.of(), Both.of(side -> BandRows.NONE), samples);
        Both<KeysFirstPlanner.Input> inputs = Both.of(side -> new KeysFirstPlanner.Input(
                new Volume(1, side.of(leftRowBytes, 40.0)).times((double) ROWS.on(side)), 0, false));
        return new StreamPlanner(spec, profile, inputs, 1)
                .best(new KeysFirstPlanner(spec, profile, inputs, 1 << 30), widths)
                .isPresent();
    }
}
