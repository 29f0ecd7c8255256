package io.evenjoin.spark.stage;

import io.evenjoin.core.placement.StallPolicy;
import io.evenjoin.core.placement.Worker;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shim.RunningAttempts;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.spark.SparkContext;
import org.slf4j.LoggerFactory;

/** Answers a {@link StallPolicy} from Spark's scheduler. */
record StalledCluster(SparkContext spark, LiveWorkers workers) implements StallPolicy.Cluster {
    @Override
    public List<Worker> occupied() {
        return ExecutorState.runningTasks(spark, workers.now());
    }

    @Override
    public List<Worker> occupiedByJoin() {
        return List.copyOf(RunningAttempts.executorsOf(spark, workers.jobProperty()));
    }

    @Override
    public List<Worker> answering(List<Worker> executors) {
        return ExecutorState.answering(spark, executors);
    }

    @Override
    public List<Worker> gettingOn(List<Worker> executors, Duration within) {
        Set<String> ids = RunningAttempts.executorsThatGetOn(
                spark, System.currentTimeMillis() - within.toMillis(), LiveWorkers.JOB_PROPERTY_PREFIX);
        return executors.stream().filter(each -> ids.contains(each.id())).toList();
    }

    /** Dynamic allocation asks for no more cores than there are tasks. */
    @Override
    public boolean mayGrow(int unfinishedTasks) {
        return !ExecutorState.isDynamic(spark) || unfinishedTasks > ExecutorState.cores(spark);
    }

    @Override
    public void giveUpMissing(Duration waited) {
        int live = workers.now().size();
        LoggerFactory.getLogger(JoinPlacement.class)
                .warn("The join has waited {} s for more executors, and goes on with {}", waited.toSeconds(), live);
        ExpectedWorkers.giveUp(spark, live);
    }
}
