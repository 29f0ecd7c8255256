package io.evenjoin.spark.lookout;

import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VerdictsTest {
    private static final Set<String> WORKERS = Set.of("A", "B", "C", "D", "E");

    private final Verdicts verdicts = new Verdicts();

    @Test
    void cutsOffTheSmallerSideOfAPartition() {
        Set<String> minority = Set.of("D", "E");
        pass(4, Set.of(), (from, to) -> minority.contains(from) != minority.contains(to));

        assertThat(verdicts.cutOff()).isEqualTo(minority);
    }

    @Test
    void cutsOffAWorkerThatCanReachNobodyAndNotThoseItBlames() {
        pass(4, Set.of(), (from, to) -> from.equals("A"));

        assertThat(verdicts.cutOff()).containsExactly("A");
    }

    @Test
    void cutsOffOneEndOfASingleBrokenLink() {
        pass(4, Set.of(), (from, to) -> from.equals("B") && to.equals("C"));

        assertThat(verdicts.cutOff()).hasSize(1).isSubsetOf("B", "C");
    }

    @Test
    void forgivesBriefSilenceAndLostPackets() {
        for (int round = 0; round < 10; round++) {
            pass(1, Set.of());
            pass(2, Set.of("A"));
            pass(3, Set.of("A"), (from, to) -> to.equals("B"));
            assertThat(verdicts.cutOff()).isEmpty();
        }
    }

    @Test
    void takesASilentWorkerBackAndIsMorePatientWithItNextTime() {
        pass(1, Set.of());
        pass(6, Set.of("A"));
        assertThat(verdicts.cutOff()).containsExactly("A");

        pass(1, Set.of());
        pass(8, Set.of("A"));
        assertThat(verdicts.cutOff()).isEmpty();
        pass(1, Set.of("A"));
        assertThat(verdicts.cutOff()).containsExactly("A");
    }

    @Test
    void setsWorkersWithFullDisksAsideWhileTheyAreAMinority() {
        pass(1, Set.of());
        verdicts.hearOfBadDisk("A");
        verdicts.hearOfBadDisk("B");
        assertThat(verdicts.cutOff()).containsOnly("A", "B");

        verdicts.hearOfBadDisk("C");
        assertThat(verdicts.cutOff()).isEmpty();
    }

    @Test
    void givesANewWorkerTimeToStart() {
        pass(15, Set.of("A"));

        assertThat(verdicts.cutOff()).isEmpty();
    }

    @Test
    void losesOnlyAWorkerThatIsSilentOrHasNoRelay() {
        pass(1, Set.of());
        pass(4, Set.of(), (from, to) -> (to.equals("A") && !from.equals("D")) || to.equals("B"));
        assertThat(verdicts.cutOff()).containsOnly("A", "B");
        assertThat(verdicts.lost()).containsOnly("B");
        assertThat(verdicts.witnesses().get("A")).containsExactly("D");

        pass(7, Set.of("E"));
        assertThat(verdicts.lost()).containsOnly("E");
    }

    @Test
    void namesFewSuspectsAndWaitsLongerBeforeLosingOneOfHundreds() {
        Set<String> many = IntStream.range(0, 400).mapToObj(String::valueOf).collect(toSet());
        for (int tick = 1; tick <= 6; tick++) {
            assertThat(verdicts.lost()).isEmpty();
            many.forEach(worker -> verdicts.hear(worker, Set.of(), worker.equals("7") ? Set.of() : Set.of("7")));
            verdicts.tick(many);
            assertThat(verdicts.suspects()).contains("7").hasSizeLessThan(10);
        }

        assertThat(verdicts.lost()).containsExactly("7");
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
                    verdicts.hear(from, isCut.get(false), isCut.get(true));
                }
            }
            verdicts.tick(WORKERS);
        }
    }
}
