package io.evenjoin.cli.console;

import io.evenjoin.core.report.JoinProgress;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Shows how far a job is: on a terminal a bar with the time left, elsewhere a plain line for each stage. */
public final class ProgressDisplay implements JoinProgress, AutoCloseable {
    private static final int BAR_CELLS = 30;
    private static final String ERASE_LINE = "\r\033[K";
    private static final long REDRAW_NANOS = Duration.ofMillis(100).toNanos();
    private static final long PLAIN_LINE_NANOS = Duration.ofSeconds(5).toNanos();

    public enum Style {
        BAR,
        LINES;

        /** The launcher script sets a property, because Java cannot tell whether stderr is a terminal. */
        public static Style ofStderr() {
            return Boolean.getBoolean("evenjoin.terminal") ? BAR : LINES;
        }
    }

    private final PrintWriter err;
    private final Style style;
    private final LongSupplier nanoClock;
    private RemainingTime remainingTime;
    private long shownNanos;
    private String shownStage;

    public ProgressDisplay(PrintWriter err, Style style, LongSupplier nanoClock) {
        this.err = err;
        this.style = style;
        this.nanoClock = nanoClock;
    }

    @Override
    public synchronized void update(String stage, double fractionOfJob) {
        long now = nanoClock.getAsLong();
        double fraction = Math.max(0, Math.min(1, fractionOfJob));
        if (!stage.equals(shownStage)) {
            remainingTime = new RemainingTime();
        }
        remainingTime.record(now, fraction);
        if (stage.equals(shownStage) && now - shownNanos < (style == Style.BAR ? REDRAW_NANOS : PLAIN_LINE_NANOS)) {
            return;
        }
        shownStage = stage;
        shownNanos = now;
        String text = "%3d%%  %s%s".formatted((int) (100 * fraction), stage, remainingTime.describe(now));
        err.print(style == Style.BAR ? ERASE_LINE + bar(fraction) + " " + text : text + System.lineSeparator());
        err.flush();
    }

    @Override
    public synchronized void close() {
        if (style == Style.BAR) {
            err.print(ERASE_LINE);
            err.flush();
        }
    }

    private static String bar(double fraction) {
        int done = (int) (fraction * BAR_CELLS);
        return "[" + "#".repeat(done) + ".".repeat(BAR_CELLS - done) + "]";
    }
}
