package io.evenjoin.cli.join;

import io.evenjoin.cli.console.JsonSummary;
import io.evenjoin.core.report.Activity;
import io.evenjoin.core.report.LastMachines;
import io.evenjoin.core.report.Phase;
import io.evenjoin.core.report.ProcessorTime;
import io.evenjoin.core.report.StageTimes;
import io.evenjoin.core.report.Traffic;
import java.util.Locale;

/** A phase in a job's summary. */
final class PhaseSummary {
    private PhaseSummary() {}

    static JsonSummary brief(Phase phase) {
        return new JsonSummary()
                .with("name", phase.name())
                .withRounded("start", phase.start() / 1000.0)
                .withRounded("half", phase.half() / 1000.0)
                .withRounded("ninety", phase.ninety() / 1000.0)
                .withRounded("last", phase.last() / 1000.0);
    }

    static JsonSummary json(Phase phase) {
        return phase.times().map(times -> measured(brief(phase), times)).orElseGet(() -> brief(phase));
    }

    private static JsonSummary measured(JsonSummary phase, StageTimes times) {
        JsonSummary shares = new JsonSummary();
        for (Activity.Group group : Activity.Group.values()) {
            shares.withRounded(group.name().toLowerCase(Locale.ROOT), times.share(group));
        }
        JsonSummary waits = new JsonSummary();
        times.waits().forEach(activity -> waits.withRounded(activity.key(), times.share(activity)));
        ProcessorTime processors = times.processors();
        Traffic traffic = times.traffic();
        return phase.with("machines", times.machines())
                .with("shares", shares)
                .with("waited_for", waits)
                .with(
                        "processors",
                        new JsonSummary()
                                .withRounded("executor", processors.share(processors.executor()))
                                .withRounded("others", processors.share(processors.others()))
                                .withRounded("stolen", processors.share(processors.stolen()))
                                .withRounded("idle", processors.share(processors.idle())))
                .with(
                        "bytes",
                        new JsonSummary()
                                .with("read", traffic.read())
                                .with("shuffled", traffic.shuffled())
                                .with("fetched", traffic.fetched())
                                .with("written", traffic.written()))
                .with("why_last", times.whyLast().map(LastMachines::sentence).orElse(null));
    }
}
