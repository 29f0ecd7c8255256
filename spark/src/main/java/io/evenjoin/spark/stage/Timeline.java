package io.evenjoin.spark.stage;

import io.evenjoin.core.report.CoreTime;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.StageSpan;
import io.evenjoin.core.report.StageTimes;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.failure.FailedAttempts;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.SparkContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records and logs the stages of a join with their failed attempts, and turns their progress into that of the whole
 * join.
 */
public final class Timeline implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Timeline.class);

    /** A local property: the Unix time in milliseconds at which the job began, if that was before its join did. */
    private static final String BEGAN_AT = "evenjoin.beganAt";

    /** How much of a typical job is done when its input is routed, when it is joined, and when the commit begins. */
    private static final double ROUTED = 0.45;

    private static final double JOINED = 0.94;
    private static final double COMMITTING = 0.97;
    private static final double ROUNDING = 1e-9;

    /** How many pairs take about as long as one row that is read: under a condition, and in tiles. */
    private static final double TESTED_PAIRS_PER_ROW = 8;

    private static final double TILED_PAIRS_PER_ROW = 1024;

    private final double pairsPerRow;
    private final boolean visitsAllPairs;
    private final JoinProgress progress;
    private final TaskClock clock;
    private final int cores;

    private final long startNanos;
    private final FailedAttempts failedAttempts;
    private final AtomicInteger failures = new AtomicInteger();
    private final List<StageSpan> spans = new ArrayList<>();
    private final Map<StageProgress, StageSpan> inFlight = new HashMap<>();

    /** The newest stage, which the progress follows. */
    private StageSpan current;

    private StageProgress running;
    private double doneBefore;
    private double doneAfter;
    private double shown;
    private double pairsExpected;
    private double pairsBegun;

    public Timeline(SparkContext spark, JoinSpec spec, JoinProgress progress) {
        String beganAt = spark.getLocalProperty(BEGAN_AT);
        long earlierMillis = beganAt == null ? 0 : Math.max(0, System.currentTimeMillis() - Long.parseLong(beganAt));
        startNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(earlierMillis);
        pairsPerRow = spec.conditional() ? TESTED_PAIRS_PER_ROW : TILED_PAIRS_PER_ROW;
        visitsAllPairs = spec.type().emitsPairs();
        this.progress = progress;
        clock = TaskClock.of(spark);
        cores = spec.tuning().cores();
        failedAttempts = new FailedAttempts(spark, "evenjoin.run", attempt -> failures.incrementAndGet());
    }

    /** Has the joins of this thread count their time from then, so that the start of a process is part of it. */
    public static void countFrom(SparkContext spark, Instant beganAt) {
        spark.setLocalProperty(BEGAN_AT, Long.toString(beganAt.toEpochMilli()));
    }

    public void expect(double pairs) {
        pairsExpected = pairs;
    }

    TaskClock clock() {
        return clock;
    }

    StageProgress begin(String stage, List<TaskCost> tasks) {
        return begin(stage, tasks, false);
    }

    StageProgress beginClaims(String stage, List<TaskCost> units) {
        return begin(stage, units, true);
    }

    private StageProgress begin(String stage, List<TaskCost> costs, boolean isClaimed) {
        failedAttempts.followThisThread();
        current = new StageSpan(stage, elapsedMillis(), 0, costs.size(), 0, CoreTime.NONE, Optional.empty());
        // The costs of a "spread" stage count only the pairs that pass the condition. Finding each of them also takes
        // the time of the pairs that fail, so progress counts it as a whole row.
        boolean spread = stage.startsWith("spread");
        running = new StageProgress(costs, spread ? 1 : pairsPerRow, visitsAllPairs, isClaimed);
        inFlight.put(running, current);
        // A "spread" stage, or a repeated one, does work that the stage before had planned but did not do. So it starts
        // from the progress that was shown, and not from that stage's planned end.
        boolean again = !spans.isEmpty() && spans.get(spans.size() - 1).name().equals(stage);
        doneAfter = spread || again ? shown : doneAfter;
        // Each wave begins anew.
        boolean routesInput = stage.equals("route 0") || stage.equals("route 1");
        doneAfter = routesInput && doneAfter > ROUTED + ROUNDING ? 0 : doneAfter;
        doneBefore = doneAfter;
        shown = doneBefore;
        pairsBegun += costs.stream().mapToDouble(TaskCost::pairs).sum();
        doneAfter += shareOfJob(stage);
        progress.update(stage, doneBefore);
        return running;
    }

    void advance() {
        shown = doneBefore + (doneAfter - doneBefore) * running.share();
        progress.update(current.name(), shown);
    }

    /** Of stages that overlap, the one that ends first gets the times of all the tasks that have ended so far. */
    void end(StageProgress stage, int tasks) {
        StageSpan begun = inFlight.remove(stage);
        long endMillis = elapsedMillis();
        long millis = endMillis - begun.startMillis();
        int failed = failures.getAndSet(0);
        Optional<StageTimes> times = StageTimes.of(
                Instant.ofEpochMilli(System.currentTimeMillis() - millis),
                clock.machines().take(startNanos + TimeUnit.MILLISECONDS.toNanos(begun.startMillis())),
                cores,
                failed);
        StageSpan span = new StageSpan(
                begun.name(), begun.startMillis(), endMillis, tasks, failed, clock.take(cores * millis), times);
        spans.add(span);
        LOG.info(
                "Stage '{}' ran {} tasks in {} ms, with {} failed attempts",
                span.name(),
                span.tasks(),
                span.endMillis() - span.startMillis(),
                span.retries());
    }

    public List<StageSpan> spans() {
        return List.copyOf(spans);
    }

    @Override
    public void close() {
        failedAttempts.close();
    }

    /**
     * The share of the whole job that a stage stands for. A stage of a round leaves some for the pairs that later
     * rounds will join.
     */
    private double shareOfJob(String stage) {
        if (!stage.contains(" ")) {
            return stage.equals("profile") ? 0.1 : 0.02;
        }
        if (stage.equals("route 0")) {
            return (ROUTED - doneBefore) / 2;
        }
        if (stage.equals("route 1")) {
            return ROUTED - doneBefore;
        }
        double laterWork = Math.max(0, pairsExpected - pairsBegun) / pairsPerRow;
        double left = Math.max(JOINED - doneBefore, (COMMITTING - doneBefore) / 2);
        return left * running.plannedWork() / Math.max(1, running.plannedWork() + laterWork);
    }

    private long elapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
