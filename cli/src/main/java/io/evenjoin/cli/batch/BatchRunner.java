package io.evenjoin.cli.batch;

import io.evenjoin.cli.console.Console;
import io.evenjoin.spark.shim.ExecutorState;
import java.time.Clock;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.spark.SparkContext;

/**
 * Runs a batch's jobs in order, a few at a time, and prints their status. Each job has its own pool in Spark's fair
 * scheduler, so small jobs overtake a large one. Tasks are not pre-empted: a free core goes to the job with the fewest
 * running tasks. A small job's stage therefore waits for one or two of the large job's tasks, and not for a whole
 * stage.
 *
 * <pre>
 *   worker 1   GGGGGGGG s t GGGGGGGG s GGGGGGGG t s GGGGGGGG         G: a task of the large job
 *   worker 2   GGGG GGGGGGGG s t GGGGGGGG s t GGGGGGGG s GGG         s, t: those of two small jobs
 * </pre>
 */
record BatchRunner(SparkContext spark, List<BatchJob> jobs, Console console, Clock clock, Optional<Deadline> deadline) {
    private static final int STATUS_SECONDS = 10;

    void run(int jobsAtOnce) throws InterruptedException {
        ZonedDateTime start = ZonedDateTime.now(clock);
        int cores = spark.isStopped() ? 0 : ExecutorState.cores(spark);
        Supplier<String> status = () -> status(start, cores);
        ExecutorService threads = Executors.newFixedThreadPool(jobsAtOnce);
        // Committed jobs are confirmed first, or they would show as waiting for most of the batch.
        jobs.stream()
                .sorted(Comparator.comparing(job -> !job.wasCommitted()))
                .forEach(job -> threads.execute(() -> run(job, status)));
        threads.shutdown();
        while (!threads.awaitTermination(STATUS_SECONDS, TimeUnit.SECONDS)) {
            console.tell(status.get());
            jobs.stream()
                    .filter(job -> job.state() instanceof BatchJob.Running)
                    .forEach(job -> console.tell("  " + job.describe()));
        }
    }

    private void run(BatchJob job, Supplier<String> status) {
        if (!spark.isStopped()) {
            spark.setLocalProperty("spark.scheduler.pool", "line " + job.line());
            job.run();
            console.tell(job.describe() + "\n" + status.get());
        }
    }

    private String status(ZonedDateTime start, int cores) {
        WorkEstimate work = jobs.stream().map(job -> job.work(cores)).reduce(WorkEstimate.NONE, WorkEstimate::plus);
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
