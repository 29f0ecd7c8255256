package io.evenjoin.cli.batch;

import io.evenjoin.cli.batch.BatchFile.Line;
import io.evenjoin.cli.console.Console;
import io.evenjoin.cli.console.Interruption;
import io.evenjoin.cli.console.JsonSummary;
import io.evenjoin.cli.join.JobOptions;
import io.evenjoin.cli.session.Session;
import io.evenjoin.cli.session.SparkOptions;
import io.evenjoin.cli.session.SparkSettings;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.ErrorKind;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.Units;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.spark.script.Checkpoint;
import io.evenjoin.spark.script.Script;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "batch",
        description = {
            "Runs many joins in one Spark application.",
            "It checks all jobs first. Jobs on the same tables and key share one join."
                    + " One job's failure does not stop the rest, and a second run redoes only what is not committed."
                    + " The exit code is the highest of the jobs'."
        },
        footer = """
                %nExample:
                  evenjoin batch tonight.txt --deadline 06:00 --cluster my-cluster

                where tonight.txt has the arguments of one join on each line:
                  # Attribution first.
                  /clicks /impressions --on device_id --how left --out /attributed \\
                      --where "left.clicked_at >= right.shown_at"
                  /clicks /users --left-on user --right-on id --out /named""")
public final class BatchCommand implements Callable<Integer> {
    /**
     * The fair scheduler gives a freed core back to the job that had it. Delay scheduling makes a job pass that core on
     * when its tasks prefer other workers, so that each job is spread over them all.
     */
    private static final Map<String, String> FAIR_SHARING = Map.of(
            "spark.scheduler.mode", "FAIR",
            "spark.locality.wait.process", "3s",
            "spark.locality.wait.legacyResetOnTaskLaunch", "true");

    private final Clock clock = Clock.system(ZoneId.systemDefault());
    private final ZonedDateTime start = ZonedDateTime.now(clock);
    private final Map<Integer, BatchJob> jobsByLine = new TreeMap<>();
    private final Map<Line, JobOptions> joins = new ConcurrentHashMap<>();

    /**
     * The checkpoint without {@code --checkpoint}: a temporary folder, which serves this command's own resubmissions.
     */
    private Path temporaryCheckpoint;

    /** The locked checkpoint. All of the batch's applications share it, so that no other batch can run between them. */
    private Optional<Checkpoint> openCheckpoint = Optional.empty();

    @Spec
    private CommandSpec command;

    @Parameters(
            paramLabel = "FILE",
            description = "A text file with the arguments of one join on each line, or SQL statements.")
    private Path file;

    @Option(
            names = "--jobs",
            paramLabel = "N",
            description = "How many jobs, or groups that share a join, run at once. By default, ${DEFAULT-VALUE}.")
    private int jobsAtOnce = 3;

    @Option(
            names = "--deadline",
            paramLabel = "HH:MM",
            description = "Shows the expected finish against this local time.")
    private Optional<LocalTime> deadlineTime = Optional.empty();

    /**
     * Gains a second run that skips the lines that are done, and appends nothing twice; the time saved was not
     * measured. It is off because only the user can say which runs are the same night. Give it, with a new folder each
     * night, whenever a batch may be run again. See journal/statements-in-a-batch.md.
     */
    @Option(
            names = "--checkpoint",
            paramLabel = "DIR",
            description =
                    "Records there which lines are done, so that a second run skips them. Give each night a new folder.")
    private Optional<String> checkpoint = Optional.empty();

    /**
     * Gains jobs that do not wait for their group, and results up to 4% smaller. It is off because sharing is faster:
     * 60 jobs took 48.8 s shared and 161.8 s apart. Turn it on to time a job by itself, or to rule sharing out as the
     * cause of a fault. See journal/shared-joins.md.
     */
    @Option(names = "--no-sharing", description = "Runs each job by itself, even if others join the same tables.")
    private boolean noSharing;

    /**
     * Gains a look at the groups before a night. Its saving is a guess: 3.2x where 2.7x was measured. It is off because
     * it runs no job. Turn it on to learn why a job does not share. See journal/shared-joins.md.
     */
    @Option(
            names = "--explain",
            description = "Shows which jobs would share a join, and the expected saving. Runs nothing.")
    private boolean explain;

    @Option(
            names = "--report",
            paramLabel = "FILE",
            description = "Writes an HTML page of the batch, and keeps it up to date.")
    private Optional<Path> report = Optional.empty();

    @Mixin
    private SparkOptions sparkOptions;

    @Override
    public Integer call() throws Exception {
        if (jobsAtOnce < 1) {
            throw new EvenJoinException(ErrorCode.BAD_OPTION, "--jobs is " + jobsAtOnce + ".", "Give 1 or more.");
        }
        Console console = Console.of(command);
        Optional<Deadline> deadline = deadlineTime.map(time -> Deadline.next(time, start));
        List<Line> lines = BatchFile.read(file).lines();
        temporaryCheckpoint = Files.createTempDirectory("evenjoin-batch");
        try {
            if (explain) {
                return explain(lines, console);
            }
            runAll(lines, console, deadline);
        } finally {
            openCheckpoint.ifPresent(Checkpoint::close);
            FileUtils.deleteQuietly(temporaryCheckpoint.toFile());
        }
        writeReport(console, deadline);

        jobsByLine.values().stream()
                .filter(job -> job.error().isPresent())
                .forEach(job -> console.tell(job.describe()));
        deadline.ifPresent(time -> console.tell("Ended " + time.against(ZonedDateTime.now(clock)) + "."));
        int exitCode = jobsByLine.values().stream()
                .mapToInt(BatchCommand::exitCode)
                .max()
                .orElse(0);
        console.printSummary(JsonSummary.withStatus(exitCode == 0 ? "committed" : "failed")
                .withUptime()
                .with("jobs", jobsByLine.values().stream().map(BatchJob::json).toList()));
        return exitCode;
    }

