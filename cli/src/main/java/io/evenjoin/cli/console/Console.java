package io.evenjoin.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.core.error.EvenJoinException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import picocli.CommandLine.Model.CommandSpec;

/** A command's output. Messages and progress go to stderr. Results go to stdout, whose last line is JSON. */
public record Console(PrintWriter out, PrintWriter err) {
    private static final boolean SHOWS_STACK_TRACES = System.getenv("EVENJOIN_LOG") != null;

    public static Console of(CommandSpec command) {
        return new Console(command.commandLine().getOut(), command.commandLine().getErr());
    }

    /**
     * Discards {@code System.err}, because some of Spark's threads bypass the log and print stack traces there, as when
     * Spark stops.
     */
    public static void silenceLibraries() {
        if (!SHOWS_STACK_TRACES) {
            System.setErr(new PrintStream(OutputStream.nullOutputStream(), false, UTF_8));
        }
    }

    public void tell(String message) {
        err.println(message);
    }

    public ProgressDisplay progress() {
        return new ProgressDisplay(err, ProgressDisplay.Style.ofStderr(), System::nanoTime);
    }

    public void printSummary(JsonSummary summary) {
        out.println(summary.toJson());
    }

    /** Prints the error as text and as JSON, and returns its exit code. */
    public int fail(EvenJoinException error) {
        if (SHOWS_STACK_TRACES) {
            error.printStackTrace(System.err);
        }
        tell("error: " + error.problem());
        tell(error.remedy().indent("error: ".length()).stripTrailing());
        printSummary(JsonSummary.of(error));
        return error.code().kind().exitCode();
    }
}
