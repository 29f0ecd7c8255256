package io.evenjoin.spark.failure;

import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.spark.SparkContext;
import org.apache.spark.Success$;
import org.apache.spark.TaskKilled;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;

/**
 * Listens for the failed task attempts of some Spark jobs, among all the jobs of the application. A local property
 * marks those jobs, and threads inherit it.
 */
public final class FailedAttempts extends SparkListener implements AutoCloseable {
    private final SparkContext spark;
    private final String property;
    private final Consumer<SparkListenerTaskEnd> onFailure;
    private final String id = UUID.randomUUID().toString();
    private final Set<Integer> stageIds = new HashSet<>();

    /** @param onFailure runs on the thread of Spark's listener bus */
    public FailedAttempts(SparkContext spark, String property, Consumer<SparkListenerTaskEnd> onFailure) {
        this.spark = spark;
        this.property = property;
        this.onFailure = onFailure;
        spark.addSparkListener(this);
    }

    /** Marks the jobs that this thread submits from now on, until another listener with the same property does so. */
    public void followThisThread() {
        spark.setLocalProperty(property, id);
    }

    @Override
    public void onStageSubmitted(SparkListenerStageSubmitted event) {
        if (event.properties() != null && id.equals(event.properties().getProperty(property))) {
            stageIds.add(event.stageInfo().stageId());
        }
    }

    @Override
    public void onTaskEnd(SparkListenerTaskEnd event) {
        // A killed attempt has not failed: it has lost to a speculative one, or has declined to run.
        boolean failed = !(event.reason() instanceof Success$ || event.reason() instanceof TaskKilled);
        if (failed && stageIds.contains(event.stageId())) {
            onFailure.accept(event);
        }
    }

    @Override
    public void close() {
        spark.setLocalProperty(property, null);
        spark.removeSparkListener(this);
    }
}
