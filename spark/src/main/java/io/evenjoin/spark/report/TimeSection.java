package io.evenjoin.spark.report;

import static io.evenjoin.core.report.Units.count;
import static io.evenjoin.core.report.Units.percent;

import io.evenjoin.core.report.Activity.Group;
import io.evenjoin.core.report.CoreTime;
import io.evenjoin.core.report.Phase;
import io.evenjoin.core.report.Phases;
import io.evenjoin.core.report.StageTimes;
import io.evenjoin.core.report.Units;
import java.time.Duration;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The part of the report that says where a job's time went: its causes, a timeline, and a table of the phases. */
record TimeSection(Phases phases) {
    /** Shorter phases, as a part of the job, get no words in the table. */
    private static final double MIN_EXPLAINED = 0.01;

    private static final double MIN_CAUSE = 0.05;

    Html html() {
        Html timeline = Html.of(
                "<div class=\"timeline\">%s</div>",
                Html.join(phases.all().stream().map(this::line)));
        return Html.join(
                phases.areMeasured()
                        ? Stream.of(causes(), legend(), timeline, table())
                        : Stream.of(coreTime(), timeline));
    }

    private Html causes() {
        return Html.of(
                "<p>%s.</p>",
                new Html(phases.causes().entrySet().stream()
                        .filter(cause -> ofJob(cause.getValue()) >= MIN_CAUSE)
                        .map(cause -> Html.of("<b>%s</b> %s", percent(ofJob(cause.getValue())), cause.getKey())
                                .markup())
                        .collect(Collectors.joining("; "))));
    }

    private static Html legend() {
        return Html.of(
                "<p class=\"legend\">%s<span class=\"tail\"></span>the last tenth of the machines"
                        + "<span class=\"driver\"></span>the driver</p>",
                Html.join(Stream.of(Group.values())
                        .map(group -> Html.of("<span class=\"%s\"></span>%s", name(group), name(group)))));
    }

    /** What a manifest of 0.4 or earlier has instead. */
    private Html coreTime() {
        CoreTime time = CoreTime.of(
                phases.all().stream().flatMap(phase -> phase.stage().stream()).toList());
        double percent = 100.0 / (double) time.total();
        return time.total() == 0
                ? Html.of("")
                : Html.of(
                        "<p>During these stages the cores were <b>computing</b> for %.0f%% of the time, <b>fetching</b> for %.0f%%,"
                                + " <b>encoding and writing</b> for %.0f%% and <b>idle</b> for %.0f%%.</p>",
                        percent * (double) time.computing(),
                        percent * (double) time.fetching(),
                        percent * (double) time.writing(),
                        percent * (double) time.idle());
    }

    private Html line(Phase phase) {
        long millis = phase.last() - phase.start();
        Html parts = phase.times()
                .map(times -> Html.join(Stream.concat(
                        Stream.of(Group.values())
                                .map(group -> part(
                                        name(group), times.share(group) * (double) (phase.ninety() - phase.start()))),
                        Stream.of(part("tail", (double) (phase.last() - phase.ninety()))))))
                .orElse(part("driver", 1));
        return Html.of(
                "<span>%s</span><div><div class=\"bar\" style=\"margin-left:%.2f%%;width:%.2f%%\">%s</div></div><span>%s%s</span>",
                phase.name(),
                100 * ofJob((double) phase.start()),
                100 * ofJob((double) millis),
                parts,
                Units.seconds(Duration.ofMillis(millis)),
                phase.stage()
                        .map(stage -> ", " + count(stage.tasks()) + " tasks"
                                + (stage.retries() > 0 ? ", " + count(stage.retries()) + " retried" : ""))
                        .orElse(""));
    }

    private static Html part(String style, double millis) {
        return Html.of("<i class=\"%s\" style=\"flex:%.1f\"></i>", style, millis);
    }

    private Html table() {
        return Html.of(
                "<table class=\"phases\"><tr><th>phase</th><th>start</th><th>half done</th><th>90%%</th><th>last</th>%s</tr>%s</table>"
                        + "<p>Times are seconds since the job began, by machines. The shares are of the cores' time until 90%%"
                        + " of the machines had finished.</p>",
                Html.join(Stream.of(Group.values()).map(group -> Html.of("<th>%s</th>", name(group)))),
                Html.join(phases.all().stream()
                        .flatMap(phase -> phase.times().map(times -> rows(phase, times)).stream())));
    }

    private Html rows(Phase phase, StageTimes times) {
        boolean explained = ofJob((double) (phase.last() - phase.start())) >= MIN_EXPLAINED;
        return Html.of(
                "<tr class=\"%s\"><td>%s</td>%s%s</tr>%s",
                explained ? "explained" : "short",
                phase.name(),
                Html.join(Stream.of(phase.start(), phase.half(), phase.ninety(), phase.last())
                        .map(millis -> Html.of("<td>%.1f</td>", millis / 1000.0))),
                Html.join(Stream.of(Group.values()).map(group -> Html.of("<td>%s</td>", percent(times.share(group))))),
                explained ? Html.of("<tr><td></td><td class=\"words\" colspan=\"8\">%s</td></tr>", words(times)) : "");
    }

    private static String words(StageTimes times) {
        String waits = times.waits().stream()
                .map(activity -> percent(times.share(activity)) + " " + activity.phrase())
                .collect(Collectors.joining(", "));
        return (waits.isEmpty() ? "" : waits + ". ")
                + times.processors().sentence().map(sentence -> sentence + " ").orElse("")
                + times.whyLast().map(last -> "Last: " + last.sentence()).orElse("");
    }

    private double ofJob(double millis) {
        return millis / (double) Math.max(1, phases.totalMillis());
    }

    private static String name(Group group) {
        return group.name().toLowerCase(Locale.ROOT);
    }
}