    private int explain(List<Line> lines, Console console) throws Exception {
        try (Session session = new Session(settings(lines))) {
            List<BatchJob> jobs = session.prepare(() -> validate(lines, session));
            session.awaitWorkers(console::tell);
            List<BatchPlan.Group> groups = BatchPlan.of(jobs);
            groups.forEach(group -> console.out().println(group.describe()));
            double speedup = BatchPlan.expectedSpeedup(groups);
            console.out()
                    .println(
                            "The batch should be %s times as fast as without sharing.".formatted(Units.ratio(speedup)));
            console.printSummary(JsonSummary.withStatus("explained")
                    .withRounded("expected_speedup", speedup)
                    .with("groups", groups.stream().map(BatchPlan.Group::json).toList()));
            return 0;
        }
    }

    /** Writes the HTML page, if one was asked for. A failure to write it does not stop the batch. */
    private void writeReport(Console console, Optional<Deadline> deadline) {
        report.ifPresent(page -> {
            try {
                new BatchPage(
                                file.getFileName().toString(),
                                List.copyOf(jobsByLine.values()),
                                start,
                                ZonedDateTime.now(clock),
                                deadline)
                        .writeTo(page);
            } catch (IOException failure) {
                console.tell("warning: Cannot write " + page + ": " + failure);
            }
        });
    }

    private SparkSettings settings(List<Line> lines) throws IOException {
        if (!hasStatements(lines)) {
            sparkOptions.runsOnlyJoins();
        }
        SparkSettings settings = sparkOptions.settings().with(FAIR_SHARING).with(Script.Settings());
        return hasStatements(lines) ? settings.withExtension().withWarehouse() : settings;
    }

    private static boolean hasStatements(List<Line> lines) {
        return lines.stream().anyMatch(line -> line.statement().isPresent());
    }

    private List<BatchJob> validate(List<Line> lines, Session session) throws IOException {
        Map<Integer, BatchJob> ended = new TreeMap<>(jobsByLine);
        ended.values().removeIf(BatchJob::needsResubmitting);
        if (openCheckpoint.isEmpty()) {
            openCheckpoint = Optional.of(new Checkpoint(
                    session.hadoop(),
                    checkpoint.orElse(temporaryCheckpoint.toUri().toString())));
        }
        if (!explain) {
            openCheckpoint.get().lock(Console.of(command)::tell);
        }
        return new BatchValidator(
                        session,
                        new BatchValidator.Options(!noSharing, openCheckpoint.get(), checkpoint.isPresent(), joins),
                        ended)
                .validate(lines);
    }

    /**
     * Runs all lines. If the cluster drops the application, as after a coordinator's power loss, a new application runs
     * the unfinished jobs.
     */
    private void runAll(List<Line> lines, Console console, Optional<Deadline> deadline) throws Exception {
        boolean dropped = runOnce(lines, console, deadline);
        for (int attempt = 2; dropped && attempt <= RetryPolicy.APPLICATION_ATTEMPTS; attempt++) {
            long rest = jobsByLine.values().stream()
                    .filter(BatchJob::needsResubmitting)
                    .count();
            console.tell("The cluster has dropped the batch. Submitting " + rest + " of its jobs again.");
            try {
                dropped = runOnce(lines, console, deadline);
            } catch (Exception failure) {
                // Some jobs may be committed by now, so report each line's outcome instead of one error.
                console.tell(JobFailures.of(failure).problem());
                break;
            }
        }
        if (dropped) {
            EvenJoinException error =
                    new EvenJoinException(ErrorCode.JOB_FAILED, "The cluster has dropped the batch.", "Run it again.");
            jobsByLine.values().forEach(job -> job.failIfWaiting(error));
        }
    }

    /** Runs the lines in the first application that starts. Returns whether the cluster dropped it before all had finished. */
    private boolean runOnce(List<Line> lines, Console console, Optional<Deadline> deadline) throws Exception {
        AtomicBoolean interrupted = new AtomicBoolean();
        return Session.run(
                () -> settings(lines),
                console::tell,
                session -> Interruption.guard(
                        () -> {
                            console.tell("Checking " + lines.size() + " jobs");
                            List<BatchJob> jobs = session.prepare(() -> validate(lines, session));
                            session.awaitWorkers(console::tell);
                            jobs.forEach(job -> jobsByLine.put(job.line(), job));
                            new BatchRunner(session, jobs, console, clock, deadline)
                                    .run(jobsAtOnce, () -> writeReport(console, deadline));
                            if (interrupted.get()) {
                                EvenJoinException error = new EvenJoinException(
                                        ErrorCode.INTERRUPTED,
                                        "A signal stopped the batch before this job.",
                                        "Run it again.");
                                jobs.forEach(job -> job.failIfWaiting(error));
                            }
                            return session.isLost() && jobs.stream().anyMatch(BatchJob::needsResubmitting);
                        },
                        () -> {
                            interrupted.set(true);
                            session.stop();
                        }));
    }

    private static int exitCode(BatchJob job) {
        return job.state() instanceof BatchJob.Done
                ? 0
                : job.error()
                        .map(error -> error.code().kind())
                        .orElse(ErrorKind.RETRYABLE)
                        .exitCode();
    }
}
