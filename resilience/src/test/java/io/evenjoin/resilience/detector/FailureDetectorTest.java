package io.evenjoin.resilience.detector;

import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private static final Set<String> WORKERS = Set.of("A", "B", "C", "D", "E");

    private final FailureDetector detector = new FailureDetector();

    @Test
    void excludesTheSmallerSideOfAPartition() {
        Set<String> minority = Set.of("D", "E");
        pass(4, Set.of(), (from, to) -> minority.contains(from) != minority.contains(to));

        assertThat(detector.excluded()).isEqualTo(minority);
    }

    @Test
    void excludesAWorkerThatCanReachNobodyAndNotThoseItBlames() {
        pass(4, Set.of(), (from, to) -> from.equals("A"));

        assertThat(detector.excluded()).containsExactly("A");
    }

    @Test
    void aShuffleServiceThatAnswersOutlivesItsExecutor() {
        pass(1, Set.of());
        pass(8, Set.of("A", "B"), (from, to) -> to.equals("B"));

        assertThat(detector.dead()).containsOnly("A", "B");
        assertThat(detector.deadWithTheirServers()).containsOnly("B");
    }

    @Test
    void excludesOneEndOfASingleBrokenLink() {
        pass(4, Set.of(), (from, to) -> from.equals("B") && to.equals("C"));

        assertThat(detector.excluded()).hasSize(1).isSubsetOf("B", "C");
    }

    @Test
    void forgivesBriefSilenceAndLostPackets() {
        for (int round = 0; round < 10; round++) {
            pass(1, Set.of());
            pass(2, Set.of("A"));
            pass(3, Set.of("A"), (from, to) -> to.equals("B"));
            assertThat(detector.excluded()).isEmpty();
        }
    }

    @Test
    void takesASilentWorkerBackAndIsMorePatientWithItNextTime() {
        pass(1, Set.of());
        pass(6, Set.of("A"));
        assertThat(detector.excluded()).containsExactly("A");

        pass(1, Set.of());
        pass(8, Set.of("A"));
        assertThat(detector.excluded()).isEmpty();
        pass(1, Set.of("A"));
        assertThat(detector.excluded()).containsExactly("A");
    }

    @Test
    void setsWorkersWithFullDisksAsideWhileTheyAreAMinority() {
        pass(1, Set.of());
        detector.recordBadDisk("A");
        detector.recordBadDisk("B");
        assertThat(detector.excluded()).containsOnly("A", "B");

        detector.recordBadDisk("C");
        assertThat(detector.excluded()).isEmpty();
    }

    @Test
    void aDiskThatWasFullMinutesAgoMakesNoMajority() {
        pass(1, Set.of());
        detector.recordBadDisk("A");
        detector.recordBadDisk("B");
        pass(300, Set.of());

        detector.recordBadDisk("C");

        assertThat(detector.excluded()).contains("C");
    }

    @Test
    void disksThatAreAllTooSmallDoNotTakeTurnsForEver() {
        pass(1, Set.of());
        int reports = 0;
        do {
            pass(30, Set.of());
            detector.recordBadDisk(Stream.of("A", "B", "C", "D", "E")
                    .filter(executor -> !detector.excluded().contains(executor))
                    .findFirst()
                    .orElseThrow());
            assertThat(++reports).isLessThanOrEqualTo(10);
        } while (!detector.excluded().isEmpty());

        assertThat(reports).as("after some had a second try").isGreaterThan(3);
    }

    @Test
    void givesANewWorkerTimeToStart() {
        pass(15, Set.of("A"));

        assertThat(detector.excluded()).isEmpty();
    }

    @Test
    void declaresDeadOnlyAWorkerThatIsSilentOrHasNoProxy() {
        pass(1, Set.of());
        pass(4, Set.of(), (from, to) -> (to.equals("A") && !from.equals("D")) || to.equals("B"));
        assertThat(detector.excluded()).containsOnly("A", "B");
        assertThat(detector.dead()).containsOnly("B");
        assertThat(detector.witnesses().get("A")).containsExactly("D");

        pass(7, Set.of("E"));
        assertThat(detector.dead()).containsOnly("E");
    }

    @Test
    void namesFewProbeTargetsAndWaitsLongerBeforeLosingOneOfHundreds() {
        Set<String> many = IntStream.range(0, 400).mapToObj(String::valueOf).collect(toSet());
        for (int tick = 1; tick <= 6; tick++) {
            assertThat(detector.dead()).isEmpty();
            many.forEach(
                    executor -> detector.record(executor, Set.of(), executor.equals("7") ? Set.of() : Set.of("7")));
            detector.tick(many);
            assertThat(detector.probeTargets()).contains("7").hasSizeLessThan(10);
        }

        assertThat(detector.dead()).containsExactly("7");
    }

    private void pass(int ticks, Set<String> silent) {
        pass(ticks, silent, (from, to) -> false);
    }

    private void pass(int ticks, Set<String> silent, BiPredicate<String, String> cut) {
        for (int tick = 0; tick < ticks; tick++) {
            for (String from : WORKERS) {
                if (!silent.contains(from)) {
                    Map<Boolean, Set<String>> isCut = WORKERS.stream()
                            .filter(to -> !to.equals(from))
                            .collect(partitioningBy(to -> cut.test(from, to), toSet()));
                    detector.record(from, isCut.get(false), isCut.get(true));
                }
            }
            detector.tick(WORKERS);
        }
    }
}
