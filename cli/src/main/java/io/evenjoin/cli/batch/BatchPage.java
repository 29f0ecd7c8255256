package io.evenjoin.cli.batch;

import static io.evenjoin.spark.report.Html.figure;

import io.evenjoin.cli.batch.BatchPlan.Group;
import io.evenjoin.core.report.Units;
import io.evenjoin.spark.report.Html;
import io.evenjoin.storage.commit.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Fills batch.html with a batch as it is now: each job's bar against the deadline, what was shared, and what failed.
 */
record BatchPage(
        String name, List<BatchJob> jobs, ZonedDateTime start, ZonedDateTime now, Optional<Deadline> deadline) {
    /**
     * The chart leaves out a deadline that is more than this many times the elapsed time away, or the bars would be too
     * short to see.
     */
    private static final int MAX_SCALE = 20;

    private static final int COLOURS = 5;

    /** Replaces the file in one step, since it is written again and again while someone may be reading it. */
    void writeTo(Path page) throws IOException {
        Path draft = Files.writeString(page.resolveSibling("." + page.getFileName() + ".tmp"), html());
        Files.move(draft, page, StandardCopyOption.ATOMIC_MOVE);
    }

    private String html() throws IOException {
        Map<String, Html> parts = Map.of(
                "name", Html.of("%s", name),
                "when",
                        Html.of(
                                "From %s to %s%s.",
                                start.toLocalDateTime()
                                        .truncatedTo(ChronoUnit.SECONDS)
                                        .toString()
                                        .replace('T', ' '),
                                now.toLocalTime().truncatedTo(ChronoUnit.SECONDS),
                                deadline.map(time -> ", " + time.against(now)).orElse("")),
                "figures", figures(),
                "failures", failures(),
                "groups", groups(),
                "bars", Html.join(jobs.stream().map(this::row)));
        return Html.fill(BatchPage.class, "batch.html", parts);
    }

    private Html figures() {
        List<Manifest> results =
                jobs.stream().flatMap(job -> job.result().stream()).toList();
        long failed = jobs.stream().filter(job -> job.error().isPresent()).count();
        return Html.join(Stream.of(
                figure(
                        jobs.stream()
                                        .filter(job -> job.state() instanceof BatchJob.Done)
                                        .count() + " of " + jobs.size(),
                        "jobs committed"),
                figure(failed, "failed"),
                figure(jobs.stream().filter(job -> groupOf(job).isPresent()).count(), "shared a join"),
                figure(Units.bytes(results.stream().mapToDouble(Manifest::bytes).sum()), "of results"),
                figure(Units.time(Duration.between(start, now)), "in all")));
    }

    private Html failures() {
        return Html.join(jobs.stream()
                .flatMap(job -> job.error().stream()
                        .map(error -> Html.of(
                                "<p class=\"failure\"><b>Line %d, %s:</b> %s %s</p>",
                                job.line(), error.code(), error.problem(), error.remedy()))));
    }

    private Html groups() {
        List<Group> groups = sharedGroups();
        return groups.isEmpty()
                ? Html.of("<p>No jobs shared a join.</p>")
                : Html.join(groups.stream()
                        .map(group ->
                                Html.of("<p><i class=\"swatch %s\"></i> %s</p>", colour(group), group.describe())));
    }

    private Html row(BatchJob job) {
        Html line = deadline.filter(this::isDrawn)
                .map(time -> Html.of(
                        "<s style=\"left: %.2f%%\"></s>", percent(time.moment().toInstant())))
                .orElse(Html.of(""));
        return Html.of(
                "<span>%d</span><span class=\"out\" title=\"%s\">%2$s</span><div>%s%s</div><span>%s</span>",
                job.line(),
                job.work().out(),
                job.attempt().map(attempt -> bar(job, attempt)).orElse(Html.of("")),
                line,
                outcome(job));
    }

    private static String outcome(BatchJob job) {
        if (job.state() instanceof BatchJob.Done done) {
            return done.outcome().alreadyThere()
                    ? "already committed"
                    : job.result()
                            .map(result ->
                                    Units.count(result.rows()) + " rows, " + Units.bytes((double) result.bytes()))
                            .orElse("committed");
        }
        return job.error()
                .map(error -> error.code().toString())
                .orElse(job.state() instanceof BatchJob.Running running ? running.stage() : "waiting");
    }

    private Html bar(BatchJob job, BatchJob.Attempt attempt) {
        double from = percent(attempt.start());
        return Html.of(
                "<i class=\"%s\" style=\"margin-left: %.2f%%; width: %.2f%%\"></i>",
                job.error().isPresent()
                        ? "failed"
                        : groupOf(job).map(this::colour).orElse("alone"),
                from,
                percent(attempt.end().orElse(now.toInstant())) - from);
    }

    private double percent(Instant moment) {
        ZonedDateTime end = deadline.filter(this::isDrawn)
                .map(Deadline::moment)
                .filter(now::isBefore)
                .orElse(now);
        return 100.0
                * (double) Duration.between(start.toInstant(), moment).toMillis()
                / (double) Math.max(1, Duration.between(start, end).toMillis());
    }

    private boolean isDrawn(Deadline time) {
        return Duration.between(start, time.moment())
                        .compareTo(Duration.between(start, now).multipliedBy(MAX_SCALE))
                <= 0;
    }

    private List<Group> sharedGroups() {
        return jobs.stream().flatMap(job -> groupOf(job).stream()).distinct().toList();
    }

    private String colour(Group group) {
        return "group" + sharedGroups().indexOf(group) % COLOURS;
    }

    private static Optional<Group> groupOf(BatchJob job) {
        return job.attempt().map(BatchJob.Attempt::group).filter(Group::shares);
    }
}
