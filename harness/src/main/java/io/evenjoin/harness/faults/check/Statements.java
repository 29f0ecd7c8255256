package io.evenjoin.harness.faults.check;

import io.evenjoin.harness.faults.history.Execution;
import io.evenjoin.harness.faults.history.Frontend;
import io.evenjoin.harness.faults.history.History;
import io.evenjoin.harness.faults.history.Reply;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Holds each execution of a statement against DuckDB's answer and against its control. */
final class Statements {
    private static final Pattern OUR_JOIN = Pattern.compile("\\(\\d+\\) EvenJoin.*");
    private static final Pattern OUR_WRITE = Pattern.compile("\\(\\d+\\) EvenJoinWrite.*");

    private Statements() {}

    static Stream<String> wrong(History history) {
        return Trial.ours(history)
                .filter(trial -> trial.execution().finished() && !trial.inputChanged() && !trial.exact())
                .map(Statements::difference);
    }

    /** A result of one version of the input is right, and so is the one error that names the cause. */
    static Stream<String> ofTwoVersions(History history) {
        return Trial.ours(history)
                .filter(trial ->
                        trial.inputChanged() && (trial.execution().finished() ? !trial.exact() : !trial.blamesInput()))
                .map(trial -> trial.execution().finished() ? difference(trial) : failure(trial));
    }

    /** Only a control that failed too excuses a failure. */
    static Stream<String> worseThanControl(History history) {
        return failed(history)
                .filter(trial -> trial.execution().frontend() == Frontend.SPARK_WITH_JAR)
                .filter(trial -> trial.beside(history, Frontend.CONTROL)
                        .allMatch(control -> control.execution().finished()))
                .map(Statements::failure);
    }

    /** The command line meets only minorities, which it must survive whatever the control does. */
    static Stream<String> commandFailed(History history) {
        return failed(history)
                .filter(trial -> !trial.execution().frontend().onStockSpark())
                .map(Statements::failure);
    }

    static Stream<String> hung(History history) {
        return Trial.ours(history)
                .filter(trial -> trial.execution().reply().exitCode() == Reply.HUNG)
                .map(trial -> trial + " hung");
    }

    /** Against the same statement when calm. With only the jar, no time is promised. */
    static Stream<String> late(History history) {
        return Trial.ours(history)
                .filter(trial -> trial.execution().frontend() == Frontend.SQL_COMMAND)
                .flatMap(trial -> trial.beside(history, Frontend.SQL_COMMAND)
                        .filter(calm -> calm.faults().isEmpty())
                        .map(calm ->
                                Outcomes.allowedSeconds(calm.execution().span().seconds()))
                        .filter(limit -> trial.execution().span().seconds() > limit)
                        .map(limit -> "%s was allowed %.0f s".formatted(trial, limit)));
    }

    /** A statement that fell back to Spark's join or write would keep the other promises without testing them. */
    static Stream<String> notOurs(History history) {
        return Trial.ours(history)
                .filter(trial ->
                        trial.execution().finished() && trial.execution().frontend() != Frontend.JOIN_COMMAND)
                .filter(trial -> !trial.execution().request().mayStaySparks())
                .filter(trial -> trial.execution().lines(Execution.PLAN).stream()
                        .noneMatch((trial.execution().request().sink().ourWrite() ? OUR_WRITE : OUR_JOIN)
                                .asMatchPredicate()))
                .map(trial -> trial + " has a plan without our operator or our write");
    }

    private static Stream<Trial> failed(History history) {
        return Trial.ours(history).filter(trial -> !trial.execution().finished() && !trial.inputChanged());
    }

    private static String failure(Trial trial) {
        return trial + " did not finish: " + trial.execution().reply().lastLine();
    }

    private static String difference(Trial trial) {
        return "%s gave %s, not %s"
                .formatted(
                        trial,
                        trial.result().orElse(null),
                        trial.execution().request().expected());
    }
}
