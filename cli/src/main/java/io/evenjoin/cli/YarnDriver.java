package io.evenjoin.cli;

import io.evenjoin.cli.console.Console;
import io.evenjoin.cli.session.SparkOptions;
import io.evenjoin.cli.yarn.CommandOutcome;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.yarn.api.ApplicationConstants.Environment;
import org.apache.hadoop.yarn.api.records.ContainerId;

/** The entry point in YARN's cluster mode. YARN starts it again if it fails, or if its machine is lost. */
public final class YarnDriver {
    private YarnDriver() {}

    public static void main(String[] args) throws IOException {
        System.setProperty(SparkOptions.IN_CONTAINER, "true");
        Configuration hadoop = new Configuration();
        Path file = new Path(System.getProperty(CommandOutcome.FILE));
        Optional<CommandOutcome> earlier = CommandOutcome.read(hadoop, file);
        CommandOutcome outcome = earlier.orElseGet(() -> run(args));
        if (earlier.isEmpty()) {
            outcome.write(hadoop, file);
        }
        if (outcome.exitCode() != 0) {
            throw new IllegalStateException("The command ended with exit code " + outcome.exitCode());
        }
    }

    private static CommandOutcome run(String[] args) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        Console console = new Console(new PrintWriter(out, true), new PrintWriter(err, true));
        int exitCode = Main.run(console.out(), console.err(), args);
        if (exitCode != 0 && attempt() > 1) {
            exitCode = console.fail(new EvenJoinException(
                    ErrorCode.COMMIT_UNKNOWN,
                    "YARN lost an earlier attempt of this command, which may have committed.",
                    "Run the same command again, which settles it."));
        }
        return new CommandOutcome(exitCode, out.toString(), err.toString());
    }

    private static int attempt() {
        return ContainerId.fromString(System.getenv(Environment.CONTAINER_ID.name()))
                .getApplicationAttemptId()
                .getAttemptId();
    }
}
