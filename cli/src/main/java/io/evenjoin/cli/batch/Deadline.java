package io.evenjoin.cli.batch;

import io.evenjoin.core.report.Units;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

record Deadline(ZonedDateTime moment) {
    /** With its day, since a batch that is started again at 06:10 has until tomorrow. */
    private static final DateTimeFormatter DAY_AND_TIME = DateTimeFormatter.ofPattern("EEEE HH:mm", Locale.ENGLISH);

    /** The first such time of day after the start. */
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
