package io.evenjoin.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.console.ProgressDisplay.Style;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProgressDisplayTest {
    @Test
    void printsALineForEachStageAndEveryFewSeconds() {
        assertThat(shown(Style.LINES).lines())
                .containsExactly(
                        "  0%  profile", " 25%  route 1, about 1 min 30 s left", " 50%  route 1, about 1 min 0 s left");
    }

    @Test
    void redrawsABarOnATerminalAndErasesItAtTheEnd() {
        assertThat(shown(Style.BAR))
                .doesNotContain("\n")
                .endsWith("\r\033[K[###############...............]  50%  route 1, about 1 min 0 s left\r\033[K");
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
