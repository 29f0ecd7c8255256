package io.evenjoin.harness.faults.check;

import io.evenjoin.harness.faults.history.Execution;
import io.evenjoin.harness.faults.history.Fault;
import io.evenjoin.harness.faults.history.FaultKind;
import io.evenjoin.harness.faults.history.Fingerprint;
import io.evenjoin.harness.faults.history.Frontend;
import io.evenjoin.harness.faults.history.History;
import io.evenjoin.harness.faults.history.Job;
import io.evenjoin.harness.faults.history.Read;
import io.evenjoin.harness.faults.history.Sink;
import io.evenjoin.harness.faults.history.SqlRequest;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** An execution of a statement, with the faults that it met and the reads of what it wrote. */
record StatementUnderFaults(Execution execution, List<Fault> faults, List<Read> reads) {
    static Stream<StatementUnderFaults> all(History history) {
        return history.executions()
                .map(execution -> new StatementUnderFaults(
                        execution,
                        history.all(Fault.class)
                                .filter(fault -> fault.span().overlaps(execution.span()))
                                .toList(),
                        history.readsOf(execution.out()).toList()));
    }

    /** All but the controls. */
    static Stream<StatementUnderFaults> ours(History history) {
        return all(history).filter(tested -> tested.execution().frontend() != Frontend.CONTROL);
    }

    /** The executions of the same episode through that frontend. */
    Stream<StatementUnderFaults> beside(History history, Frontend frontend) {
        return all(history)
                .filter(other -> other.execution().episode() == execution.episode()
                        && other.execution().frontend() == frontend);
    }

    boolean inputChanged() {
        return faults.stream()
                .anyMatch(fault -> fault.kind() == FaultKind.REPLACE_INPUT || fault.kind() == FaultKind.SHORTEN_INPUT);
    }

    boolean driverKilled() {
        return faults.stream().anyMatch(fault -> fault.machines().contains(Execution.CLIENT));
    }

    /** Under {@code auto}, a join may be taken so late that Delta has planned its own write, or not at all. */
    boolean mustBeOurWrite() {
        SqlRequest request = execution.request();
        return request.sink().ourWrite()
                && (!request.auto() || (execution.joinedByUs() && request.sink() != Sink.DELTA_TABLE));
    }

    boolean stayedSparksRightly() {
        return execution.request().sink() == Sink.SPARKS_APPEND
                || (execution.request().auto() && !execution.joinedByUs());
    }

    boolean blames(String errorCode) {
        return execution.reply().summary().path("error").asText().contains(errorCode);
    }

    /**
     * The one failure that the docs allow: a side with ties was computed again after a fault, and Spark's operators had
     * the join's rows.
     */
    boolean failedRightlyOnTies() {
        return blames("NOT_REPEATABLE")
                && execution.request().mayDiffer()
                && !mustBeOurWrite()
                && !faults.isEmpty()
                && execution.lines(Execution.REACTION).contains(Execution.RERUN);
    }

    /** What it printed, or what its folder held afterwards. */
    Optional<Fingerprint> result() {
        return execution.request().sink().stores() ? audit().map(Read::rows) : Optional.of(execution.answer());
    }

    Optional<Read> audit() {
        return reads.stream()
                .filter(read ->
                        read.purpose() == Read.Purpose.AUDIT && !read.span().endsBefore(execution.span()))
                .findFirst();
    }

    /** The last overwrite must stand. Of an input that was replaced meanwhile, either version will do. */
    boolean exact() {
        List<Fingerprint> expected = execution.request().expected();
        Fingerprint last = expected.get(execution.request().queries().size() - 1);
        return result().filter(rows -> inputChanged() ? expected.contains(rows) : last.equals(rows))
                .isPresent();
    }

    Stream<String> stagesHit() {
        return faults.stream()
                .map(fault -> Job.Stage.at(execution.stages(), fault.span().startMillis()));
    }

    @Override
    public String toString() {
        return "%s (%s, %s; exit code %d after %.0f s; faults: %s at %s)"
                .formatted(
                        execution.out(),
                        execution.frontend(),
                        execution.statement(),
                        execution.reply().exitCode(),
                        execution.span().seconds(),
                        faults.stream()
                                .map(fault -> fault.kind() + " " + fault.machines())
                                .toList(),
                        stagesHit().toList());
    }
}
