package io.evenjoin.cli.batch;

import io.evenjoin.cli.join.JoinJob;
import io.evenjoin.cli.session.Session;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.script.Footprint;
import io.evenjoin.spark.script.LineRecord;
import io.evenjoin.spark.script.Statement;
import io.evenjoin.spark.script.StatementRun;
import io.evenjoin.spark.sql.JoinStatement;
import io.evenjoin.spark.write.StagedJoin;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.commons.io.function.Uncheck;

/**
 * An SQL statement. If it writes the rows of a join, it is a job like any other. Otherwise Spark computes its rows,
 * with our extension.
 */
final class StatementWork implements Work {
    private final Statement statement;
    private final Session session;
    private final boolean isRecorded;
    private volatile boolean isDone;
    private volatile Optional<Footprint> analysed = Optional.empty();
    private volatile StatementRun run;
    private volatile Optional<JoinWork> join = Optional.empty();

    StatementWork(Statement statement, Session session) throws IOException {
        this.statement = statement;
        this.session = session;
        isRecorded = statement.record().isDone();
        isDone = isRecorded;
    }

    @Override
    public String out() {
        return statement.target();
    }

    @Override
    public Footprint footprint() {
        return analysed.orElse(statement.footprint());
    }

    @Override
    public boolean analyse() {
        try {
            if (analysed.isEmpty()) {
                analysed = Optional.of(
                        isDone || changesOnlyCatalog()
                                ? statement.footprint()
                                : statement.plan().footprint());
            }
            return true;
        } catch (Exception tooEarly) { // Scala throws checked exceptions without declaring them.
            // If the failure lasts until the statement's turn, it is reported then.
            return false;
        }
    }

    @Override
    public LineRecord record() {
        return statement.record();
    }

    @Override
    public boolean isRecorded() {
        return isRecorded;
    }

    @Override
    public boolean changesOnlyCatalog() {
        return statement.changesOnlyCatalog();
    }

    @Override
    public boolean wasCommitted() {
        return isDone || join.filter(JoinWork::wasCommitted).isPresent();
    }

    @Override
    public Optional<JoinWork> join() {
        return join.filter(any -> !isDone);
    }

    @Override
    public String whyNoJoin() {
        return run.join().fold(reason -> reason, any -> "");
    }

    @Override
    public void plan() {
        Uncheck.run(statement.record()::requireSameAsBegun);
        if (!isDone) {
            join = Optional.empty();
            run = statement.plan();
            analysed = Optional.of(run.footprint());
            run.check();
            join = run.join()
                    .fold(
                            reason -> Optional.empty(),
                            found -> Optional.of(new JoinWork(jobOf(found), run.ownSetting())));
        }
    }

    @Override
    public void begin() {
        isDone = isDone || (!wasCommitted() && !run.begin());
    }

    @Override
    public Outcome run(JoinProgress progress, AtomicReference<StagedJoin> staged) {
        if (isDone) {
            statement.endCommit(session.hadoop());
            return new Outcome(Optional.empty(), true);
        }
        if (join.isEmpty()) {
            progress.update("in Spark", 0);
            run.runInSpark(session.monitor(), progress);
            return new Outcome(Optional.empty(), false);
        }
        Outcome outcome = run.inSession(() -> join.get().run(progress, staged));
        run.finish(outcome.join().orElseThrow().committed().manifest());
        return outcome;
    }

    private JoinJob jobOf(JoinStatement planned) {
        JoinJob.Source source = new JoinJob.Source(
                planned.spark(),
                planned.inputs(),
                planned.inputBytes(),
                planned::planned,
                planned::output,
                progress -> {},
                run::beforeCommit);
        return new JoinJob(source, planned.request(), run.baseline(), session.monitor(), () -> {
            run = statement.plan();
            return jobOf(run.join().toOption().get());
        });
    }
}
