package io.evenjoin.spark.run;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.StageSpan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
final class Timeline extends SparkListener implements AutoCloseable {
    /** Marks our Spark jobs among those of other joins in the same application. */
    private static final String PROPERTY = "evenjoin.run";

    /** How much of a typical job is done when a stage ends. Any other stage takes half of what is left. */
    private static final Map<String, Double> DONE_AFTER =
            Map.of("profile", 0.1, "count", 0.15, "weigh", 0.17, "route 1", 0.45, "join 1", 0.94);

    private final SparkContext spark;
    private final JoinProgress progress;
    private final String id = UUID.randomUUID().toString();
    private final long startNanos = System.nanoTime();
    private final Set<Integer> sparkStages = ConcurrentHashMap.newKeySet();
    private final AtomicInteger failures = new AtomicInteger();
    private final List<StageSpan> spans = new ArrayList<>();
    private StageSpan current;
    private double doneBefore;
    private double doneAfter;

    Timeline(SparkContext spark, JoinProgress progress) {
        this.spark = spark;
        this.progress = progress;
        spark.addSparkListener(this);
    }

    void begin(String stage, int tasks) {
        spark.setLocalProperty(PROPERTY, id);
        current = new StageSpan(stage, elapsedMillis(), 0, tasks, 0);
        doneBefore = doneAfter;
        doneAfter = Math.max(doneBefore, DONE_AFTER.getOrDefault(stage, (1 + doneBefore) / 2));
        progress.update(stage, doneBefore);
    }

    void advance(int tasksLeft) {
        progress.update(current.name(), doneAfter - (doneAfter - doneBefore) * tasksLeft / current.tasks());
    }

    void end() {
        spans.add(new StageSpan(
                current.name(), current.startMillis(), elapsedMillis(), current.tasks(), failures.getAndSet(0)));
    }

    List<StageSpan> spans() {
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
        boolean overtaken =
                event.reason() instanceof TaskKilled killed && killed.reason().contains(Submission.OVERTAKEN);
        if (sparkStages.contains(event.stageId()) && !(event.reason() instanceof Success$) && !overtaken) {
            failures.incrementAndGet();
        }
    }

    @Override
    public void close() {
        spark.setLocalProperty(PROPERTY, null);
        spark.removeSparkListener(this);
    }

    private long elapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
