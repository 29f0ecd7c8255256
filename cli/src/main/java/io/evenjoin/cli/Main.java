package io.evenjoin.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.cli.batch.BatchCommand;
import io.evenjoin.cli.cluster.ClusterCommand;
import io.evenjoin.cli.cluster.NodeCommand;
import io.evenjoin.cli.console.Console;
import io.evenjoin.cli.console.UsageErrors;
import io.evenjoin.cli.generate.GenerateCommand;
import io.evenjoin.cli.join.ExplainCommand;
import io.evenjoin.cli.join.JoinCommand;
import io.evenjoin.cli.report.ReportCommand;
import io.evenjoin.cli.session.ClassPreloader;
import io.evenjoin.cli.session.SparkOptions;
import io.evenjoin.cli.session.SparkSettings;
import io.evenjoin.cli.sql.SqlCommand;
import io.evenjoin.cli.verify.VerifyCommand;
import io.evenjoin.cli.yarn.YarnSubmission;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/**
 * The entry point of the command line. Every command prints messages on stderr, and ends stdout with one line of JSON,
 * also on failure.
 */
@Command(
        name = "evenjoin",
        description = "Joins two huge Parquet tables, however skewed, and commits the exact result.",
        scope = ScopeType.INHERIT,
        mixinStandardHelpOptions = true,
        versionProvider = Main.Version.class,
        sortOptions = false,
        usageHelpAutoWidth = true)
public final class Main {
    /** Each of Hadoop's shutdown hooks waits 30 s for a name node that is gone. */
    private static final long EXIT_TIMEOUT_SECONDS = 15;

    private Main() {}

    public static void main(String[] args) {
        PrintWriter err = new PrintWriter(System.err, true, UTF_8);
        if (args.length > 0 && Set.of("demo", "join", "explain", "sql", "batch").contains(args[0])) {
            ClassPreloader.begin();
            Console.silenceLibraries();
        }
        int exitCode = run(new PrintWriter(System.out, true, UTF_8), err, args);
        if (exitCode != 0) {
            CompletableFuture.delayedExecutor(EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS, Runnable::run)
                    .execute(() -> Runtime.getRuntime().halt(exitCode));
        }
        System.exit(exitCode);
    }

    /** Runs one command and returns its exit code. */
    public static int run(PrintWriter out, PrintWriter err, String... args) {
        Console console = new Console(out, err);
        try {
            UsageErrors.requireDecoded(List.of(args));
            return parserFor(args)
                    .setOut(out)
                    .setErr(err)
                    .setCaseInsensitiveEnumValuesAllowed(true)
                    .setExpandAtFiles(false)
                    .setParameterExceptionHandler((failure, ignored) -> console.fail(UsageErrors.of(failure)))
                    .setExecutionExceptionHandler((failure, command, parsed) -> console.fail(JobFailures.of(failure)))
                    .setExecutionStrategy(parsed -> requirePrinted(execute(parsed, console), parsed, console))
                    .execute(args);
        } catch (EvenJoinException | VirtualMachineError | LinkageError failure) {
            return console.fail(JobFailures.of(failure));
        }
    }

    /** Builds the parser. A join gets only its own options, because loading those of all commands takes 0.1 s. */
    private static CommandLine parserFor(String... args) {
        CommandLine parser = new CommandLine(new Main());
        boolean isJoin = args.length > 0 && args[0].equals("join");
        (isJoin ? List.of(JoinCommand.class) : commands()).forEach(parser::addSubcommand);
        return parser;
    }

    private static List<Class<?>> commands() {
        return List.of(
                DemoCommand.class,
                JoinCommand.class,
                ExplainCommand.class,
                SqlCommand.class,
                VerifyCommand.class,
                ReportCommand.class,
                GenerateCommand.class,
                BatchCommand.class,
                ClusterCommand.class,
                NodeCommand.class,
                CompletionCommand.class,
                CommandLine.HelpCommand.class,
                ArchiveClassesCommand.class);
    }

    /** Runs the command here, or in YARN's cluster mode has {@link YarnDriver} run it. */
    private static int execute(ParseResult parsed, Console console) {
        try {
            Optional<SparkSettings> remote = SparkOptions.forClusterMode(parsed);
            if (remote.isPresent()) {
                return new YarnSubmission(remote.get(), console).run(YarnDriver.class, parsed.originalArgs());
            }
        } catch (Exception failure) {
            return console.fail(JobFailures.of(failure));
        }
        return new CommandLine.RunLast().execute(parsed);
    }

    /** The rows of {@code sql} exist only on stdout. The exit code of a command that has committed must still say so. */
    private static int requirePrinted(int exitCode, ParseResult parsed, Console console) {
        boolean isQuery =
                parsed.hasSubcommand() && parsed.subcommand().commandSpec().userObject() instanceof SqlCommand;
        if (exitCode != 0 || !isQuery || !console.out().checkError()) {
            return exitCode;
        }
        return console.fail(new EvenJoinException(
                ErrorCode.JOB_FAILED,
                "Not all of the answer could be written to stdout.",
                "See to it that its disk has room, or that its reader takes all, and run the query again."));
    }

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"evenjoin " + Main.class.getPackage().getImplementationVersion()};
        }
    }
}
