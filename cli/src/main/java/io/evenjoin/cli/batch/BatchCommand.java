package io.evenjoin.cli.batch;

import io.evenjoin.cli.console.Console;
import io.evenjoin.cli.console.Interruption;
import io.evenjoin.cli.console.Summary;
import io.evenjoin.cli.session.Session;
import io.evenjoin.cli.session.SparkOptions;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.ErrorKind;
import io.evenjoin.core.error.EvenJoinException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "batch",
        description = {
            "Runs a night's joins in one warm application.",
            "It checks all jobs first. One job's failure does not stop the rest, and a second run redoes only what is not committed. The exit code is the highest of the jobs'."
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
    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "FILE", description = "The jobs.")
    private Path file;

    @Option(names = "--jobs", paramLabel = "N", description = "How many run at once. By default, ${DEFAULT-VALUE}.")
    private int jobsAtOnce = 3;

    @Option(
            names = "--deadline",
            paramLabel = "HH:MM",
            description = "Shows the expected finish against this local time.")
    private Optional<LocalTime> deadline = Optional.empty();

    @Mixin
    private SparkOptions sparkOptions;

    @Override
    public Integer call() throws Exception {
        if (jobsAtOnce < 1) {
            throw new EvenJoinException(ErrorCode.BAD_OPTION, "--jobs is " + jobsAtOnce + ".", "Give 1 or more.");
        }
        Console console = Console.of(command);
        BatchFile batch = BatchFile.read(file);
        try (Session session = new Session(sparkOptions.settings().with(Map.of("spark.scheduler.mode", "FAIR")))) {
            List<BatchJob> jobs = Interruption.guard(() -> run(batch, session, console), session::stop);
            int exitCode = jobs.stream().mapToInt(BatchCommand::exitCode).max().orElse(0);
            console.conclude(Summary.withStatus(exitCode == 0 ? "committed" : "failed")
                    .withUptime()
                    .with("jobs", jobs.stream().map(BatchJob::json).toList()));
            return exitCode;
        }
    }

    private List<BatchJob> run(BatchFile batch, Session session, Console console) throws Exception {
        console.tell("Checking " + batch.lines().size() + " jobs");
        List<BatchJob> jobs = session.prepare(() -> Preflight.of(batch, session));
        session.awaitWorkers(console::tell);
        new Night(jobs, console, Clock.system(ZoneId.systemDefault()), deadline)
                .run(session.spark().sparkContext(), jobsAtOnce);
        return jobs;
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
