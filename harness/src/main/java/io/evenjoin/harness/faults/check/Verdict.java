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
public final class Verdict {
    private final History history;
    private final List<Ordeal> faulted;
    private final Map<Promise, List<String>> violations = new EnumMap<>(Promise.class);

    public Verdict(History history) {
        this.history = history;
        this.faulted = Ordeal.ofEachJob(history).filter(Ordeal::faulted).toList();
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
        out.println("faulted jobs by exit code: "
                + tally(faulted.stream().map(ordeal -> ordeal.job().reply().exitCode())));
        out.println(
                "by way: " + tally(faulted.stream().map(ordeal -> ordeal.job().way())));
        out.println("by fault: "
                + tally(faulted.stream()
                        .flatMap(ordeal ->
                                ordeal.faults().stream().map(Fault::kind).distinct())));
        out.println("by stage struck: " + tally(faulted.stream().flatMap(Verdict::stagesStruck)));
        out.printf(
                "calm seconds by client %s; slowest job that had to survive %.0f s; highest load ratio %.2f%n",
                history.jobs()
                        .map(Job::client)
                        .distinct()
                        .sorted()
                        .map(client -> Math.round(Outcomes.calmSeconds(history, client)))
                        .toList(),
                faulted.stream()
                        .filter(Ordeal::timed)
                        .mapToDouble(ordeal -> ordeal.job().span().seconds())
                        .max()
                        .orElse(0),
                Loads.reports(history).mapToDouble(Loads::ratio).max().orElse(0));
    }

    private void printStatements(PrintStream out) {
        List<Trial> ours = Trial.ours(history).toList();
        out.printf(
                "%d statements with evenjoin, %d of them faulted; %d reads%n",
                ours.size(),
                ours.stream().filter(trial -> !trial.faults().isEmpty()).count(),
                history.all(Read.class).count());
        out.println("by outcome: " + tally(Trial.all(history).map(Verdict::outcome)));
        out.println("by sink: "
                + tally(ours.stream().map(trial -> trial.execution().request().sink())));
        out.println("by fault: "
                + tally(ours.stream().flatMap(trial -> trial.faults().stream().map(Fault::kind))));
        out.println("by stage struck: " + tally(ours.stream().flatMap(Trial::stagesStruck)));
        out.println("by Spark's reaction: "
                + tally(ours.stream()
                        .flatMap(trial -> trial.execution().lines(Execution.REACTION).stream()
                                .distinct())));
    }

    private static String outcome(Trial trial) {
        return trial.execution().frontend()
                + (!trial.execution().finished() ? " failed" : trial.exact() ? " exact" : " wrong");
    }

    private static Stream<String> stagesStruck(Ordeal ordeal) {
        return ordeal.faults().stream()
                .map(fault -> ordeal.job().stageAt(fault.span().startMillis()))
                .distinct();
    }

    private static <T> Map<T, Long> tally(Stream<T> values) {
        return values.collect(groupingBy(value -> value, TreeMap::new, counting()));
    }
}
