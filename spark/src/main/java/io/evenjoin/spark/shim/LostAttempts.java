package io.evenjoin.spark.shim;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.spark.ExecutorLostFailure;
import org.apache.spark.FetchFailed;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.Stage;
import org.apache.spark.storage.BlockManagerId;
import scala.Option;

/**
 * Keeps lost executors from using up a stage's attempts. Spark gives a stage up once four attempts have missed shuffle
 * blocks, and reads that limit only as the application starts. So its count begins anew once for each executor that is
 * gone and whose blocks a task has missed, which an idle one's under dynamic allocation are not. That stops once the same task has died with its executor several times, since the task may be the cause.
 */
public final class LostAttempts extends SparkListener {
    private static final int MOST_DEATHS_OF_A_TASK = 4;

    private final SparkContext spark;
    private final String property;
    private final Map<Integer, Map<Integer, Integer>> deathsByStageAndTask = new HashMap<>();

    /** The executors of which only one of the two is known yet. */
    private final Set<String> removed = new HashSet<>();

    private final Set<String> missed = new HashSet<>();

    /** A task that finds a block's address forgotten cannot name its executor. */
    private boolean hasNewRemoval;

    private LostAttempts(SparkContext spark, String property) {
        this.spark = spark;
        this.property = property;
    }

    /** Serves the jobs that have this local property, unless the application has chosen its own limit. */
    public static void forgive(SparkContext spark, String property) {
        if (!spark.getConf().contains("spark.stage.maxConsecutiveAttempts")) {
            spark.addSparkListener(new LostAttempts(spark, property));
        }
    }

    @Override
    public void onStageSubmitted(SparkListenerStageSubmitted event) {
        if (event.properties() != null
                && event.properties().getProperty(property) != null
                && event.stageInfo().attemptNumber() == 0) {
            deathsByStageAndTask.keySet().removeIf(id -> stage(id).isEmpty());
            deathsByStageAndTask.put(event.stageInfo().stageId(), new HashMap<>());
        }
    }

    @Override
    public void onTaskEnd(SparkListenerTaskEnd event) {
        Map<Integer, Integer> deaths = deathsByStageAndTask.get(event.stageId());
        if (deaths != null
                && event.reason() instanceof ExecutorLostFailure
                && deaths.merge(event.taskInfo().partitionId(), 1, Integer::sum) >= MOST_DEATHS_OF_A_TASK) {
            deathsByStageAndTask.remove(event.stageId());
        }
        if (event.reason() instanceof FetchFailed failure) {
            BlockManagerId source = failure.bmAddress();
            if (source == null ? hasNewRemoval : removed.remove(source.executorId())) {
                clearFailures();
            } else if (source != null) {
                missed.add(source.executorId());
            }
        }
    }

    @Override
    public void onExecutorRemoved(SparkListenerExecutorRemoved event) {
        if (missed.remove(event.executorId())) {
            clearFailures();
        } else {
            removed.add(event.executorId());
        }
        hasNewRemoval = true;
    }

    /** Spark's scheduler takes no call on its own thread. Its set has at most four numbers, so a race can only miscount one. */
    private void clearFailures() {
        hasNewRemoval = false;
        deathsByStageAndTask.keySet().stream()
                .map(this::stage)
                .filter(Option::isDefined)
                .forEach(stage -> stage.get().clearFailures());
    }

    private Option<Stage> stage(int id) {
        return spark.dagScheduler().stageIdToStage().get(id);
    }
}
