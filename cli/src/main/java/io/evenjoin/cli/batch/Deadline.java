package io.evenjoin.cli.batch;

import io.evenjoin.core.report.Units;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** The time by which a batch should finish. It is only displayed, and stops nothing. */
record Deadline(ZonedDateTime moment) {
    /** Shows the day too, because a batch with a deadline of 06:00 that is restarted at 06:10 has until tomorrow. */
    private static final DateTimeFormatter DAY_AND_TIME = DateTimeFormatter.ofPattern("EEEE HH:mm", Locale.ENGLISH);

    /** The first occurrence of this time of day after the start. */
    static Deadline next(LocalTime time, ZonedDateTime start) {
        return new Deadline(start.with(time).plusDays(start.toLocalTime().isBefore(time) ? 0 : 1));
    }

    String against(ZonedDateTime finish) {
        return "%s %s the deadline of %s"
                .formatted(
                        Units.time(Duration.between(finish, moment).abs()),
                        finish.isAfter(moment) ? "AFTER" : "before",
                        DAY_AND_TIME.format(moment));
    }
}
