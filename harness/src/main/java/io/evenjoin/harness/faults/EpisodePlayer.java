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
import io.evenjoin.harness.faults.schedule.Moment;
import io.evenjoin.harness.faults.schedule.Scenario;
import io.evenjoin.harness.faults.schedule.Strike;
import io.evenjoin.harness.faults.schedule.Submission;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;

/**
 * Plays an episode and records it. It judges nothing: that is left to the checker.
 *
 * <pre>
 *   first job     |-- profile -- route -- join -- pad -- commit --|                 |- again, if it failed -|
 *   other jobs       |-- wait their turn ---------------------------|-- ... --|
 *   a fault                           X======== lasting ======================X
 *   readers       ................................................................................ audit
 * </pre>
 */
record EpisodePlayer(Cluster cluster, Reference reference, Recorder recorder, Path logFolder, Episode episode) {
    /** Returns whether the cluster became whole again. */
    boolean play() throws IOException, InterruptedException {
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
            boolean whole = episode.strikes().isEmpty()
                    || recorder.record(cluster.awaitWhole()).found().isEmpty();
            if (whole) {
                settle(jobs);
            }
            return whole;
        } finally {
            over.countDown();
            readers.forEach(CompletableFuture::join);
        }
    }

    private List<Job> runUnderFaults() throws IOException, InterruptedException {
        List<List<String>> targets = new ArrayList<>();
        for (Strike strike : episode.strikes()) {
            targets.add(cluster.resolve(strike.machines()));
        }
        RunningJob first = submit(episode.submissions().get(0), "");
        CompletableFuture<List<RunningJob>> jobs = Background.start(() -> submitOthersBehind(first));
        List<CompletableFuture<Fault>> faults = IntStream.range(0, targets.size())
                .mapToObj(i -> Background.start(() -> inflict(episode.strikes().get(i), targets.get(i), first, jobs)))
                .toList();
        first.await(Moment.PROFILE);
        recorder.record(cluster.inspectProcessList());
        List<Job> ended =
                jobs.join().stream().flatMap(job -> finish(job).stream()).toList();
        faults.forEach(CompletableFuture::join);
        return ended;
    }

    /** Jobs take turns. The first must have the first turn, or the others would be over before its faults. */
    private List<RunningJob> submitOthersBehind(RunningJob first) throws IOException {
        first.await(episode.scenario() == Scenario.OVERWRITE_RACE ? Moment.START : Moment.PROFILE);
        List<RunningJob> jobs = new ArrayList<>(List.of(first));
        for (Submission submission :
                episode.submissions().subList(1, episode.submissions().size())) {
            jobs.add(submit(submission, ""));
        }
        return jobs;
    }

    private Fault inflict(
            Strike strike, List<String> targets, RunningJob first, CompletableFuture<List<RunningJob>> jobs)
            throws InterruptedException {
        first.await(strike.moment());
        Thread.sleep(strike.delay().toMillis());
        long startMillis = System.currentTimeMillis();
        Runnable undo = cluster.machines().inflict(strike.kind(), targets);
        if (strike.hold().equals(Strike.LASTING)) {
            jobs.join().stream().filter(job -> !targets.contains(job.client())).forEach(job -> job.await(Moment.DONE));
        } else {
            Thread.sleep(strike.hold().toMillis());
        }
        undo.run();
        return recorder.record(new Fault(strike.kind(), targets, Span.since(startMillis)));
    }

    /** Does what the docs tell a user to do after a failure or an unknown outcome, and at times after a success. */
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
