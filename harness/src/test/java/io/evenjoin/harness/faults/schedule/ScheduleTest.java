package io.evenjoin.harness.faults.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.harness.faults.history.FaultKind;
import io.evenjoin.harness.faults.history.Setup;
import io.evenjoin.harness.faults.history.Sink;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
    @Test
    void aSeedReplaysItsSchedule() {
        assertThat(episodes(7)).isEqualTo(episodes(7)).isNotEqualTo(episodes(8));
        assertThat(sqlEpisodes(7)).isEqualTo(sqlEpisodes(7)).isNotEqualTo(sqlEpisodes(8));
    }

    @Test
    void reachesEveryFaultAtEveryInjectionPoint() {
        List<PlannedFault> plannedFaults = episodes(7).stream()
                .flatMap(episode -> episode.plannedFaults().stream())
                .toList();

        List<PlannedFault> ofStatements = sqlEpisodes(7).stream()
                .flatMap(episode -> episode.runs().stream())
                .flatMap(run -> run.plannedFaults().stream())
                .toList();
        EnumSet<FaultKind> onlyOfStatements = EnumSet.range(FaultKind.DECOMMISSION, FaultKind.SHORTEN_INPUT);

        assertThat(plannedFaults).map(PlannedFault::kind).containsAll(EnumSet.complementOf(onlyOfStatements));
        assertThat(ofStatements).map(PlannedFault::kind).containsAll(onlyOfStatements);
        assertThat(ofStatements).map(PlannedFault::point).contains(InjectionPoint.CONSUME, InjectionPoint.HALFWAY);
        assertThat(plannedFaults)
                .map(PlannedFault::point)
                .containsAll(EnumSet.range(InjectionPoint.START, InjectionPoint.DONE));
    }

    @Test
    void aJobThatSkipsAnInjectionPointGetsItsFaultAtItsCommit() {
        assertThat(InjectionPoint.NEXT_ROUND.reachedIn(List.of("profile", "route 1", "join 1")))
                .isFalse();
        assertThat(InjectionPoint.NEXT_ROUND.reachedIn(List.of("profile", "route 1", "join 1", "route 2")))
                .isTrue();
        assertThat(InjectionPoint.NEXT_ROUND.reachedIn(List.of("profile", "route 1", "join 1", "commit")))
                .isTrue();
    }

    private static List<SqlEpisode> sqlEpisodes(long seed) {
        SqlSchedule schedule = new SqlSchedule(
                setup(seed),
                new SqlSchedule.Choices(
                        List.of(SqlScenario.values()),
                        List.of(Sides.values()),
                        List.of(Sink.values()),
                        false,
                        Map.of()));
        return Stream.generate(schedule::next).limit(100).toList();
    }

    private static Setup setup(long seed) {
        return new Setup("abc", seed, List.of("c1"), List.of("w1", "w2", "w3", "w4", "w5"));
    }

    private static List<Episode> episodes(long seed) {
        Schedule schedule = new Schedule(setup(seed), List.of("a", "b"), Scenario.weighted());
        return IntStream.range(0, 300)
                .mapToObj(
                        i -> i < 200 ? schedule.next() : schedule.next(Scenario.values()[i % Scenario.values().length]))
                .toList();
    }
}
