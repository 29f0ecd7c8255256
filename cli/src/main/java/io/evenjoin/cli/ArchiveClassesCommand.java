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
        description = "Makes this installation start sooner. ./evenjoin and every node do so by themselves.",
        hidden = true)
final class ArchiveClassesCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws InterruptedException {
        Console console = Console.of(command);
        new ClassArchive(Installation.current()).ensure(console::tell);
        console.conclude(JsonSummary.withStatus("done"));
        return 0;
    }
}
