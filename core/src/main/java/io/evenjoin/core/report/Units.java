package io.evenjoin.core.report;

import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Formats counts, sizes, times and ratios for people. */
public final class Units {
    private static final List<String> BYTE_UNITS = List.of("B", "kB", "MB", "GB", "TB", "PB", "EB", "ZB");

    private Units() {}

    /** Formats a long or a BigInteger with thousands separators. */
    public static String count(Number count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    public static String bytes(double bytes) {
        int unit = Math.min((int) Math.log10(Math.max(1, bytes)) / 3, BYTE_UNITS.size() - 1);
        return String.format(
                Locale.ROOT, unit == 0 ? "%.0f %s" : "%.1f %s", bytes / Math.pow(1000, unit), BYTE_UNITS.get(unit));
    }

    public static String time(Duration time) {
        if (time.toHours() > 0) {
            return time.toHours() + " h " + time.toMinutesPart() + " min";
        }
        if (time.toMinutes() > 0) {
            return time.toMinutes() + " min " + time.toSecondsPart() + " s";
        }
        return Math.max(1, time.toSeconds()) + " s";
    }

    /** Formats a time to a tenth of a second, or from ten minutes on like {@link #time}. */
    public static String seconds(Duration time) {
        return time.toMinutes() >= 10
                ? time(time)
                : String.format(Locale.ROOT, "%.1f s", (double) time.toMillis() / 1000);
    }

    /** Formats a share between 0 and 1. */
    public static String percent(double share) {
        return Math.round(100 * share) + "%";
    }

    public static String ratio(double ratio) {
        return String.format(Locale.ROOT, "%.2f", ratio);
    }
}
