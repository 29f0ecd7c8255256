package io.evenjoin.harness.faults.check;

import io.evenjoin.harness.faults.history.Execution;
import io.evenjoin.harness.faults.history.Frontend;
import io.evenjoin.harness.faults.history.History;
import io.evenjoin.harness.faults.history.Reply;
import java.util.List;
import java.util.stream.Stream;

/** Checks each execution of a statement against DuckDB's answer and against its control. */
final class StatementChecks {
    private StatementChecks() {}

    static Stream<String> wrong(History history) {
        return StatementUnderFaults.ours(history)
                .filter(tested -> tested.execution().finished() && !tested.inputChanged() && !tested.exact())
                .map(StatementChecks::difference);
    }

    /** A result of one version of the input is right, and so is the one error that names the cause. */
    static Stream<String> ofTwoVersions(History history) {
        return StatementUnderFaults.ours(history)
                .filter(tested -> tested.inputChanged()
                        && (tested.execution().finished() ? !tested.exact() : !tested.blames("INPUT_CHANGED")))
                .map(tested -> tested.execution().finished() ? difference(tested) : failure(tested));
    }

    /**
     * Whether a rerun differs is chance, for the control as for us. So {@code NOT_REPEATABLE} is judged by the
     * statement, and the control cannot excuse it. Any other failure is excused only by a control that failed too, or
     * if it is that same chance in a join that stayed Spark's.
     */
    static Stream<String> worseThanControl(History history) {
        return failed(history)
                .filter(tested ->
                        tested.execution().frontend() == Frontend.SPARK_WITH_JAR && !tested.failedRightlyOnTies())
                .filter(tested -> !(tested.stayedSparksRightly() && tested.blames("indeterminate")))
                .filter(tested -> tested.blames("NOT_REPEATABLE")
                        || tested.beside(history, Frontend.CONTROL)
                                .allMatch(control -> control.execution().finished()))
                .map(StatementChecks::failure);
    }

    /** The command line meets only minorities, which it must survive whatever the control does. */
    static Stream<String> commandFailed(History history) {
        return failed(history)
                .filter(tested -> !tested.execution().frontend().onStockSpark())
                .map(StatementChecks::failure);
    }

    static Stream<String> hung(History history) {
        return StatementUnderFaults.ours(history)
                .filter(tested -> tested.execution().reply().exitCode() == Reply.HUNG)
                .map(tested -> tested + " hung");
    }

    /** Checks the time against that of the same statement without faults. With only the jar, no time is promised. */
    static Stream<String> late(History history) {
        return StatementUnderFaults.ours(history)
                .filter(tested -> tested.execution().frontend() == Frontend.SQL_COMMAND)
                .flatMap(tested -> tested.beside(history, Frontend.SQL_COMMAND)
                        .filter(calm -> calm.faults().isEmpty())
                        .map(calm -> OutcomeChecks.allowedSeconds(
                                calm.execution().span().seconds()))
                        .filter(limit -> tested.execution().span().seconds() > limit)
                        .map(limit -> "%s was allowed %.0f s".formatted(tested, limit)));
    }

    /** A statement that fell back to Spark's join or write would keep the other promises without testing them. */
    static Stream<String> notOurs(History history) {
        return StatementUnderFaults.ours(history)
                .filter(tested ->
                        tested.execution().finished() && tested.execution().frontend() != Frontend.JOIN_COMMAND)
                .filter(tested -> !tested.stayedSparksRightly())
                .filter(tested -> !(tested.mustBeOurWrite()
                        ? tested.execution().writtenByUs()
                        : tested.execution().joinedByUs()))
                .map(tested -> tested + " has a plan without our operator or our write");
    }

    /** Under {@code auto} any one join may stay Spark's, but the tables are skewed enough for most to be ours. */
    static Stream<String> noneChosen(History history) {
        List<Execution> auto = StatementUnderFaults.ours(history)
                .map(StatementUnderFaults::execution)
                .filter(each -> each.request().auto())
                .toList();
        return auto.isEmpty() || auto.stream().anyMatch(Execution::joinedByUs)
                ? Stream.empty()
                : Stream.of("No join was ours under auto");
    }

    private static Stream<StatementUnderFaults> failed(History history) {
        return StatementUnderFaults.ours(history)
                .filter(tested -> !tested.execution().finished() && !tested.inputChanged() && !tested.driverKilled());
    }

    private static String failure(StatementUnderFaults tested) {
        return tested + " did not finish: " + tested.execution().reply().lastLine();
    }

    private static String difference(StatementUnderFaults tested) {
        return "%s gave %s, not %s"
                .formatted(
                        tested,
                        tested.result().orElse(null),
                        tested.execution().request().expected());
    }
}
