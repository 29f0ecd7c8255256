package io.evenjoin.cli.join;

import io.evenjoin.cli.console.Console;
import io.evenjoin.cli.console.Interruption;
import io.evenjoin.cli.console.ProgressDisplay;
import io.evenjoin.cli.session.Session;
import io.evenjoin.cli.session.SparkOptions;
import io.evenjoin.spark.stage.Timeline;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "join",
        description = "Joins two Parquet tables and commits the result, all at once or not at all.",
        footer = """
                %nExamples:
                  evenjoin join clicks impressions --on device_id --how full --out joined
                  evenjoin join clicks impressions --on device_id --how left --out recent \\
                      --where "left.at BETWEEN right.at AND right.at + INTERVAL 1 HOUR"
                  evenjoin join /clicks /users --left-on user,site --right-on id,site \\
                      --select left.*,right.name --out /named --cluster my-cluster

                Exit codes: 0 committed, 2 bad usage or input, 3 refused as too large,
                4 failed and safe to retry, 5 outcome unknown (run it again to settle it).""")
public final class JoinCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private JobOptions job;

    @Mixin
    private SparkOptions sparkOptions;

    @Override
    public Integer call() throws Exception {
        Console console = Console.of(command);
        return Session.run(sparkOptions::settings, console::tell, session -> {
            JoinSummary summary = Interruption.guard(() -> join(session, console), session::stop);
            console.tell(summary.sentence());
            console.printSummary(summary.json());
            return 0;
        });
    }

    private JoinSummary join(Session session, Console console) throws Exception {
        try (ProgressDisplay progress = console.progress()) {
            progress.update("start", 0);
            JoinJob prepared = EarlyPlan.prepare(job, session, console::tell);
            Timeline.countFrom(
                    session.spark().sparkContext(),
                    Instant.now()
                            .minusMillis(ManagementFactory.getRuntimeMXBean().getUptime()));
            return prepared.runToTheEnd(progress);
        }
    }
}
