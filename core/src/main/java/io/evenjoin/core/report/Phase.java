package io.evenjoin.core.report;

import java.util.Optional;

/**
 * A part of a job's time, in milliseconds since the job began: when it started, when half and 90% of the machines had
 * finished it, and when it ended.
 *
 * @param stage empty for the start and the commit, which are the driver's
 */
public record Phase(String name, long start, long half, long ninety, long last, Optional<StageSpan> stage) {
    static Phase ofDriver(String name, long start, long end) {
        return new Phase(name, start, end, end, end, Optional.empty());
    }

    static Phase of(StageSpan stage) {
        long start = stage.startMillis();
        long end = stage.endMillis();
        return new Phase(
                stage.name(),
                start,
                stage.times()
                        .map(times -> Math.min(end, start + times.halfMillis()))
                        .orElse(end),
                stage.times()
                        .map(times -> Math.min(end, start + times.ninetyMillis()))
                        .orElse(end),
                end,
                Optional.of(stage));
    }

    public Optional<StageTimes> times() {
        return stage.flatMap(StageSpan::times);
    }
}
