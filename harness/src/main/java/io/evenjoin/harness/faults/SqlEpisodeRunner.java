package io.evenjoin.harness.faults;

import io.evenjoin.harness.faults.client.Background;
import io.evenjoin.harness.faults.client.ResultReader;
import io.evenjoin.harness.faults.client.RunningCommand;
import io.evenjoin.harness.faults.client.RunningCommand.Outcome;
import io.evenjoin.harness.faults.client.SqlClient;
import io.evenjoin.harness.faults.client.SqlReference;
import io.evenjoin.harness.faults.client.SqlReference.Clicks;
import io.evenjoin.harness.faults.client.Store;
import io.evenjoin.harness.faults.history.Execution;
import io.evenjoin.harness.faults.history.Fault;
import io.evenjoin.harness.faults.history.FaultKind;
import io.evenjoin.harness.faults.history.Fingerprint;
import io.evenjoin.harness.faults.history.Frontend;
import io.evenjoin.harness.faults.history.LoggedLoads;
import io.evenjoin.harness.faults.history.Read;
import io.evenjoin.harness.faults.history.Recorder;
import io.evenjoin.harness.faults.history.Sink;
import io.evenjoin.harness.faults.history.Span;
import io.evenjoin.harness.faults.history.SqlRequest;
import io.evenjoin.harness.faults.schedule.InjectionPoint;
import io.evenjoin.harness.faults.schedule.PlannedFault;
import io.evenjoin.harness.faults.schedule.Sql;
import io.evenjoin.harness.faults.schedule.SqlEpisode;
import io.evenjoin.harness.faults.schedule.SqlEpisode.Crash;
import io.evenjoin.harness.faults.schedule.SqlEpisode.Run;
import io.evenjoin.harness.faults.schedule.SqlScenario;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs an episode of {@code faults sql} and records it. It judges nothing.
 *
 * <pre>
 *   with evenjoin   |-- profile -- route -- join --|
 *   the control                                        |-- profile -- route -- join --|
 *   the same fault                           X=====X                            X=====X
 *   a reader        ................................ audit                              audit
 * </pre>
 */
