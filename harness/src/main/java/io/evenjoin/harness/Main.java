package io.evenjoin.harness;

import io.evenjoin.harness.bench.BenchCommand;
import io.evenjoin.harness.bench.GiantKeysCommand;
import io.evenjoin.harness.bench.LogsCommand;
import io.evenjoin.harness.bench.PipelinesCommand;
import io.evenjoin.harness.bench.QueriesCommand;
import io.evenjoin.harness.bench.SweepCommand;
import io.evenjoin.harness.faults.FaultsCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code harness/run}. */
@Command(
        name = "harness/run",
        description = "Drives evenjoin from outside, as a user would.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            BenchCommand.class,
            LogsCommand.class,
            SweepCommand.class,
            GiantKeysCommand.class,
            PipelinesCommand.class,
            QueriesCommand.class,
            FaultsCommand.class,
            HelpCommand.class
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Main())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }
}
