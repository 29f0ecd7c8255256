package io.evenjoin.cli.join;

import io.evenjoin.cli.console.Console;
import io.evenjoin.cli.console.Interruption;
import io.evenjoin.cli.console.ProgressDisplay;
import io.evenjoin.cli.session.Session;
import io.evenjoin.cli.session.SparkOptions;
import io.evenjoin.core.size.ResultLimit;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.write.SizeLimit;
import io.evenjoin.storage.commit.Output;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "explain",
        description = "Joins a sample of the rows, and shows a join's plan, its hot keys and its predicted size.",
        footer = "%nExample:%n  evenjoin explain clicks impressions --on device_id --how full")
public final class ExplainCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private JoinOptions join;

    @Mixin
    private SparkOptions sparkOptions;

    @Mixin
    private SizeOptions size;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            description = "Checks the predicted size against the free space there.")
    private Optional<String> out = Optional.empty();

    /** Options of {@code join} are accepted and ignored, so that changing one word explains any join. */
    @Option(names = "--overwrite", hidden = true)
    void ignoreOverwrite(boolean overwrite) {}

    @Option(names = "--out-table", hidden = true)
    void ignoreOutTable(String table) {}

    @Option(names = "--partition", hidden = true)
    void ignorePartition(List<String> values) {}

    @Option(names = "--indicator", hidden = true)
    void ignoreIndicator(boolean indicator) {}

    @Option(names = "--allow-unencrypted", hidden = true)
    void ignoreAllowUnencrypted(boolean allow) {}

    @Option(names = "--validate", hidden = true)
    void ignoreValidate(String cardinality) {}

    @Option(names = "--run-id", hidden = true)
    void ignoreRunId(String id) {}

    @Override
    public Integer call() throws Exception {
        Console console = Console.of(command);
        return Session.run(sparkOptions::settings, console::tell, session -> {
            Explanation explanation = Interruption.guard(() -> explain(session, console), session::stop);
            console.out().println(explanation.text());
            console.printSummary(explanation.json());
            return 0;
        });
    }

    private Explanation explain(Session session, Console console) throws Exception {
        try (ProgressDisplay progress = console.progress()) {
            progress.update("profile", 0);
            InputTables inputs = session.prepare(() -> InputTables.open(session.hadoop(), join));
            JoinQuery query = session.prepare(() -> inputs.query(session.spark()));
            size.requireStorable(query);
            PlannedJoin planned = session.prepare(() -> PlannedJoin.of(query.joined()));
            session.awaitWorkers(console::tell);
            PlannedJoin stored = size.isPacked() ? planned.packed() : planned;
            return new Explanation(
                    inputs,
                    planned.schema(),
                    session.monitor().runReading(() -> stored.predict(progress)),
                    size.isPacked() ? Optional.empty() : Optional.of(ceiling(session)));
        }
    }

    private ResultLimit ceiling(Session session) {
        SizeLimit given = size.limit(join.definition());
        return out.map(folder -> given.at(Output.folder(session.hadoop(), folder)))
                .orElseGet(() -> ResultLimit.ofRows(given.maxRows().orElse(Long.MAX_VALUE)));
    }
}
