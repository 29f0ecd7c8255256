package io.evenjoin.spark.stage;

import io.evenjoin.core.placement.Claim;
import io.evenjoin.core.placement.StageClaims;
import io.evenjoin.core.placement.StallTimer;
import io.evenjoin.core.placement.StallTimer.Watched;
import io.evenjoin.core.placement.TaskAttempt;
import io.evenjoin.core.task.ClaimableUnits;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.shim.DriverCalls;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shim.LaunchedAttempt;
import io.evenjoin.spark.shim.OtherJobs;
import io.evenjoin.spark.stage.ClaimingJobs.Report;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;

/**
 * Runs one stage whose tasks claim their units. {@link StageClaims} decides everything, and this connects it to Spark.
 *
 * <pre>
 *   driver     StageClaims --> ClaimingJobs --> Spark's scheduler --> result --> StageClaims
 *                   ^                                 |                 ^
 *                   | DriverCalls                     v                 |
 *   executor   ClaimedUnits &lt;------------------- ClaimingTask ----------+
 * </pre>
 */
public final class ClaimingStage<T> {
    /** How long a complete stage waits for its spare tasks to end, so that their job need not be cancelled. */
    private static final Duration LAST_WAIT = Duration.ofMillis(300);

    private static final AtomicInteger STAGES = new AtomicInteger();

    private final int number = STAGES.incrementAndGet();
    private final String name;
    private final ClaimableUnits units;
    private final Tasks<T> tasks;
    private final StageRunner runner;
    private final SparkContext spark;
    private final JoinPlacement placement;
    private final StageClaims claims;
    private final StallTimer stall = new StallTimer(System::nanoTime);

    /**
     * @param partitions returns an RDD with a partition for each list, which depends on the shuffles that the units read
     * @param plannedCores dynamic allocation is asked for so many, by tasks that wait for a core
     * @param won gets each result soon after it is certain to count
     */
    public record Tasks<T>(
            Function<List<List<Integer>>, RDD<Integer>> partitions,
            ClaimingTask<T> body,
            int plannedCores,
            Consumer<ClaimingTask.Result<T>> won) {}

    ClaimingStage(
            String name,
            ClaimableUnits units,
            Tasks<T> tasks,
            StageRunner runner,
            SparkContext spark,
            JoinPlacement placement) {
        this.name = name;
        // A join that is planned for many more cores than it has keeps its tasks as short as they would be on those.
        this.units =
                tasks.plannedCores() >= 2 * coreCount(spark, tasks) ? units.inAtLeast(2 * tasks.plannedCores()) : units;
        this.tasks = tasks;
        this.runner = runner;
        this.spark = spark;
        this.placement = placement;
        placement.update();
        claims = new StageClaims(
                this.units, placement.pool(), cores(new OtherJobs(false, 0)), runner.hangWait(), System::nanoTime);
    }

    List<ClaimingTask.Result<T>> run(Timeline timeline) {
        placement.begin(claims);
        StageProgress progress = timeline.beginClaims(name, units.costs());
        try (DriverCalls unused = new DriverCalls(spark, ClaimedUnits.endpointOf(number), this::answer);
                TaskEvents events = new TaskEvents(spark, progress);
                ClaimingJobs<T> jobs = new ClaimingJobs<>(runner, claims, runner.retries(name))) {
            while (!claims.isComplete()) {
                claims.look(cores(jobs.others(spark)));
                submit(claims.newTasks(), jobs, events);
                long nextLook = System.nanoTime() + StallTimer.POLL.toNanos();
                while (!claims.isComplete() && jobs.await(nextLook)) {}
                jobs.newWinners().forEach(tasks.won());
                if (!claims.isComplete()) {
                    timeline.advance();
                    if (runner.passOverStuckWorkers(
                            name, HangWatch.Results.CLAIM, stall.motionless(progress.share()))) {
                        jobs.cancel();
                    }
                    endStall(jobs);
                }
            }
            long end = System.nanoTime() + LAST_WAIT.toNanos();
            while (!jobs.haveEnded() && !claims.isJoining() && jobs.await(end)) {}
            timeline.end(claims.winners().size());
            return jobs.winners();
        } catch (InterruptedException e) {
            throw JobFailures.interrupted(e);
        }
    }

    private Object answer(Object call) {
        Claim claim = ClaimAnswer.decodeClaim((long[]) call);
        Optional<TaskAttempt> attempt =
                claim.replies() == 0 ? LaunchedAttempt.running(spark, claim.attempt()) : Optional.empty();
        return ClaimAnswer.encode(claims.claim(claim, attempt), units);
    }

    private StageClaims.Cores cores(OtherJobs others) {
        return new StageClaims.Cores(
                coreCount(spark, tasks),
                placement.executorsUp(),
                others.wantCores() || placement.isRemakingOutput(),
                others.coresOwed());
    }

    private static int coreCount(SparkContext spark, Tasks<?> tasks) {
        return Math.max(ExecutorState.cores(spark), ExecutorState.isDynamic(spark) ? tasks.plannedCores() : 0);
    }

    private void submit(List<Integer> numbers, ClaimingJobs<T> jobs, TaskEvents events) {
        if (numbers.isEmpty()) {
            return;
        }
        RDD<Integer> numbered =
                tasks.partitions().apply(numbers.stream().map(List::of).toList());
        PlacedRdd<Report<T>> reports = runner.unplaced(claiming(numbered, tasks.body(), number, runner.clock()));
        reports.prefer(Collections.nCopies(numbers.size(), List.of()));
        events.follow(reports, numbers.get(0));
        jobs.submit(reports, numbers);
    }

    private static <T> RDD<Report<T>> claiming(RDD<Integer> tasks, ClaimingTask<T> body, int stage, TaskClock clock) {
        return new MappedRdd<>(tasks, (task, context) -> {
            try (ClaimedUnits units = new ClaimedUnits(stage, task.next(), clock, context)) {
                ClaimingTask.Result<T> result =
                        units.hasNext() ? body.run(units, context) : new ClaimingTask.Result<>(List.of(), null);
                return List.of(new Report<>(context.taskAttemptId(), result)).iterator();
            }
        });
    }

    /** Map tasks that run again for this stage may be declined, and then stall it as they would their own. */
    private void endStall(ClaimingJobs<T> jobs) throws InterruptedException {
        Watched watched = placement.hasRunningTasks() ? Watched.SOME_RAN : Watched.NONE;
        if (!stall.look(placement.stalls().takeActivity(), watched)) {
            return;
        }
        runner.awaitQuorum();
        placement.stalled(name, stall.stalled(), units.count() - claims.committedUnits());
        if (stall.shouldYield() && placement.hasDeclinedTasks() && placement.shouldResubmit()) {
            jobs.cancel();
            placement.dropPreferences();
            stall.noteSubmission();
            Thread.sleep(StallTimer.POLL.toMillis());
        }
    }
}
