package io.evenjoin.harness.faults.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.harness.faults.history.Execution;
import io.evenjoin.harness.faults.history.Fault;
import io.evenjoin.harness.faults.history.FaultKind;
import io.evenjoin.harness.faults.history.History;
import io.evenjoin.harness.faults.history.Job;
import io.evenjoin.harness.faults.history.LoggedLoads;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Works the load ratio out from Spark's event log, and again from each worker's counts. The reported ratio alone is
 * never trusted.
 */
final class LoadChecks {
    private static final double MAX_RATIO = 2.0;
    private static final long MIN_AVERAGE_ROWS = 100_000;

    /** The promised 3 s, Spark's own wait of 3 s for a preferred host, and slack for a busy machine. */
    private static final long MAX_STANDSTILL_MILLIS = 10_000;

    /** Spark knows of these at once. After other faults, an executor may look free although it takes no task. */
    private static final Set<FaultKind> DEPARTURES = Set.of(FaultKind.KILL, FaultKind.DECOMMISSION);

    private static final Set<String> WRITING_STAGES = Set.of("route", "join", "commit");

    private LoadChecks() {}

    static Stream<String> uneven(History history) {
        return reports(history)
                .flatMap(tested -> miscount(tested)
                        .or(() -> falselyResumed(history, tested))
                        .or(() -> excess(tested))
                        .map(flaw -> tested + " " + flaw)
                        .stream());
    }

    /** A statement reports nothing, so there is only the event log. */
    static Stream<String> unevenStatements(History history) {
        int machines = history.setup().workers().size();
        return StatementUnderFaults.ours(history)
                .filter(tested -> each(tested.execution().loggedLoads().rows()).sum()
                                >= MIN_AVERAGE_ROWS
                                        * tested.execution().request().executorsAtStart(machines)
                        && ratio(tested, machines) > MAX_RATIO)
                .map(tested -> "%s has a load ratio of %.2f: %s"
                        .formatted(
                                tested,
                                ratio(tested, machines),
                                tested.execution().loggedLoads()));
    }

    static Stream<String> idleStatements(History history) {
        return StatementUnderFaults.ours(history)
                .filter(tested -> tested.faults().stream().map(Fault::kind).allMatch(DEPARTURES::contains))
                .filter(tested -> tested.execution().loggedLoads().standstillMillis() > MAX_STANDSTILL_MILLIS)
                .map(tested -> "%s only declined tasks for %d ms"
                        .formatted(tested, tested.execution().loggedLoads().standstillMillis()));
    }

    /**
     * The bound is promised for our write. Under dynamic allocation, no worker is sure to be up throughout. A spare
     * machine is no further worker, since it gets an executor only in the place of one that is lost.
     */
    static double ratio(StatementUnderFaults tested, int machines) {
        Execution execution = tested.execution();
        int workers = execution.request().executorsAtStart(machines);
        List<String> struck = tested.faults().stream()
                .flatMap(fault -> fault.machines().stream())
                .distinct()
                .toList();
        long spare = struck.stream()
                .filter(machine -> !execution.loggedLoads().rows().containsKey(machine))
                .limit(machines - workers)
                .count();
        long lost = struck.size() - spare;
        return execution.writtenByUs() && !execution.request().allocatesDynamically()
                ? ratio(workers, workers - lost - execution.request().heldExecutors(), execution.loggedLoads())
                : 0;
    }

    /** Each job that reports loads, with the faults under which they arose. */
    static Stream<JobUnderFaults> reports(History history) {
        return JobUnderFaults.ofEachJob(history)
                .filter(tested -> tested.job().stored() && tested.job().mode().commandLine())
                .map(tested -> tested.job().reply().alreadyCommitted() ? withOriginalFaults(history, tested) : tested);
    }

    /**
     * A repeat does no work and reports the loads of the job that made the result, so it gets that job's faults. If
     * several jobs may have made it, the least faulted one counts.
     */
    private static JobUnderFaults withOriginalFaults(History history, JobUnderFaults repeat) {
        return JobUnderFaults.ofEachJob(history)
                .filter(original -> mayHaveMade(original.job(), repeat.job()))
                .max(Comparator.comparingLong(JobUnderFaults::workersUpThroughout))
                .map(original -> new JobUnderFaults(repeat.setup(), repeat.job(), original.faults()))
                .orElse(repeat);
    }

    /** A job that reached its commit may have found its own result, whatever it says. */
    private static boolean mayHaveMade(Job original, Job repeat) {
        String id = original.reply().jobId();
        return original.out().equals(repeat.out())
                && !repeat.span().endsBefore(original.span())
                && original.reply().mayHaveCommitted()
                && (!original.reply().alreadyCommitted()
                        || original.startOf("commit").isPresent())
                && (id.isEmpty()
                        ? original.request().options().equals(repeat.request().options())
                        : id.equals(repeat.reply().jobId()));
    }

