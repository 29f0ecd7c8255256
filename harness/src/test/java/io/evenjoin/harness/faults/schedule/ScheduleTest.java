package io.evenjoin.harness.faults.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.harness.faults.history.FaultKind;
import io.evenjoin.harness.faults.history.Setup;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
    @Test
    void aSeedReplaysItsSchedule() {
        assertThat(episodes(7)).isEqualTo(episodes(7)).isNotEqualTo(episodes(8));
    }

    @Test
    void reachesEveryFaultAtEveryMoment() {
        List<Strike> strikes = episodes(7).stream()
                .flatMap(episode -> episode.strikes().stream())
                .toList();

        assertThat(strikes).map(Strike::kind).contains(FaultKind.values());
        assertThat(strikes).map(Strike::moment).contains(Moment.values());
    }

    @Test
    void aJobThatSkipsAMomentIsStruckAtItsCommit() {
        assertThat(Moment.NEXT_ROUND.reachedIn(List.of("profile", "route 1", "join 1")))
                .isFalse();
        assertThat(Moment.NEXT_ROUND.reachedIn(List.of("profile", "route 1", "join 1", "route 2")))
                .isTrue();
        assertThat(Moment.NEXT_ROUND.reachedIn(List.of("profile", "route 1", "join 1", "commit")))
                .isTrue();
    }

    private static List<Episode> episodes(long seed) {
        Setup setup = new Setup("abc", seed, List.of("c1"), List.of("w1", "w2", "w3", "w4", "w5"));
        Schedule schedule = new Schedule(setup, List.of("a", "b"), Scenario.deck());
        return IntStream.range(0, 300)
                .mapToObj(
                        i -> i < 200 ? schedule.next() : schedule.next(Scenario.values()[i % Scenario.values().length]))
                .toList();
    }
}
