package io.evenjoin.cli.batch;

import io.evenjoin.core.report.Units;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

/** How much of some jobs is behind and ahead, in bytes of input. */
record Work(double doneBytes, double leftBytes) {
    static final Work NONE = new Work(0, 0);

    Work plus(Work other) {
        return new Work(doneBytes + other.doneBytes, leftBytes + other.leftBytes);
    }

    /** When the rest will be done at the pace so far, and how that stands to the first such time of day after the start. */
    String outlook(ZonedDateTime start, ZonedDateTime now, Optional<LocalTime> deadline) {
        if (doneBytes == 0) {
            return "no estimate yet";
        }
        ZonedDateTime finish =
                now.plusSeconds((long) (Duration.between(start, now).toMillis() / 1000.0 * leftBytes / doneBytes));
        return "expected to finish at " + finish.toLocalTime().truncatedTo(ChronoUnit.SECONDS)
                + deadline.map(time -> margin(finish, next(time, start))).orElse("");
    }

    private static ZonedDateTime next(LocalTime time, ZonedDateTime start) {
        return start.with(time).plusDays(start.toLocalTime().isBefore(time) ? 0 : 1);
    }

    private static String margin(ZonedDateTime finish, ZonedDateTime deadline) {
        return ", " + Units.time(Duration.between(finish, deadline).abs())
                + (finish.isAfter(deadline) ? " AFTER the deadline" : " before the deadline");
    }
}
