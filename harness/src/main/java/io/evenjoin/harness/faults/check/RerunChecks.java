package io.evenjoin.harness.faults.check;

import io.evenjoin.harness.faults.history.History;
import io.evenjoin.harness.faults.history.Read;
import io.evenjoin.harness.faults.history.Read.Observation;
import io.evenjoin.harness.faults.history.Sink;
import java.util.stream.Stream;

/**
 * Checks what a table holds after its writer's driver was killed. The statement that follows is checked like any other.
 */
final class RerunChecks {
    private RerunChecks() {}

    /** A table that is replaced as a whole is old, new or missing. No file of any other is damaged. */
    static Stream<String> broken(History history) {
        return killed(history)
                .filter(tested ->
                        tested.audit().filter(read -> isAllowed(tested, read)).isEmpty())
                .map(tested -> "%s left %s".formatted(tested, tested.audit().orElse(null)));
    }

    /** No file that a reader could have seen goes away under a later append. */
    static Stream<String> withdrawn(History history) {
        return killed(history)
                .filter(tested -> tested.execution().request().sink() == Sink.APPEND)
                .flatMap(tested -> tested.audit().stream()
                        .flatMap(left -> tested.reads().stream()
                                .filter(later -> left.span().endsBefore(later.span())
                                        && !later.files().containsAll(left.files()))
                                .map(later -> "%s left %s, and later there were %s"
                                        .formatted(tested, left.files(), later.files()))));
    }

    private static boolean isAllowed(StatementUnderFaults tested, Read read) {
        Sink sink = tested.execution().request().sink();
        if (sink != Sink.REPLACE_TABLE && !sink.isIceberg()) {
            return read.observation() == Observation.ROWS;
        }
        return read.observation() == Observation.NOTHING
                || (read.observation() == Observation.ROWS
                        && tested.execution().request().expected().contains(read.rows()));
    }

    private static Stream<StatementUnderFaults> killed(History history) {
        return StatementUnderFaults.ours(history).filter(StatementUnderFaults::driverKilled);
    }
}
