package io.evenjoin.harness.faults.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.harness.faults.history.Fingerprint;
import io.evenjoin.harness.faults.history.History;
import io.evenjoin.harness.faults.history.Job;
import io.evenjoin.harness.faults.history.Read;
import io.evenjoin.harness.faults.history.Read.Observation;
import io.evenjoin.harness.faults.history.Read.Purpose;
import io.evenjoin.harness.faults.history.Span;
import io.evenjoin.harness.faults.history.SubmitMode;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Checks what readers saw against what jobs were told. A folder is a register that a job sets at one unknown instant of
 * its span, so a read is judged only by what is certain:
 *
 * <pre>
 *   job A        |---------| exit 0
 *   job B                              |---------| --overwrite, exit 0
 *   may see   nothing : nothing or A :    A    : A or B :   B
 * </pre>
 */
final class ResultChecks {
    static final long PROGRESS_LAG_MILLIS = 2000;

    private ResultChecks() {}

    static Stream<String> wrongAfterCommit(History history) {
        return Stream.concat(
                wrongReports(history), history.jobs().filter(Job::stored).flatMap(job -> {
                    Fingerprint expected = job.request().expected();
                    long reportedRows = job.reply().summary().path("rows").asLong(-1);
                    Stream<String> miscounted =
                            reportedRows == expected.rows() || !job.mode().commandLine()
                                    ? Stream.empty()
                                    : Stream.of("%s reported %d rows, not %d"
                                            .formatted(job.name(), reportedRows, expected.rows()));
                    return Stream.concat(
                            miscounted,
                            readsAfter(history, job)
                                    .filter(read -> read.observation() == Observation.ROWS
                                            && !read.rows().equals(expected))
                                    .map(read ->
                                            "%s committed %s, not %s".formatted(job.name(), read.rows(), expected)));
                }));
    }

    static Stream<String> partlyVisible(History history) {
        return history.readsOfJobs()
                .filter(read -> switch (read.observation()) {
                    case NOTHING -> false;
                    case ROWS -> !isSomeJobsResult(history, read);
                    case UNREACHABLE ->
                        !read.files().isEmpty()
                                && history.readsOf(read.out())
                                        .noneMatch(whole -> whole.observation() == Observation.ROWS
                                                && whole.files().equals(read.files()));
                    case DAMAGED -> true;
                })
                .map(read -> "%s showed %s, the result of no job that may have committed"
                        .formatted(read.out(), Objects.requireNonNullElse(read.rows(), read.error())));
    }

    /** Catches a second winner, a zombie's late file, and a repeated command that did the work again. */
    static Stream<String> changed(History history) {
        return readsOfRows(history)
                .flatMap(first -> readsAfter(history, first)
                        .filter(later ->
                                !later.files().isEmpty() && !later.files().equals(first.files()))
                        .limit(1)
                        .map(later -> "%s changed from %s to %s".formatted(first.out(), first.files(), later.files())));
    }

    static Stream<String> lost(History history) {
        List<Job> committed = history.jobs().filter(Job::stored).toList();
        Stream<String> gone = Stream.concat(
                        committed.stream().flatMap(job -> readsAfter(history, job)),
                        readsOfRows(history).flatMap(read -> readsAfter(history, read)))
                .filter(ResultChecks::showsLoss)
                .map(read ->
                        "%s was committed, then showed %s %s".formatted(read.out(), read.observation(), read.error()));
        Stream<String> unaudited = committed.stream()
                .filter(job -> readsAfter(history, job).noneMatch(read -> read.purpose() == Purpose.AUDIT))
                .map(job -> job.name() + " was never read back");
        return Stream.concat(gone, unaudited);
    }

    private static Stream<String> wrongReports(History history) {
        return history.jobs()
                .filter(job -> job.mode() == SubmitMode.REPORT && job.reply().committed())
                .flatMap(job -> {
                    Fingerprint answer = Fingerprint.ofReport(job.reply()
                            .summary()
                            .path("report")
                            .valueStream()
                            .map(JsonNode::asText)
                            .toList());
                    return answer.equals(job.request().expected())
                            ? Stream.empty()
                            : Stream.of("%s answered %s, not %s"
                                    .formatted(job.name(), answer, job.request().expected()));
                });
    }

    private static boolean showsLoss(Read read) {
        return read.observation() == Observation.NOTHING
                || (read.purpose() == Purpose.AUDIT && read.observation() != Observation.ROWS);
    }

    private static boolean isSomeJobsResult(History history, Read read) {
        return history.jobsFor(read.out())
                .filter(job -> job.reply().mayHaveCommitted()
                        && !job.request().tooLarge()
                        && !read.span().endsBefore(job.span()))
                .anyMatch(job -> job.request().expected().equals(read.rows()));
    }

    private static Stream<Read> readsOfRows(History history) {
        return history.readsOfJobs().filter(read -> read.observation() == Observation.ROWS);
    }

    private static Stream<Read> readsAfter(History history, Job job) {
        Span untilCommitted = new Span(
                job.span().startMillis(),
                RaceChecks.published(job).orElse(job.span().endMillis()));
        return readsAfter(
                history, job.out(), untilCommitted, other -> !other.equals(job) && !RaceChecks.raced(other, job));
    }

    private static Stream<Read> readsAfter(History history, Read read) {
        return readsAfter(history, read.out(), read.span(), other -> true);
    }

    /** The reads that began after {@code known}, and that no overwriting job can have reached. */
    private static Stream<Read> readsAfter(History history, String out, Span known, Predicate<Job> isRival) {
        List<Job> overwriters = history.jobsFor(out)
                .filter(job -> job.request().overwrite()
                        && isRival.test(job)
                        && !job.span().endsBefore(known))
                .toList();
        return history.readsOf(out)
                .filter(read -> known.endsBefore(read.span()))
                .filter(read -> overwriters.stream().noneMatch(job -> mayHaveReached(job, read)));
    }

    /**
     * The old result has to stay until the commit begins. A progress line may reach the harness a little late, but the
     * commit certainly begins after the job was submitted.
     */
    private static Span committing(Job job) {
        long startMillis = job.startOf("commit").orElse(job.span().endMillis()) - PROGRESS_LAG_MILLIS;
        return new Span(
                Math.max(startMillis, job.span().startMillis() + 1), job.span().endMillis());
    }

    private static boolean mayHaveReached(Job job, Read read) {
        return committing(job).overlaps(read.span())
                || (job.reply().mayHaveCommitted() && job.span().endsBefore(read.span()));
    }
}
