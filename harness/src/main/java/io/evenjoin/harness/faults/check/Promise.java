package io.evenjoin.harness.faults.check;

import io.evenjoin.harness.faults.history.History;
import io.evenjoin.harness.faults.history.Inspection;
import java.util.List;
import java.util.stream.Stream;

/** Each promise that a history is checked against. harness/README.md has their sources. */
public enum Promise {
    EXACT("a committed job holds exactly the true result", ResultChecks::wrongAfterCommit, StatementChecks::wrong),
    ALL_OR_NOTHING(
            "readers see nothing or a whole result",
            ResultChecks::partlyVisible,
            ReaderChecks::broken,
            RerunChecks::broken),
    ONE_WINNER("a result never changes unless it is overwritten", ResultChecks::changed, RaceChecks::wonTwice),
    DURABLE("a committed result survives", ResultChecks::lost, RerunChecks::withdrawn),
    SURVIVES_MINORITY(
            "a minority never fails a job, and running it again settles it",
            OutcomeChecks::failedWithoutCause,
            StatementChecks::commandFailed),
    REFUSES("a result over its limit is refused, and no other", OutcomeChecks::misjudgedSize),
    PATIENT("jobs wait while the only coordinator restarts", OutcomeChecks::failedByRestart),
    BOUNDED_DELAY("such a job takes at most twice its calm time plus 60 s", OutcomeChecks::late, StatementChecks::late),
    EXPLICIT_FAILURE(
            "too few machines is exit code 4 within two minutes, never a hang",
            OutcomeChecks::unclear,
            StatementChecks::hung),
    EVEN_LOAD("no worker has more than twice the average load", LoadChecks::uneven, LoadChecks::unevenStatements),
    GOES_ON("a statement does not wait for executors that are absent or held", LoadChecks::idleStatements),
    REJOINS("a machine that comes back serves again", found(Inspection.Subject.MACHINES_STILL_DOWN)),
    TIDY("abandoned staging files are removed", found(Inspection.Subject.ABANDONED_FILES)),
    DISCREET("the secret shows in no process list, log or manifest", found(Inspection.Subject.EXPOSED_SECRETS)),
    ONE_VERSION(
            "a result is of one version of its input, or the error is INPUT_CHANGED", StatementChecks::ofTwoVersions),
    NO_WORSE(
            "with the jar, Spark finishes whatever it finishes without, unless a rerun breaks a side's ties otherwise",
            StatementChecks::worseThanControl),
    TAKEN_OVER(
            "every join, and a write directly over it, are evenjoin's",
            StatementChecks::notOurs,
            StatementChecks::noneChosen);

    private interface Check {
        Stream<String> violations(History history);
    }

    private final String statement;

    @SuppressWarnings("ImmutableEnumChecker") // Every check is a pure function.
    private final List<Check> checks;

    Promise(String statement, Check... checks) {
        this.statement = statement;
        this.checks = List.of(checks);
    }

    public String statement() {
        return statement;
    }

    /** The evidence for each violation in the history. */
    public List<String> violations(History history) {
        return checks.stream()
                .flatMap(check -> check.violations(history))
                .distinct()
                .toList();
    }

    private static Check found(Inspection.Subject subject) {
        return history -> history.all(Inspection.class)
                .filter(inspection -> inspection.subject() == subject)
                .flatMap(inspection -> inspection.found().stream());
    }
}
