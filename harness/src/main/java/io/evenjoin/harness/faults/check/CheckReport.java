package io.evenjoin.harness.faults.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.evenjoin.harness.faults.history.Execution;
import io.evenjoin.harness.faults.history.Fault;
import io.evenjoin.harness.faults.history.History;
import io.evenjoin.harness.faults.history.Job;
import io.evenjoin.harness.faults.history.Read;
import io.evenjoin.harness.faults.history.Setup;
import java.io.PrintStream;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What a history covered, and each promise's violations in it. */
public final class CheckReport {
    private final History history;
    private final List<JobUnderFaults> faulted;
    private final Map<Promise, List<String>> violations = new EnumMap<>(Promise.class);

    public CheckReport(History history) {
        this.history = history;
        this.faulted = JobUnderFaults.ofEachJob(history)
                .filter(JobUnderFaults::faulted)
                .toList();
        for (Promise promise : Promise.values()) {
            violations.put(promise, promise.violations(history));
        }
    }

    public List<Promise> broken() {
        return Stream.of(Promise.values())
                .filter(promise -> !violations.get(promise).isEmpty())
                .toList();
    }

    public void print(PrintStream out) {
        printSetup(out);
        if (history.jobs().findAny().isPresent()) {
            printJobs(out);
        }
        if (history.executions().findAny().isPresent()) {
            printStatements(out);
        }
        violations.forEach((promise, found) -> {
            out.printf("%-6s %-17s %s%n", found.isEmpty() ? "kept" : "BROKEN", promise, promise.statement());
            found.forEach(evidence -> out.print(evidence.indent(9)));
        });
        out.printf("promises: %d passed, %d failed%n", violations.size() - broken().size(), broken().size());
    }

    private void printSetup(PrintStream out) {
        Setup setup = history.setup();
        out.printf(
                "commit %s, seed %d, %d workers, %d coordinators%n",
                setup.commit(),
                setup.seed(),
                setup.workers().size(),
                setup.coordinators().size());
    }

    private void printJobs(PrintStream out) {
        out.printf(
                "%d jobs, %d of them faulted; %d reads%n",
                history.jobs().count(), faulted.size(), history.all(Read.class).count());
        out.println("broadcast joins: "
                + history.jobs().filter(job -> job.loggedLoads().broadcast()).count());
        out.println("faulted jobs by exit code: "
                + countEach(faulted.stream().map(tested -> tested.job().reply().exitCode())));
        out.println("by way: "
                + countEach(faulted.stream().map(tested -> tested.job().mode())));
        out.println("by fault: "
                + countEach(faulted.stream()
                        .flatMap(tested ->
                                tested.faults().stream().map(Fault::kind).distinct())));
        out.println("by stage struck: " + countEach(faulted.stream().flatMap(CheckReport::stagesHit)));
        out.printf(
                "calm seconds by client %s; slowest job that had to survive %.0f s; highest load ratio %.2f%n",
                history.jobs()
                        .map(Job::client)
                        .distinct()
                        .sorted()
                        .map(client -> Math.round(OutcomeChecks.calmSeconds(history, client)))
                        .toList(),
                faulted.stream()
                        .filter(JobUnderFaults::timed)
                        .mapToDouble(tested -> tested.job().span().seconds())
                        .max()
                        .orElse(0),
                LoadChecks.reports(history).mapToDouble(LoadChecks::ratio).max().orElse(0));
    }

    private void printStatements(PrintStream out) {
        List<StatementUnderFaults> ours = StatementUnderFaults.ours(history).toList();
        out.printf(
                "%d statements with evenjoin, %d of them faulted; %d reads%n",
                ours.size(),
                ours.stream().filter(tested -> !tested.faults().isEmpty()).count(),
                history.all(Read.class).count());
        out.printf(
                "%d on our operator, %d with our write, %d of those broadcast; highest load ratio %.2f%n",
                ours.stream().filter(tested -> tested.execution().joinedByUs()).count(),
                ours.stream().filter(tested -> tested.execution().writtenByUs()).count(),
                ours.stream()
                        .filter(tested -> tested.execution().writtenByUs()
                                && tested.execution().loggedLoads().broadcast())
                        .count(),
                ours.stream()
                        .mapToDouble(tested -> LoadChecks.ratio(
                                tested, history.setup().workers().size()))
                        .max()
                        .orElse(0));
        out.println("by outcome: " + countEach(StatementUnderFaults.all(history).map(CheckReport::outcome)));
        out.println("by sink: "
                + countEach(
                        ours.stream().map(tested -> tested.execution().request().sink())));
        out.println("by fault: "
                + countEach(
                        ours.stream().flatMap(tested -> tested.faults().stream().map(Fault::kind))));
        out.println("by stage struck: " + countEach(ours.stream().flatMap(StatementUnderFaults::stagesHit)));
        out.println("by Spark's reaction: "
                + countEach(ours.stream()
                        .flatMap(tested -> tested.execution().lines(Execution.REACTION).stream()
                                .distinct())));
    }

    private static String outcome(StatementUnderFaults tested) {
        return tested.execution().frontend()
                + (tested.driverKilled()
                        ? " killed"
                        : !tested.execution().finished() ? " failed" : tested.exact() ? " exact" : " wrong");
    }

    private static Stream<String> stagesHit(JobUnderFaults tested) {
        return tested.faults().stream()
                .map(fault -> tested.job().stageAt(fault.span().startMillis()))
                .distinct();
    }

    private static <T> Map<T, Long> countEach(Stream<T> values) {
        return values.collect(groupingBy(value -> value, TreeMap::new, counting()));
    }
}
