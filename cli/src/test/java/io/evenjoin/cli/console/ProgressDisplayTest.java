package io.evenjoin.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.console.ProgressDisplay.Style;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProgressDisplayTest {
    @Test
    void printsALineForEachStageAndEveryFewSeconds() {
        assertThat(shown(Style.LINES).lines())
                .containsExactly("  0%  profile", " 25%  route 1", " 50%  route 1, about 1 min 0 s left at this pace");
    }

    /** The 45% before this stage took one second, which must not shorten the estimate. */
    @Test
    void takesTheTimeLeftFromThePaceOfTheStage() {
        assertThat(linesOfJoin(second -> 0.45 + second / 1000.0).subList(1, 4))
                .containsExactly(
                        " 45%  join 1, about 9 min 5 s left at this pace",
                        " 46%  join 1, about 9 min 0 s left at this pace",
                        " 46%  join 1, about 8 min 55 s left at this pace");
    }

    @Test
    void saysSoWhileNothingAdvances() {
        List<String> lines = linesOfJoin(second -> second <= 25 ? 0.45 + Math.min(second, 5) / 100.0 : 0.75);
        assertThat(lines.subList(4, 6))
                .containsExactly(" 50%  join 1, no progress for 15 s", " 50%  join 1, no progress for 20 s");
        assertThat(lines.get(6)).startsWith(" 75%  join 1, about");
        assertThat(linesOfJoin(second -> 0.45)).noneMatch(line -> line.contains("left"));
    }

    private static List<String> linesOfJoin(IntToDoubleFunction fractionAtSecond) {
        StringWriter err = new StringWriter();
        var clock = LongStream.iterate(0, nanos -> nanos + 1_000_000_000).iterator();
        try (ProgressDisplay display = new ProgressDisplay(new PrintWriter(err), Style.LINES, clock::nextLong)) {
            display.update("profile", 0);
            for (int second = 0; second <= 30; second++) {
                display.update("join 1", fractionAtSecond.applyAsDouble(second));
            }
        }
        return err.toString().lines().skip(1).toList();
    }

    @Test
    void redrawsABarOnATerminalAndErasesItAtTheEnd() {
        assertThat(shown(Style.BAR))
                .doesNotContain("\n")
                .endsWith(
                        "\r\033[K[###############...............]  50%  route 1, about 1 min 0 s left at this pace\r\033[K");
    }

    private static String shown(Style style) {
        StringWriter err = new StringWriter();
        var clock = LongStream.of(0, 30, 31, 60)
                .map(seconds -> seconds * 1_000_000_000)
                .iterator();
        try (ProgressDisplay display = new ProgressDisplay(new PrintWriter(err), style, clock::nextLong)) {
            display.update("profile", 0);
            display.update("route 1", 0.25);
            display.update("route 1", 0.26);
            display.update("route 1", 0.5);
        }
        return err.toString();
    }
}
