package io.evenjoin.cli;

import io.evenjoin.cli.console.Console;
import io.evenjoin.cli.console.JsonSummary;
import io.evenjoin.cluster.layout.ClassArchive;
import io.evenjoin.cluster.layout.Installation;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "archive-classes",
        description =
                "Creates the class-data archive that speeds up start-up. The launcher and nodes run it as needed.",
        hidden = true)
final class ArchiveClassesCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws InterruptedException {
        Console console = Console.of(command);
        ClassArchive archive = new ClassArchive(Installation.current());
        archive.ensure(console::tell);
        archive.ensureOwnClasses();
        console.printSummary(JsonSummary.withStatus("done"));
        return 0;
    }
}