    /**
     * The highest of the job's figures and ours, in rows and in bytes. The average is over the workers that were up
     * throughout, idle ones included. Those include every worker that no fault took down, so the total divided by their
     * number is never below it, and equals it in a calm job.
     */
    static double ratio(JobUnderFaults tested) {
        JsonNode summary = tested.job().reply().summary();
        long up = tested.workersUpThroughout();
        return DoubleStream.of(
                        summary.path("load_ratio").asDouble(),
                        summary.path("byte_load_ratio").asDouble(),
                        ratio(up, workers(tested).mapToLong(LoadChecks::load)),
                        ratio(
                                up,
                                workers(tested)
                                        .mapToLong(worker -> worker.path("bytes_in")
                                                        .asLong()
                                                + worker.path("bytes_out").asLong())),
                        ratio(tested.setup().workers().size(), up, tested.job().loggedLoads()))
                .max()
                .orElseThrow();
    }

    /** While a majority has been up throughout, the average of the rows is over all workers, absent and held ones too. */
    private static double ratio(int workers, long workersUp, LoggedLoads logged) {
        return Math.max(
                ratio(2 * workersUp > workers ? workers : workersUp, each(logged.rows())),
                ratio(workersUp, each(logged.bytes())));
    }

    private static double ratio(long workersUp, LongStream loads) {
        LongSummaryStatistics all = loads.summaryStatistics();
        return all.getSum() == 0 ? 0 : (double) all.getMax() * workersUp / all.getSum();
    }

    private static LongStream each(Map<String, Long> loads) {
        return loads.values().stream().mapToLong(Long::longValue);
    }

    private static Optional<String> miscount(JobUnderFaults tested) {
        JsonNode summary = tested.job().reply().summary();
        if (!summary.path("load_ratio").isNumber()) {
            return Optional.of("reports no load ratio");
        }
        if (workers(tested).count() > tested.setup().workers().size()) {
            return Optional.of("splits some worker's load in two: " + summary.path("workers"));
        }
        long rowsOut = workers(tested)
                .mapToLong(worker -> worker.path("rows_out").asLong())
                .sum();
        boolean packed = tested.job().request().options().contains("--packed");
        long storedRows = summary.path(packed ? "stored_rows" : "rows").asLong()
                - summary.path("resumed_rows").asLong();
        return tested.job().mode().detailed() && rowsOut != storedRows
                ? Optional.of("has workers that emitted %d rows, for a result of %d".formatted(rowsOut, storedRows))
                : Optional.empty();
    }

    /** Resumed rows are no worker's load, so a job could hide load among them. */
    private static Optional<String> falselyResumed(History history, JobUnderFaults tested) {
        long resumed = tested.job().reply().summary().path("resumed_rows").asLong();
        boolean mayHaveResumed = JobUnderFaults.ofEachJob(history)
                .anyMatch(earlier -> earlier.faulted() && mayHaveLeftRows(earlier.job(), tested.job()));
        return resumed == 0 || (resumed > 0 && mayHaveResumed)
                ? Optional.empty()
                : Optional.of("claims %d resumed rows, which no fault explains".formatted(resumed));
    }

    /** Only an interrupted run of the same join leaves rows. A job has such a run of its own only if it started over. */
    private static boolean mayHaveLeftRows(Job earlier, Job resuming) {
        boolean hadFinished = earlier.span().endsBefore(resuming.span())
                && earlier.reply().committed()
                && !earlier.reply().alreadyCommitted();
        boolean isRepeat = resuming.reply().alreadyCommitted();
        long untilMillis = earlier.equals(resuming)
                ? resuming.lastStartOf("profile").orElse(Long.MIN_VALUE)
                : resuming.span().endMillis();
        List<String> stages = earlier.stages().stream()
                .filter(stage -> stage.atMillis() < untilMillis)
                .map(Job.Stage::name)
                .toList();
        return earlier.out().equals(resuming.out())
                && earlier.request().expected().equals(resuming.request().expected())
                && (isRepeat || !hadFinished)
                && stages.stream().anyMatch(name -> WRITING_STAGES.stream().anyMatch(name::startsWith));
    }

    /** A batch gives no counts, so its jobs are taken to be large enough. */
    private static Optional<String> excess(JobUnderFaults tested) {
        boolean promised = !tested.job().mode().detailed()
                || Math.max(
                                total(tested),
                                each(tested.job().loggedLoads().rows()).sum())
                        >= MIN_AVERAGE_ROWS * tested.setup().workers().size();
        return promised && ratio(tested) > MAX_RATIO
                ? Optional.of("has a load ratio of %.2f: %s; in Spark's event log, %s"
                        .formatted(
                                ratio(tested),
                                workers(tested).toList(),
                                tested.job().loggedLoads()))
                : Optional.empty();
    }

    private static Stream<JsonNode> workers(JobUnderFaults tested) {
        return tested.job().reply().summary().path("workers").valueStream();
    }

    private static long total(JobUnderFaults tested) {
        return workers(tested).mapToLong(LoadChecks::load).sum();
    }

    private static long load(JsonNode worker) {
        return worker.path("rows_in").asLong() + worker.path("rows_out").asLong();
    }
}
