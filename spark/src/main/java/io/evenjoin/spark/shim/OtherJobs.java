package io.evenjoin.spark.shim;

import java.util.List;
import java.util.Set;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.Pool;
import org.apache.spark.scheduler.SchedulingMode;
import org.apache.spark.scheduler.TaskSetManager;

/**
 * What the application's other jobs need of the cores that some jobs hold. Spark shares cores only when a task ends, and
 * its public API does not say who is waiting.
 *
 * @param wantCores whether any of them has a task that has not started
 * @param coresOwed how many of those cores they would have under the scheduler's policy, if all tasks were short
 */
public record OtherJobs(boolean wantCores, int coresOwed) {
    /** @param firstJobId the place of these jobs in a queue that goes by the order of submission */
    public static OtherJobs beside(SparkContext spark, Set<Integer> jobIds, int firstJobId) {
        synchronized (spark.taskScheduler()) {
            Pool root = spark.taskScheduler().rootPool();
            List<TaskSetManager> own = RunningAttempts.stagesIn(root)
                    .filter(stage -> jobIds.contains(stage.taskSet().priority()))
                    .toList();
            List<TaskSetManager> waiting = RunningAttempts.stagesIn(root)
                    .filter(stage -> !jobIds.contains(stage.taskSet().priority()))
                    .filter(stage -> !stage.isZombie() && unstarted(stage) > 0)
                    .toList();
            if (own.isEmpty() || waiting.isEmpty() || root.runningTasks() < ExecutorState.cores(spark)) {
                return new OtherJobs(!waiting.isEmpty(), 0);
            }
            Pool pool = own.get(0).parent();
            List<TaskSetManager> equals = waiting.stream()
                    .filter(stage -> (stage.parent() == pool ? pool : root)
                            .schedulingMode()
                            .equals(SchedulingMode.FAIR()))
                    .toList();
            int toEarlier = waiting.stream()
                    .filter(stage -> !equals.contains(stage) && stage.taskSet().priority() < firstJobId)
                    .mapToInt(OtherJobs::unstarted)
                    .sum();
            return new OtherJobs(true, toEarlier + owedToEquals(running(own), equals));
        }
    }

    private static int owedToEquals(int held, List<TaskSetManager> equals) {
        int fairShare = (int) Math.ceil((double) (held + running(equals)) / (1 + equals.size()));
        int least = equals.stream().anyMatch(stage -> stage.runningTasks() == 0) ? 1 : 0;
        return Math.min(equals.stream().mapToInt(OtherJobs::unstarted).sum(), Math.max(least, held - fairShare));
    }

    private static int running(List<TaskSetManager> stages) {
        return stages.stream().mapToInt(stage -> stage.runningTasks()).sum();
    }

    static int unstarted(TaskSetManager stage) {
        return stage.numTasks() - stage.runningTasks() - stage.tasksSuccessful();
    }
}
