package io.evenjoin.cli.batch;

import io.evenjoin.cli.console.Console;
import java.time.Clock;
import java.time.LocalTime;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkContext;

/**
 * Runs jobs in their order, a few at a time. Each has a pool of its own in Spark's fair scheduler, so a giant holds one
 * place and its share of the cores, while small jobs pass through the other places.
 */
record Night(List<BatchJob> jobs, Console console, Clock clock, Optional<LocalTime> deadline) {
    private static final int STATUS_SECONDS = 10;

    void run(SparkContext spark, int jobsAtOnce) throws InterruptedException {
        ZonedDateTime start = ZonedDateTime.now(clock);
        ExecutorService places = Executors.newFixedThreadPool(jobsAtOnce);
        jobs.forEach(job -> places.execute(() -> run(job, spark, start)));
        places.shutdown();
        while (!places.awaitTermination(STATUS_SECONDS, TimeUnit.SECONDS)) {
            console.tell(status(start));
            jobs.stream()
                    .filter(job -> job.state() instanceof BatchJob.Running)
                    .forEach(job -> console.tell("  " + job.describe()));
        }
    }

    private void run(BatchJob job, SparkContext spark, ZonedDateTime start) {
        if (!spark.isStopped()) {
            spark.setLocalProperty("spark.scheduler.pool", "line " + job.line());
            job.run();
            console.tell(job.describe() + "\n" + status(start));
        }
    }

    private String status(ZonedDateTime start) {
        Work work = jobs.stream().map(BatchJob::work).reduce(Work.NONE, Work::plus);
        return "%d committed, %d failed, %d running, %d waiting%s"
                .formatted(
                        count(BatchJob.Done.class),
                        count(BatchJob.Failed.class),
                        count(BatchJob.Running.class),
                        count(BatchJob.Waiting.class),
                        work.leftBytes() == 0 ? "" : "; " + work.outlook(start, ZonedDateTime.now(clock), deadline));
    }

    private long count(Class<? extends BatchJob.State> state) {
        return jobs.stream().map(BatchJob::state).filter(state::isInstance).count();
    }
}