record SqlEpisodeRunner(
        Cluster cluster,
        SqlClient client,
        SqlReference reference,
        Recorder recorder,
        Path logFolder,
        SqlEpisode episode) {
    /** Spark lists many partitions in a job of their own, which takes at least this long to start. */
    private static final Duration SLOW_LISTING = Duration.ofMillis(200);

    /** Returns whether evenjoin's cluster became healthy again. */
    boolean run() throws IOException, InterruptedException, SQLException {
        System.err.println(episode);
        boolean changing = episode.scenario() == SqlScenario.CHANGING_INPUT;
        String clicks = changing ? ownClicks() : Store.CLICKS;
        List<Fingerprint> expected = changing ? putVersions() : reference.answers(episode.sql(), Clicks.USUAL);
        for (Run run : episode.runs()) {
            String out = (episode.sql().sink() == Sink.S3_APPEND ? Store.IN_BUCKET : "")
                    + "result-%d-%d".formatted(episode.number(), episode.runs().indexOf(run));
            SqlRequest request = request(run, episode.sql(), clicks, out, expected);
            if (request.sink().hasOldRows()) {
                cluster.store()
                        .put(
                                reference.oldRows(),
                                Store.RESULTS + "/" + out,
                                cluster.setup().workers().size());
            }
            if (episode.crash().isPresent()) {
                executeWithCrash(run, request, episode.crash().get());
            } else {
                execute(run, request, "");
            }
            if (request.sink().stores()) {
                cluster.store().discard(request.out());
            }
            if (run.frontend() == Frontend.SQL_COMMAND
                    && !recorder.record(cluster.awaitHealthy(0)).found().isEmpty()) {
                return false;
            }
        }
        return true;
    }

    private SqlRequest request(Run run, Sql sql, String clicks, String out, List<Fingerprint> expected) {
        String folder = sql.sink().writesOwnPartition() ? out + "/" + Store.PARTITION : out;
        return new SqlRequest(
                run.frontend(),
                sql.sink(),
                clicks,
                folder,
                sql.queries(),
                sql.mayDiffer(),
                episode.settings(),
                expected);
    }

    /** As the docs say, a statement is run again unless all its rows are there. */
    private void executeWithCrash(Run run, SqlRequest request, Crash crash)
            throws IOException, InterruptedException, SQLException {
        Runnable cancel = request.sink() == Sink.S3_APPEND
                ? killDriverAtFirstFile(request.out())
                : cluster.machines().insteadOfRename(crash.rename(), this::killDriver);
        Optional<Read> left = execute(run, request, "");
        cancel.run();
        if (!left.map(Read::rows).equals(Optional.of(request.expected().get(0)))) {
            execute(
                    run,
                    request(
                            run,
                            crash.next(),
                            request.clicks(),
                            request.out(),
                            reference.answers(crash.next(), Clicks.USUAL)),
                    "-next");
        }
    }

    /** An object store has no renames to aim at. Returns what cancels the kill. */
    private Runnable killDriverAtFirstFile(String out) {
        AtomicBoolean cancelled = new AtomicBoolean();
        CompletableFuture<?> watch = Background.start(() -> {
            while (!cancelled.get() && cluster.store().list(out, Duration.ZERO).isEmpty()) {
                Thread.sleep(2);
            }
            if (!cancelled.get()) {
                killDriver();
            }
            return out;
        });
        return () -> {
            cancelled.set(true);
            watch.join();
        };
    }

    private void killDriver() {
        List<String> driver = List.of(Execution.CLIENT);
        recorder.record(new Fault(FaultKind.KILL, driver, Span.since(System.currentTimeMillis())));
        cluster.machines().inject(FaultKind.KILL, driver).run();
    }

    /** Returns the audit of what the statement has stored. */
    private Optional<Read> execute(Run run, SqlRequest request, String logSuffix)
            throws IOException, InterruptedException {
        client.stock().awaitIdle();
        ResultReader reader = new ResultReader(cluster.store(), request.out(), recorder, SLOW_LISTING);
        Path log = logFolder.resolve(request.out().replace('/', '-') + "-" + run.frontend() + logSuffix);
        RunningCommand command = client.submit(request, log);
        List<CompletableFuture<?>> beside = new ArrayList<>();
        run.plannedFaults().forEach(planned -> beside.add(Background.start(() -> inject(planned, command))));
        if (request.sink().ourWrite() && !request.sink().hasOldRows() && run.frontend() != Frontend.CONTROL) {
            beside.add(Background.start(() -> reader.pollUntil(command.outcome()::isDone)));
        }

        Execution execution =
                recorder.record(execution(request, command.outcome().join(), log));
        System.err.printf(
                "  %s %s: exit code %d after %.0f s%n",
                run.frontend(),
                run.plannedFaults(),
                execution.reply().exitCode(),
                execution.span().seconds());
        beside.forEach(CompletableFuture::join);
        return request.sink().stores() ? Optional.of(reader.audit()) : Optional.empty();
    }

    private Execution execution(SqlRequest request, Outcome outcome, Path log) {
        List<String> stdout = outcome.stdout();
        List<String> rows = stdout.size() < 2 ? List.of() : stdout.subList(1, stdout.size() - 1);
        return new Execution(
                episode.number(),
                episode.sql().toString(),
                request,
                outcome.span(),
                outcome.stages(),
                outcome.reply(),
                Fingerprint.ofReport(rows),
                outcome.reply().committed() ? SqlClient.eventLog(log).loads() : LoggedLoads.NONE);
    }

    private Fault inject(PlannedFault planned, RunningCommand command) throws IOException, InterruptedException {
        command.await(planned.point());
        Thread.sleep(planned.delay().toMillis());
        long startMillis = System.currentTimeMillis();
        if (episode.scenario() == SqlScenario.CHANGING_INPUT) {
            cluster.store().moveFiles(ownClicks() + "-next", ownClicks());
        } else {
            Runnable undo = cluster.machines().inject(planned.kind(), planned.machines());
            if (planned.hold().equals(PlannedFault.LASTING)) {
                command.await(InjectionPoint.DONE);
            } else {
                Thread.sleep(planned.hold().toMillis());
            }
            undo.run();
        }
        return recorder.record(new Fault(planned.kind(), planned.machines(), Span.since(startMillis)));
    }

    /** Stores the input that will be replaced, and its replacement. Returns the true result of each. */
    private List<Fingerprint> putVersions() throws IOException, SQLException {
        Clicks next = episode.runs().get(0).plannedFaults().get(0).kind() == FaultKind.SHORTEN_INPUT
                ? Clicks.SHORTER
                : Clicks.SAME_LENGTH;
        int workers = cluster.setup().workers().size();
        cluster.store().put(reference.folderOf(Clicks.ORIGINAL), ownClicks(), workers);
        cluster.store().put(reference.folderOf(next), ownClicks() + "-next", workers);
        return List.of(
                reference.answers(episode.sql(), Clicks.ORIGINAL).get(0),
                reference.answers(episode.sql(), next).get(0));
    }

    private String ownClicks() {
        return Store.CLICKS + "-" + episode.number();
    }
}
