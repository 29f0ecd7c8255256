package io.evenjoin.core.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PhasesTest {
    private static final Instant BEGAN = Instant.parse("2027-01-02T03:04:05Z");
    private static final long SECOND = 1_000_000_000;

    @Test
    void countsHalfAndNinetyByMachines() {
        StageTimes times = stage(
                IntStream.rangeClosed(1, 1000)
                        .mapToObj(n -> machine("m" + n, n, n, 0, n))
                        .toList(),
                0);

        assertThat(List.of(times.halfMillis(), times.ninetyMillis())).containsExactly(500_000L, 900_000L);
        // Up to 900 s, the first 900 machines computed for 450.5 s each, and the others throughout.
        assertThat(times.share(Activity.COMPUTING)).isCloseTo((900 * 450.5 + 100 * 900) / 900_000, within(1e-6));
        assertThat(times.waits()).containsExactly(Activity.NO_TASK);
        assertThat(times.whyLast().orElseThrow().sentence()).startsWith("m1000, m999, m998 and 97 more finished");
    }

    @Test
    void samplesDivideOnlyWhatTheClocksLeave() {
        TaskTimes times = new TaskTimes()
                .addClocks(10 * SECOND, 3 * SECOND, SECOND)
                .addSample(Activity.COMPUTING, 6 * SECOND)
                .addSample(Activity.NAME_NODE, 10 * SECOND);

        assertThat(times.millis())
                .containsEntry(Activity.COMPUTING, 3000.0)
                .containsEntry(Activity.COLLECTOR, 1000.0)
                .containsEntry(Activity.PROCESSOR, 1000.0)
                .containsEntry(Activity.NAME_NODE, 5000.0);
    }

    @Test
    void saysWhyTheLastMachineWasLast() {
        assertThat(whyLast(machine("last", 20, 18, 2, 200), 0))
                .isEqualTo("last finished 10.0 s after the median: more work, with 2.00 times the bytes.");
        assertThat(whyLast(machine("last", 20, 19, 1, 100), 0)).contains("a slower machine");
        assertThat(whyLast(machine("last", 20, 9, 11, 100), 0))
                .contains("waiting for others, with 11.00 times as long waiting for shuffle blocks");
        assertThat(whyLast(machine("last", 20, 9, 1, 100), 0)).contains("a late or a long last task");
        assertThat(whyLast(machine("last", 20, 9, 1, 100), 3)).contains("a fault");
        assertThat(whyLast(machine("last", 10, 9, 1, 100), 0)).isEmpty();
    }

    @Test
    void dividesTheWholeJobAmongItsCauses() {
        StageTimes times = stage(beside(machine("last", 12, 2, 10, 100), machine("usual", 10, 2, 8, 100)), 0);
        StageSpan span = new StageSpan("join 1", 5000, 17_000, 10, 0, CoreTime.NONE, Optional.of(times));

        Phases phases = Phases.of(List.of(span), BEGAN.plusSeconds(20));

        assertThat(phases.all())
                .map(phase -> phase.name() + " " + List.of(phase.start(), phase.half(), phase.ninety(), phase.last()))
                .containsExactly(
                        "start [0, 5000, 5000, 5000]",
                        "join 1 [5000, 15000, 15000, 17000]",
                        "commit [17000, 20000, 20000, 20000]");
        assertThat(phases.causes().values().stream()
                        .mapToDouble(Double::doubleValue)
                        .sum())
                .isCloseTo(20_000, within(1.0));
        assertThat(phases.sentence())
                .isEqualTo("The job took 20.0 s, of which the largest part, 40%,"
                        + " went to waiting for shuffle blocks, chiefly in join 1.");
    }

    @Test
    void claimsNoCauseThatWasNotMeasured() {
        StageSpan old = new StageSpan("join 1", 0, 1500, 10, 0, CoreTime.NONE, Optional.empty());

        assertThat(Phases.of(List.of(old), BEGAN).sentence()).isEqualTo("The join's stages took 1.5 s.");
    }

    private static String whyLast(MachineWork last, int failures) {
        return stage(beside(last, machine("usual", 10, 9, 1, 100)), failures)
                .whyLast()
                .map(LastMachines::sentence)
                .orElse("");
    }

    private static List<MachineWork> beside(MachineWork last, MachineWork nineOthers) {
        List<MachineWork> all = new ArrayList<>(List.of(last));
        IntStream.range(0, 9).forEach(n -> all.add(nineOthers));
        return all;
    }

    /** Its machines have one core each, and it begins after 5 s. */
    private static StageTimes stage(List<MachineWork> work, int failures) {
        return StageTimes.of(BEGAN.plusSeconds(5), work, work.size(), failures).orElseThrow();
    }

    private static MachineWork machine(String host, long done, long computing, long fetching, long bytes) {
        return new MachineWork(
                host,
                1000 * done,
                new TaskTimes()
                        .addClocks((computing + fetching) * SECOND, computing * SECOND, 0)
                        .addSample(Activity.COMPUTING, computing * SECOND)
                        .addSample(Activity.SHUFFLE, fetching * SECOND)
                        .addTraffic(new Traffic(bytes, 0, 0, 0)));
    }
}
