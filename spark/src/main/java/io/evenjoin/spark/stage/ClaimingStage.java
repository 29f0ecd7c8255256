package io.evenjoin.spark.stage;

import io.evenjoin.core.placement.Claim;
import io.evenjoin.core.placement.StageClaims;
import io.evenjoin.core.placement.StallTimer;
import io.evenjoin.core.placement.StallTimer.Watched;
import io.evenjoin.core.placement.TaskAttempt;
import io.evenjoin.core.task.ClaimableUnits;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.spark.shim.DriverCalls;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shim.LaunchedAttempt;
import io.evenjoin.spark.shim.OtherJobs;
import java.io.Serializable;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.rdd.RDD;

/**
 * A stage whose tasks claim their units. {@link StageClaims} decides everything, and this connects it to Spark. The first
 * job has a task for each core, and more follow for cores that come later or come back.
 *
 * <pre>
 *   driver     StageClaims --> jobs --> Spark's scheduler --> result --> StageClaims
 *                   ^                           |               ^
 *                   | DriverCalls               v               |
 *   executor   ClaimedUnits &lt;------------- ClaimingTask --------+
 * </pre>
 */
public final class ClaimingStage<T> extends Stage<Void> {
    /** How long a complete stage waits for its spare tasks to end, so that their job need not be cancelled. */
    private static final Duration LAST_WAIT = Duration.ofMillis(300);

    private static final AtomicInteger STAGES = new AtomicInteger();

    private final int number = STAGES.incrementAndGet();
    private final ClaimableUnits units;
    private final Tasks<T> tasks;
    private final StageRunner runner;
    private final JoinPlacement placement;
    private final StageClaims claims;
    private final RetryPolicy.ForStage retries;
    private final StageProgress progress;
    private final DriverCalls calls;
    private final TaskEvents events;
    private final StallTimer stall = new StallTimer(System::nanoTime);
    private final Set<List<Integer>> tasksOfJobs = new HashSet<>();
    private final Map<Long, ClaimingTask.Result<T>> resultByAttempt = new HashMap<>();
    private int winners;
    private int firstJobId = Integer.MAX_VALUE;
    private int toleratedFailures;
    private boolean awaitsSpareTasks;

    /**
     * @param partitions returns an RDD with a partition for each list, which depends on the shuffles that the units read
     * @param plannedCores dynamic allocation is asked for so many, by tasks that wait for a core
     * @param won gets each result that counts, soon after that is certain
     */
    public record Tasks<T>(
            Function<List<List<Integer>>, RDD<Integer>> partitions,
            ClaimingTask<T> body,
            int plannedCores,
            Consumer<ClaimingTask.Result<T>> won) {}

    /** The value of each task. */
    private record Report<T>(long attempt, ClaimingTask.Result<T> result) implements Serializable {}

    ClaimingStage(StageRunner runner, String name, ClaimableUnits all, Tasks<T> tasks) {
        super(runner.spark(), name, runner.placement().jobProperty());
        this.tasks = tasks;
        this.runner = runner;
        // A join that is planned for many more cores than it has keeps its tasks as short as they would be on those.
        units = tasks.plannedCores() >= 2 * coreCount() ? all.inAtLeast(2 * tasks.plannedCores()) : all;
        placement = runner.placement();
        placement.update();
        claims = new StageClaims(
                units, placement.pool(), cores(new OtherJobs(false, 0)), runner.hangWait(), System::nanoTime);
        placement.begin(claims);
        progress = runner.timeline().beginClaims(name, units.costs());
        retries = runner.retries(name);
        calls = new DriverCalls(spark, ClaimedUnits.endpointOf(number), this::answer);
        events = new TaskEvents(spark, progress);
    }

    @Override
    void submitDue() {
        claims.look(cores(OtherJobs.beside(spark, runningJobs(), firstJobId)));
        List<Integer> numbers = claims.newTasks();
        if (numbers.isEmpty()) {
            return;
        }
        RDD<Integer> numbered =
                tasks.partitions().apply(numbers.stream().map(List::of).toList());
        PlacedRdd<Report<T>> reports = runner.unplaced(claiming(numbered, tasks.body(), number, runner.clock()));
        reports.prefer(Collections.nCopies(numbers.size(), List.of()));
        events.follow(reports, numbers.get(0));
        int earlierFailures = toleratedFailures;
        runner.submit(() -> submit(
                () -> TaskResults.submitAll(
                        reports,
                        (partition, report) -> post(() -> finished(numbers.get(partition), report.deserialize()))),
                job -> ended(job, numbers, earlierFailures)));
        tasksOfJobs.add(numbers);
        firstJobId = Math.min(firstJobId, Collections.min(runningJobs()));
    }

    /** Map tasks that run again for this stage may be declined, and then stall it as they would their own. */
    @Override
    Next look() {
        takeNewWinners();
        runner.timeline().advance();
        if (runner.passOverStuckWorkers(name, HangWatch.Results.CLAIM, stall.motionless(progress.share()))) {
            cancelJobs();
        }
        Watched watched = placement.hasRunningTasks() ? Watched.SOME_RAN : Watched.NONE;
        if (runner.hasStalled(name, stall, watched, () -> units.count() - claims.committedUnits())
                && stall.shouldYield()
                && placement.hasDeclinedTasks()
                && placement.shouldResubmit()) {
            cancelJobs();
            placement.dropPreferences();
            stall.noteSubmission();
            return Next.YIELD;
        }
        return Next.GO_ON;
    }

    @Override
    boolean isComplete() {
        return claims.isComplete();
    }

    @Override
    boolean mayEnd() {
        if (!awaitsSpareTasks) {
            awaitsSpareTasks = true;
            takeNewWinners();
            dueAfter(LAST_WAIT);
        }
        return runningJobs().isEmpty() || claims.isJoining() || isDue();
    }

    @Override
    Void result() {
        runner.timeline().end(progress, winners);
        return null;
    }

    /** It judges the failures of its jobs one by one, and lets the other jobs go on. */
    @Override
    boolean recovers(Exception failure) {
        return false;
    }

    @Override
    void cancelJobs() {
        tasksOfJobs.forEach(numbers -> numbers.forEach(claims::ended));
        tasksOfJobs.clear();
        super.cancelJobs();
    }

    @Override
    void release() {
        try (calls) {
            events.close();
        }
    }

    private void takeNewWinners() {
        for (long attempt : claims.winners().stream().skip(winners).toList()) {
            winners++;
            tasks.won().accept(resultByAttempt.get(attempt));
        }
    }

    private void finished(int task, Report<T> report) {
        resultByAttempt.put(report.attempt(), report.result());
        claims.finished(task, report.attempt(), report.result().units());
    }

    /** Throws the job's failure as Spark would, unless its units may go to new tasks. */
    private void ended(SimpleFutureAction<?> job, List<Integer> numbers, int earlierFailures) {
        tasksOfJobs.remove(numbers);
        if (claims.isComplete()) {
            return;
        }
        numbers.forEach(claims::ended);
        try {
            requireSuccess(job);
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            // One fault may end all the jobs that were running, and is judged once.
            if (earlierFailures < toleratedFailures && JobFailures.leavesStageSound(failure)) {
                return;
            }
            if (!retries.shouldResubmit(failure, claims.committedUnits())) {
                throw failure;
            }
            toleratedFailures++;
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
                coreCount(),
                placement.executorsUp(),
                others.wantCores() || placement.isRemakingOutput(),
                others.coresOwed());
    }

    private int coreCount() {
        return Math.max(ExecutorState.cores(spark), ExecutorState.isDynamic(spark) ? tasks.plannedCores() : 0);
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
}
