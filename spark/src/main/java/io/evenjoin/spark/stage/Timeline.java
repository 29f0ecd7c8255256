package io.evenjoin.spark.stage;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.StageSpan;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.TaskCost;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.SparkContext;
import org.apache.spark.Success$;
import org.apache.spark.TaskKilled;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;

/** Records a join's stages and their failed attempts, and reports its progress. */
public final class Timeline extends SparkListener implements AutoCloseable {
    /** Marks our Spark jobs among those of other joins in the same application. */
    private static final String PROPERTY = "evenjoin.run";

    /** How much of a typical job is done when its input is routed, when it is joined, and when the commit begins. */
    private static final double ROUTED = 0.45;

    private static final double JOINED = 0.94;
    private static final double COMMITTING = 0.97;

    /** How many pairs take about as long as one row that is read: under a condition, and in tiles. */
    private static final double TESTED_PAIRS_PER_ROW = 8;

    private static final double TILED_PAIRS_PER_ROW = 1024;

    private final SparkContext spark;
    private final double pairsPerRow;
    private final boolean visitsAllPairs;
    private final JoinProgress progress;
    private final String id = UUID.randomUUID().toString();
    private final long startNanos = System.nanoTime();
    private final Set<Integer> sparkStages = ConcurrentHashMap.newKeySet();
    private final AtomicInteger failures = new AtomicInteger();
    private final List<StageSpan> spans = new ArrayList<>();
    private StageSpan current;
    private StageProgress running;
    private double doneBefore;
    private double doneAfter;
    private double shown;
    private double pairsExpected;
    private double pairsBegun;

    public Timeline(SparkContext spark, JoinSpec spec, JoinProgress progress) {
        this.spark = spark;
        pairsPerRow = spec.conditional() ? TESTED_PAIRS_PER_ROW : TILED_PAIRS_PER_ROW;
        visitsAllPairs = spec.type().emitsPairs();
        this.progress = progress;
        spark.addSparkListener(this);
    }

    public void expect(double pairs) {
        pairsExpected = pairs;
    }

    void begin(String stage, List<TaskCost> demands) {
        spark.setLocalProperty(PROPERTY, id);
        current = new StageSpan(stage, elapsedMillis(), 0, demands.size(), 0);
        running = new StageProgress(spark, demands, pairsPerRow, visitsAllPairs);
        // The tiles that are spread were planned for the stage before, which did not join them.
        doneAfter = stage.startsWith("spread") ? shown : doneAfter;
        doneBefore = doneAfter;
        shown = doneBefore;
        pairsBegun += demands.stream().mapToDouble(TaskCost::pairs).sum();
        doneAfter += shareOfJob(stage);
        progress.update(stage, doneBefore);
    }

    void advance(List<Integer> unfinished) {
        shown = doneBefore + (doneAfter - doneBefore) * running.share(unfinished);
        progress.update(current.name(), shown);
    }

    void end() {
        running.close();
        spans.add(new StageSpan(
                current.name(), current.startMillis(), elapsedMillis(), current.tasks(), failures.getAndSet(0)));
    }

    public List<StageSpan> spans() {
        return List.copyOf(spans);
    }

    @Override
    public void onStageSubmitted(SparkListenerStageSubmitted event) {
        if (event.properties() != null && id.equals(event.properties().getProperty(PROPERTY))) {
            sparkStages.add(event.stageInfo().stageId());
        }
    }

    @Override
    public void onTaskEnd(SparkListenerTaskEnd event) {
        // A killed attempt has lost to a speculative one, or has declined to run.
        boolean failed = !(event.reason() instanceof Success$ || event.reason() instanceof TaskKilled);
        if (sparkStages.contains(event.stageId()) && failed) {
            failures.incrementAndGet();
        }
    }

    @Override
    public void close() {
        if (running != null) {
            running.close();
        }
        spark.setLocalProperty(PROPERTY, null);
        spark.removeSparkListener(this);
    }

    /** A stage of the rounds shares what is left with the pairs that wait for later rounds. */
    private double shareOfJob(String stage) {
        if (!stage.contains(" ")) {
            return stage.equals("profile") ? 0.1 : 0.02;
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
