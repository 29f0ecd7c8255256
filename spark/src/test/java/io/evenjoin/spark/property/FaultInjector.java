package io.evenjoin.spark.property;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.rows.Expressions;
import java.io.File;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.SparkPlugin;
import org.apache.spark.util.TaskCompletionListener;

/** A plugin that makes Spark's tasks run twice, and its map output disappear. */
public final class FaultInjector implements SparkPlugin {
    /** The tasks of jobs with this local property may fail. */
    static final String ARMED = "faultInjector.armed";

    static final AtomicInteger TASKS_FAILED = new AtomicInteger();

    @Override
    public DriverPlugin driverPlugin() {
        return null;
    }

    /** Every third task fails once, at the worst time: when all its output has been written. */
    @Override
    public ExecutorPlugin executorPlugin() {
        return new ExecutorPlugin() {
            @Override
            public void onTaskStart() {
                TaskContext task = TaskContext.get();
                if (task.getLocalProperty(ARMED) != null && task.attemptNumber() == 0 && task.partitionId() % 3 == 0) {
                    TASKS_FAILED.incrementAndGet();
                    task.addTaskCompletionListener((TaskCompletionListener) ended -> {
                        throw new IllegalStateException("sabotaged");
                    });
                }
            }
        };
    }

    /** Deletes the map output of every round so far, just before each stage that has such a name. */
    static JoinProgress losingMapOutputBefore(String stagePattern) {
        return before(stagePattern, FaultInjector::loseMapOutput);
    }

    /** Likewise, and also deletes the blocks that are cached on disk, as a lost executor would. */
    static JoinProgress losingAllBefore(String stagePattern) {
        return before(stagePattern, () -> delete("shuffle_.*\\.data|rdd_.*|broadcast_.*_shared.*"));
    }

    private static JoinProgress before(String stagePattern, Runnable fault) {
        Set<String> struck = ConcurrentHashMap.newKeySet();
        return (stage, fraction) -> {
            if (stage.matches(stagePattern) && struck.add(stage)) {
                fault.run();
            }
        };
    }

    static void loseMapOutput() {
        delete("shuffle_.*\\.data");
    }

    private static void delete(String namePattern) {
        Expressions.list(SparkEnv.get().blockManager().diskBlockManager().getAllFiles()).stream()
                .filter(file -> file.getName().matches(namePattern))
                .forEach(File::delete);
    }
}
