package io.evenjoin.harness.faults.client;

import io.evenjoin.harness.faults.history.Job;
import io.evenjoin.harness.faults.history.LoggedLoads;
import io.evenjoin.harness.faults.history.Request;
import io.evenjoin.harness.faults.history.SubmitMode;
import io.evenjoin.harness.faults.schedule.InjectionPoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A submitted join. */
public final class RunningJob {
    private final Client client;
    private final RunningCommand command;
    private final CompletableFuture<List<Job>> jobs;

    /** Only a batch has several requests. Each becomes a job of its own in the history. */
    public RunningJob(String name, int episode, Client client, List<Request> requests, Path logFolder)
            throws IOException {
        this.client = client;
        ProcessBuilder submit = client.submit(requests, logFolder.resolve(name + ".batch"));
        EventLog events = new EventLog(logFolder.resolve(name + ".events").toAbsolutePath());
        SubmitMode mode = requests.get(0).mode();
        if (mode.commandLine()) {
            submit.command().addAll(Client.options(events.settings()));
        }
        command = new RunningCommand(submit, RunningCommand.PROGRESS, logFolder.resolve(name));
        jobs = command.outcome()
                .thenApply(outcome -> IntStream.range(0, requests.size())
                        .mapToObj(i -> new Job(
                                name,
                                episode,
                                client.name(),
                                requests.get(i),
                                outcome.span(),
                                outcome.stages(),
                                outcome.reply().ofLine(i + 1),
                                outcome.reply().ofLine(i + 1).committed()
                                        ? loads(events, mode, i + 1)
                                        : LoggedLoads.NONE))
                        .toList());
    }

    private static LoggedLoads loads(EventLog events, SubmitMode mode, int line) {
        if (mode == SubmitMode.BATCH) {
            return events.loadsOfLine(line);
        }
        return mode.commandLine() ? events.loads() : LoggedLoads.NONE;
    }

    public String client() {
        return client.name();
    }

    public void await(InjectionPoint point) {
        command.await(point);
    }

    public CompletableFuture<List<Job>> jobs() {
        return jobs;
    }
}
