package io.evenjoin.harness.faults.check;

import io.evenjoin.harness.faults.history.Fault;
import io.evenjoin.harness.faults.history.FaultKind;
import io.evenjoin.harness.faults.history.History;
import io.evenjoin.harness.faults.history.Job;
import io.evenjoin.harness.faults.history.Setup;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The faults that a job lived through. */
record Ordeal(Setup setup, Job job, List<Fault> faults) {
    private static final Set<FaultKind> RESTARTS = Set.of(FaultKind.KILL, FaultKind.POWER_LOSS);

    static Stream<Ordeal> ofEachJob(History history) {
        return history.jobs()
                .map(job -> new Ordeal(
                        history.setup(),
                        job,
                        history.all(Fault.class)
                                .filter(fault -> fault.span().overlaps(job.span()))
                                .toList()));
    }

    boolean calm() {
        return faults.isEmpty();
    }

    /** Whether a fault struck the cluster or this job's own client, and not merely another client. */
    boolean faulted() {
        return clientStruck() || struck(setup.workers()) > 0 || struck(setup.coordinators()) > 0;
    }

    /** Whether the promise is that the job commits. */
    boolean survivable() {
        return !clientStruck()
                && 2 * struck(setup.workers()) < setup.workers().size()
                && 2 * struck(setup.coordinators()) < setup.coordinators().size();
    }

    boolean onlyCoordinatorRestarted() {
        return setup.coordinators().size() == 1
                && !calm()
                && faults.stream()
                        .allMatch(fault ->
                                fault.machines().equals(setup.coordinators()) && RESTARTS.contains(fault.kind()));
    }

    boolean clientStruck() {
        return struck(List.of(job.client())) > 0;
    }

    boolean clientKilled() {
        return faults.stream()
                .filter(fault -> fault.kind() == FaultKind.KILL)
                .anyMatch(fault -> fault.machines().contains(job.client()));
    }

    long untouchedWorkers() {
        return setup.workers().size() - struck(setup.workers());
    }

    /** The faults that by themselves left the job without a majority of its workers. */
    Stream<Fault> majorityLosses() {
        return faults.stream()
                .filter(fault -> fault.kind() != FaultKind.FILL_DISK)
                .filter(fault -> 2
                                * fault.machines().stream()
                                        .filter(setup.workers()::contains)
                                        .count()
                        >= setup.workers().size());
    }

    private long struck(List<String> machines) {
        return machines.stream()
                .filter(machine ->
                        faults.stream().anyMatch(fault -> fault.machines().contains(machine)))
                .count();
    }

    @Override
    public String toString() {
        List<String> strikes = faults.stream()
                .map(fault -> "%s of %s at '%s' for %.0f s"
                        .formatted(
                                fault.kind(),
                                fault.machines(),
                                job.stageAt(fault.span().startMillis()),
                                fault.span().seconds()))
                .toList();
        return "%s (%s; exit code %d after %.0f s; faults: %s)"
                .formatted(
                        job.name(),
                        String.join(" ", job.request().options()),
                        job.reply().exitCode(),
                        job.span().seconds(),
                        strikes);
    }
}
