package io.evenjoin.cli.batch;

import io.evenjoin.cli.batch.BatchPlan.Group;
import io.evenjoin.cli.console.Console;
import io.evenjoin.cli.session.Session;
import io.evenjoin.spark.sharing.SharedWrite;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.write.StagedJoin;
import io.evenjoin.storage.store.Concurrently;
import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.spark.SparkContext;

/**
 * Runs a batch's groups of jobs in order, a few at a time, and prints their status. Each group has its own pool in
 * Spark's fair scheduler, so small jobs overtake a large one. Tasks are not pre-empted: a free core goes to the job
 * with the fewest running tasks. A small job's stage therefore waits for one or two of the large job's tasks, and not
 * for a whole stage. Statements that wait for earlier lines run in a later step, once all jobs of this one have ended.
 *
 * <pre>
 *   worker 1   GGGGGGGG s t GGGGGGGG s GGGGGGGG t s GGGGGGGG         G: a task of the large job
 *   worker 2   GGGG GGGGGGGG s t GGGGGGGG s t GGGGGGGG s GGG         s, t: those of two small jobs
 * </pre>
 */
record BatchRunner(Session session, List<BatchJob> jobs, Console console, Clock clock, Optional<Deadline> deadline) {
    private static final int STATUS_SECONDS = 10;

    /** @param onStatus is called each time that the periodic status is printed */
    void run(int groupsAtOnce, Runnable onStatus) throws InterruptedException, IOException {
        ZonedDateTime start = ZonedDateTime.now(clock);
        int cores = spark().isStopped() ? 0 : ExecutorState.cores(spark());
        List<BatchJob> rest = new ArrayList<>(jobs);
        rest.removeIf(job -> !(job.state() instanceof BatchJob.Waiting));
        while (!rest.isEmpty() && !spark().isStopped()) {
            List<BatchJob> step = new BatchOrder(jobs).nextStep(rest);
            rest.removeAll(step);
            run(BatchPlan.of(beginAll(step)), groupsAtOnce, () -> status(start, cores), onStatus);
            rest.removeIf(this::failsWithoutHdfs);
        }
    }

    /** Once one line has given the name node up, no other that needs it is planned or started. Each would wait as long again. */
    private boolean failsWithoutHdfs(BatchJob job) {
        session.lossOfHdfs()
                .filter(any ->
                        !job.work().isRecorded() && job.work().footprint().usesHdfs())
                .ifPresent(job::failIfWaiting);
        return job.error().isPresent();
    }

    private List<BatchJob> beginAll(List<BatchJob> step) throws IOException {
        Concurrently.map(step, BatchValidator.LINES_AT_ONCE, BatchJob::begin);
        step.stream().filter(job -> job.error().isPresent()).forEach(job -> console.tell(job.describe()));
        return step.stream().filter(job -> job.error().isEmpty()).toList();
    }

    private void run(List<Group> groups, int groupsAtOnce, Supplier<String> status, Runnable onStatus)
            throws InterruptedException {
        GroupQueue queue = new GroupQueue(groups);
        ExecutorService threads = Executors.newFixedThreadPool(groupsAtOnce);
        for (int thread = 0; thread < groupsAtOnce; thread++) {
            boolean singlesFirst = thread == 1;
            threads.execute(() -> work(queue, singlesFirst, status));
        }
        threads.shutdown();
        while (!threads.awaitTermination(STATUS_SECONDS, TimeUnit.SECONDS)) {
            console.tell(status.get());
            Set<Group> shown = new HashSet<>();
            jobs.stream()
                    .filter(job -> job.state() instanceof BatchJob.Running
                            && shown.add(job.attempt().orElseThrow().group()))
                    .forEach(job -> console.tell("  " + job.describe()));
            onStatus.run();
        }
    }

    private void work(GroupQueue queue, boolean singlesFirst, Supplier<String> status) {
        try {
            for (Optional<Group> next = queue.take(singlesFirst); next.isPresent(); next = queue.take(singlesFirst)) {
                List<Group> leftOver = List.of();
                try {
                    leftOver = spark().isStopped() ? List.of() : run(next.get(), status);
                } finally {
                    queue.finish(leftOver);
                }
            }
        } catch (InterruptedException | IOException stopped) {
            Thread.currentThread().interrupt();
        }
    }

    /** Runs a group. Returns new groups of those of its jobs for which the shared join produced no files. */
    private List<Group> run(Group group, Supplier<String> status) throws IOException {
        List<BatchJob> possible =
                group.jobs().stream().filter(job -> !failsWithoutHdfs(job)).toList();
        if (possible.size() < group.jobs().size()) {
            return BatchPlan.of(possible);
        }
        spark().setLocalProperty(
                        "spark.scheduler.pool", "line " + group.jobs().get(0).line());
        group.jobs().forEach(job -> job.start(group, clock.instant()));
        if (!group.shares()) {
            finish(group.jobs().get(0), Optional.empty(), status);
            return List.of();
        }
        Map<SharedWrite.Job, StagedJoin> staged = SharedWrite.run(
                group.writes(),
                session.monitor(),
                (stage, done) -> group.jobs().forEach(job -> job.advance(stage, done)));
        Map<Boolean, List<BatchJob>> hasFiles = group.jobs().stream()
                .collect(Collectors.partitioningBy(
                        job -> staged.containsKey(job.sharing().orElseThrow())));
        hasFiles.get(false).forEach(BatchJob::waitAgain);
        Concurrently.map(hasFiles.get(true), job -> finish(job, job.sharing().map(staged::get), status));
        return spark().isStopped() ? List.of() : group.forLeftOver(hasFiles.get(false));
    }

    private BatchJob finish(BatchJob job, Optional<StagedJoin> staged, Supplier<String> status) {
        job.run(staged, clock);
        console.tell(job.describe() + "\n" + status.get());
        return job;
    }

    private SparkContext spark() {
        return session.spark().sparkContext();
    }

    private String status(ZonedDateTime start, int cores) {
        WorkEstimate work = jobs.stream().map(job -> job.estimate(cores)).reduce(WorkEstimate.NONE, WorkEstimate::plus);
        return "%d committed, %d failed, %d running, %d waiting%s"
                .formatted(
                        count(BatchJob.Done.class),
                        count(BatchJob.Failed.class),
                        count(BatchJob.Running.class),
                        count(BatchJob.Waiting.class),
                        work.leftBytes() == 0 ? "" : "; " + expectedFinish(work, start));
    }

    private String expectedFinish(WorkEstimate work, ZonedDateTime start) {
        ZonedDateTime now = ZonedDateTime.now(clock);
        return work.remaining(Duration.between(start, now))
                .map(now::plus)
                .map(finish -> "expected to finish at " + finish.toLocalTime().truncatedTo(ChronoUnit.SECONDS)
                        + deadline.map(time -> ", " + time.against(finish)).orElse(""))
                .orElse("no estimate yet");
    }

    private long count(Class<? extends BatchJob.State> state) {
        return jobs.stream().map(BatchJob::state).filter(state::isInstance).count();
    }
}
