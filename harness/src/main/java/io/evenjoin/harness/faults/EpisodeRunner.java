package io.evenjoin.harness.faults;

import io.evenjoin.harness.faults.client.Background;
import io.evenjoin.harness.faults.client.Reference;
import io.evenjoin.harness.faults.client.ResultReader;
import io.evenjoin.harness.faults.client.RunningJob;
import io.evenjoin.harness.faults.history.Fault;
import io.evenjoin.harness.faults.history.Job;
import io.evenjoin.harness.faults.history.Read;
import io.evenjoin.harness.faults.history.Recorder;
import io.evenjoin.harness.faults.history.Span;
import io.evenjoin.harness.faults.schedule.Episode;
import io.evenjoin.harness.faults.schedule.InjectionPoint;
import io.evenjoin.harness.faults.schedule.PlannedFault;
import io.evenjoin.harness.faults.schedule.Scenario;
import io.evenjoin.harness.faults.schedule.Submission;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;

/**
 * Runs an episode and records it. It judges nothing: that is left to the checker.
 *
 * <pre>
 *   first job     |-- profile -- route -- join -- pad -- commit --|                 |- again, if it failed -|
 *   other jobs       |-- wait their turn ---------------------------|-- ... --|
 *   a fault                           X======== lasting ======================X
 *   readers       ................................................................................ audit
 * </pre>
 */
record EpisodeRunner(Cluster cluster, Reference reference, Recorder recorder, Path logFolder, Episode episode) {
    private static final Duration LEASE = Duration.ofMinutes(1);

    /** Returns whether the cluster became healthy again. */
    boolean run() throws IOException, InterruptedException {
        CountDownLatch over = new CountDownLatch(1);
        List<CompletableFuture<Read>> readers = episode.outs().stream()
                .map(out -> new ResultReader(cluster.store(), out, recorder))
                .map(reader -> Background.start(() -> reader.pollUntil(() -> over.getCount() == 0)))
                .toList();
        try {
            List<Job> jobs = runUnderFaults();
            if (episode.scenario() == Scenario.HIDDEN_INPUT) {
                cluster.spreadInput();
            }
            boolean healthy = episode.plannedFaults().isEmpty()
                    || recorder.record(cluster.awaitHealthy()).found().isEmpty();
            if (healthy) {
                settle(jobs);
            }
            return healthy;
        } finally {
            over.countDown();
            readers.forEach(CompletableFuture::join);
        }
    }

    private List<Job> runUnderFaults() throws IOException, InterruptedException {
        List<List<String>> targets = new ArrayList<>();
        for (PlannedFault planned : episode.plannedFaults()) {
            targets.add(cluster.resolve(planned.machines()));
        }
        RunningJob first = submit(episode.submissions().get(0), "");
        CompletableFuture<List<RunningJob>> jobs = Background.start(() -> submitOthersBehind(first));
        List<CompletableFuture<Fault>> faults = IntStream.range(0, targets.size())
                .mapToObj(i ->
                        Background.start(() -> inject(episode.plannedFaults().get(i), targets.get(i), first, jobs)))
                .toList();
        first.await(InjectionPoint.PROFILE);
        recorder.record(cluster.inspectProcessList());
        List<Job> ended =
                jobs.join().stream().flatMap(job -> finish(job).stream()).toList();
        faults.forEach(CompletableFuture::join);
        return ended;
    }

    /** Jobs take turns. The first must have the first turn, or the others would be over before its faults. */
    private List<RunningJob> submitOthersBehind(RunningJob first) throws IOException, InterruptedException {
        first.await(episode.scenario() == Scenario.OVERWRITE_RACE ? InjectionPoint.START : InjectionPoint.PROFILE);
        if (episode.scenario() == Scenario.TAKEOVER) {
            PlannedFault fault = episode.plannedFaults().get(0);
            first.await(fault.point());
            Thread.sleep(fault.delay().plus(LEASE).toMillis());
        }
        List<RunningJob> jobs = new ArrayList<>(List.of(first));
        for (Submission submission :
                episode.submissions().subList(1, episode.submissions().size())) {
            jobs.add(submit(submission, ""));
        }
        return jobs;
    }

    private Fault inject(
            PlannedFault planned, List<String> targets, RunningJob first, CompletableFuture<List<RunningJob>> jobs)
            throws InterruptedException {
        first.await(planned.point());
        Thread.sleep(planned.delay().toMillis());
        long startMillis = System.currentTimeMillis();
        Runnable undo = cluster.machines().inject(planned.kind(), targets);
        if (planned.hold().equals(PlannedFault.LASTING)) {
            jobs.join().stream()
                    .filter(job -> !targets.contains(job.client()))
                    .forEach(job -> job.await(InjectionPoint.DONE));
        } else {
            Thread.sleep(planned.hold().toMillis());
        }
        undo.run();
        return recorder.record(new Fault(planned.kind(), targets, Span.since(startMillis)));
    }

    /** Runs a job again after a failure or an unknown outcome, as the docs advise, and sometimes after a success. */
    private void settle(List<Job> jobs) throws IOException, InterruptedException {
        for (Submission submission : episode.submissions()) {
            for (String out : submission.outs()) {
                new ResultReader(cluster.store(), out, recorder).audit();
            }
            boolean settled = jobs.stream()
                    .filter(job -> job.client().equals(submission.client()))
                    .allMatch(job -> job.reply().settled());
            if (!settled
                    || (episode.repeated()
                            && submission.equals(episode.submissions().get(0)))) {
                finish(submit(submission, "-again"));
            }
        }
    }

    private RunningJob submit(Submission submission, String suffix) throws IOException {

        return new RunningJob(
                "job-%d-%s%s".formatted(episode.number(), submission.client(), suffix),
                episode.number(),
                cluster.client(submission.client()),
                submission.lines().stream().map(reference::request).toList(),
                logFolder);
    }

    private List<Job> finish(RunningJob running) {
        List<Job> jobs = running.jobs().join();
        for (Job job : jobs) {
            recorder.record(job);
            System.err.printf(
                    "  %s: exit code %d after %.0f s%n",
                    job.name(), job.reply().exitCode(), job.span().seconds());
        }
        return jobs;
    }
}
