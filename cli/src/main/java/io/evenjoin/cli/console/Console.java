package io.evenjoin.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.core.error.EvenJoinException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import picocli.CommandLine.Model.CommandSpec;

/** A command's two voices: stderr for the person, and stdout, whose last line is JSON, for the scheduler. */
public record Console(PrintWriter out, PrintWriter err) {
    private static final boolean SHOWS_STACK_TRACES = System.getenv("EVENJOIN_LOG") != null;

    public static Console of(CommandSpec command) {
        return new Console(command.commandLine().getOut(), command.commandLine().getErr());
    }

    /** Some of Spark's threads print stack traces past its log, as when it stops under them. */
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

    public void conclude(JsonSummary summary) {
        out.println(summary.toJson());
    }

    /** Reports the error in both voices, and returns its exit code. */
    public int fail(EvenJoinException error) {
        if (SHOWS_STACK_TRACES) {
            error.printStackTrace(err);
        }
        tell("error: " + error.problem());
        tell(error.remedy().indent("error: ".length()).stripTrailing());
        conclude(JsonSummary.of(error));
        return error.code().kind().exitCode();
    }
}
