package io.evenjoin.harness.faults.check;

import io.evenjoin.harness.faults.history.Fault;
import io.evenjoin.harness.faults.history.FaultKind;
import io.evenjoin.harness.faults.history.History;
import io.evenjoin.harness.faults.history.Job;
import io.evenjoin.harness.faults.history.Setup;
import io.evenjoin.harness.faults.history.SubmitMode;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A job, with the faults that were in force while it ran. */
record JobUnderFaults(Setup setup, Job job, List<Fault> faults) {
    private static final Set<FaultKind> RESTARTS = Set.of(FaultKind.KILL, FaultKind.POWER_LOSS);

    static Stream<JobUnderFaults> ofEachJob(History history) {
        return history.jobs()
                .map(job -> new JobUnderFaults(
                        history.setup(),
                        job,
                        history.all(Fault.class)
                                .filter(fault -> fault.span().overlaps(job.span()))
                                .toList()));
    }

    boolean calm() {
        return faults.isEmpty();
    }

    /** Whether a fault hit the cluster or this job's own client, and not merely another client. */
    boolean faulted() {
        return clientAffected()
                || faults.stream().anyMatch(fault -> fault.kind() == FaultKind.LATE_RENAMES)
                || affected(setup.workers()) > 0
                || affected(setup.coordinators()) > 0;
    }

    /** Whether the promise is that the job commits. */
    boolean survivable() {
        return !clientAffected()
                && 2 * affected(setup.workers(), Set.of(FaultKind.SLOW))
                        < setup.workers().size()
                && 2 * affected(setup.coordinators()) < setup.coordinators().size();
    }

    /** Nothing is promised of the time that a slow majority takes. */
    boolean timed() {
        return survivable() && faults.stream().noneMatch(fault -> fault.kind() == FaultKind.SLOW);
    }

    /** Whether a lack of workers, and nothing else, can be why the job ended. */
    boolean endedWithTooFewWorkers() {
        return !clientAffected()
                && affected(setup.coordinators()) == 0
                && majorityLosses()
                        .anyMatch(fault -> fault.span().contains(job.span().endMillis()));
    }

    boolean onlyCoordinatorRestarted() {
        return setup.coordinators().size() == 1
                && !calm()
                && faults.stream()
                        .allMatch(fault ->
                                fault.machines().equals(setup.coordinators()) && RESTARTS.contains(fault.kind()));
    }

    boolean clientAffected() {
        return affected(List.of(job.client())) > 0;
    }

    /** Only the command line promises an exit code after SIGTERM. */
    boolean clientKilled() {
        return faults.stream()
                .filter(fault -> fault.kind() == FaultKind.KILL
                        || (fault.kind() == FaultKind.TERMINATE && !job.mode().commandLine()))
                .anyMatch(fault -> fault.machines().contains(job.client()));
    }

    /** A slow worker is up. So is one that stood still only while everything did. */
    long workersUpThroughout() {
        return job.mode() == SubmitMode.EMBEDDED
                ? 1
                : setup.workers().size()
                        - affected(setup.workers(), Set.of(FaultKind.SLOW, FaultKind.CRAWL, FaultKind.PAUSE));
    }

    /** The faults that by themselves left the job without a majority of its workers. */
    Stream<Fault> majorityLosses() {
        return faults.stream()
                .filter(fault -> fault.kind() != FaultKind.FILL_DISK && fault.kind() != FaultKind.SLOW)
                .filter(fault -> 2
                                * fault.machines().stream()
                                        .filter(setup.workers()::contains)
                                        .count()
                        >= setup.workers().size());
    }

    private long affected(List<String> machines) {
        return affected(machines, Set.of());
    }

    private long affected(List<String> machines, Set<FaultKind> apartFrom) {
        return machines.stream()
                .filter(machine -> faults.stream()
                        .anyMatch(fault -> !apartFrom.contains(fault.kind())
                                && fault.machines().contains(machine)))
                .count();
    }

    @Override
    public String toString() {
        List<String> plannedFaults = faults.stream()
                .map(fault -> "%s of %s at '%s' for %.0f s"
                        .formatted(
                                fault.kind(),
                                fault.machines(),
                                job.stageAt(fault.span().startMillis()),
                                fault.span().seconds()))
                .toList();
        return "%s (%s %s; exit code %d after %.0f s; faults: %s)"
                .formatted(
                        job.name(),
                        job.mode(),
                        String.join(" ", job.request().options()),
                        job.reply().exitCode(),
                        job.span().seconds(),
                        plannedFaults);
    }
}
