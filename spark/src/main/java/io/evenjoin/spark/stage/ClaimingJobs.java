package io.evenjoin.spark.stage;

import io.evenjoin.core.placement.StageClaims;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.spark.shim.OtherJobs;
import java.io.Serializable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;

/**
 * The Spark jobs of one stage of claims. The first has a task for each core, and more follow for cores that come later
 * or come back. Their results and failures are passed to the {@link StageClaims} on the stage's own thread.
 */
final class ClaimingJobs<T> implements AutoCloseable {
    private final StageRunner runner;
    private final StageClaims claims;
    private final RetryPolicy.ForStage retries;
    private final Map<Integer, Job> running = new HashMap<>();
    private final Map<Long, ClaimingTask.Result<T>> resultByAttempt = new HashMap<>();
    private final BlockingQueue<Runnable> news = new LinkedBlockingQueue<>();
    private int firstJobId = Integer.MAX_VALUE;
    private int toleratedFailures;
    private int knownWinners;

    /** The value of each task. */
    record Report<T>(long attempt, ClaimingTask.Result<T> result) implements Serializable {}

    private record Job(SimpleFutureAction<?> action, List<Integer> tasks, int earlierFailures) {}

    ClaimingJobs(StageRunner runner, StageClaims claims, RetryPolicy.ForStage retries) {
        this.runner = runner;
        this.claims = claims;
        this.retries = retries;
    }

    /** @param tasks the number of each partition's task */
    void submit(RDD<Report<T>> partitions, List<Integer> tasks) {
        SimpleFutureAction<?> action = runner.submit(() -> TaskResults.submitAll(
                partitions,
                (partition, report) -> news.add(() -> finished(tasks.get(partition), report.deserialize()))));
        int id = (Integer) action.jobIds().head();
        firstJobId = Math.min(firstJobId, id);
        running.put(id, new Job(action, tasks, toleratedFailures));
        runner.whenEnded(action, () -> news.add(() -> ended(id)));
    }

    /** Waits until something has happened or the time has come, and returns whether there is time left. */
    boolean await(long untilNanos) throws InterruptedException {
        Runnable next = news.poll(untilNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        for (; next != null; next = news.poll()) {
            next.run();
        }
        return untilNanos - System.nanoTime() > 0;
    }

    boolean haveEnded() {
        return running.isEmpty();
    }

    OtherJobs others(SparkContext spark) {
        return OtherJobs.beside(spark, running.keySet(), firstJobId);
    }

    List<ClaimingTask.Result<T>> winners() {
        return claims.winners().stream().map(resultByAttempt::get).toList();
    }

    /** Returns the {@link #winners} that this has not returned before. */
    List<ClaimingTask.Result<T>> newWinners() {
        List<Long> all = claims.winners();
        List<Long> fresh = all.subList(knownWinners, all.size());
        knownWinners = all.size();
        return fresh.stream().map(resultByAttempt::get).toList();
    }

    /** Cancels the jobs that are still running. New ones may follow. */
    void cancel() {
        for (Job job : running.values()) {
            job.tasks().forEach(claims::ended);
            if (!job.action().isCompleted()) {
                job.action().cancel();
            }
        }
        running.clear();
    }

    @Override
    public void close() {
        cancel();
    }

    private void finished(int task, Report<T> report) {
        resultByAttempt.put(report.attempt(), report.result());
        claims.finished(task, report.attempt(), report.result().units());
    }

    /** Throws the job's failure as Spark would, unless its units may go to new tasks. */
    private void ended(int id) {
        Job job = running.remove(id);
        if (job == null || claims.isComplete()) {
            return;
        }
        job.tasks().forEach(claims::ended);
        try {
            job.action().value().get().get();
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            // One fault may end all the jobs that were running, and is judged once.
            if (job.earlierFailures() < toleratedFailures && JobFailures.leavesStageSound(failure)) {
                return;
            }
            if (!retries.shouldResubmit(failure, claims.committedUnits())) {
                throw failure;
            }
            toleratedFailures++;
        }
    }
}
