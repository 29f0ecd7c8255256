package io.evenjoin.spark.shim;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.core.placement.HangWait;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.ShuffleMapTask;
import org.apache.spark.scheduler.TaskInfo;
import org.apache.spark.scheduler.TaskSetManager;

/**
 * Has Spark start one more speculative attempt of each task whose attempts have all outlasted their {@link HangWait}.
 * Spark's own speculation cannot do that, for three reasons:
 *
 * <ul>
 *   <li>It needs finished tasks to compare with.
 *   <li>It starts an attempt only beside exactly one other. So while a copy is wanted, Spark's count of them is set to 1.
 *   <li>It avoids every host that has had an attempt, even a declined one. So the ended attempts are taken off the task's list.
 * </ul>
 *
 * Once {@link #repeat} has been called, it must be called regularly until the jobs have ended, to put that count right.
 */
public final class HungTasks {
    private static final int TOLERATED_FACTOR = 2;

    private final SparkContext spark;
    private final String property;
    private final Set<Task> miscounted = new HashSet<>();

    /** The tasks of a kind that has no wait are not repeated. */
    public record Waits(Optional<HangWait> ofMapTasks, Optional<HangWait> ofResultTasks) {
        private Waits inDoubt() {
            return new Waits(ofMapTasks.map(HangWait::inDoubt), ofResultTasks.map(HangWait::inDoubt));
        }

        private Optional<HangWait> of(TaskSetManager stage) {
            return stage.tasks()[0] instanceof ShuffleMapTask ? ofMapTasks : ofResultTasks;
        }
    }

    private record Task(TaskSetManager stage, int index) {}

    private record Late(Task task, List<String> hosts, boolean needsCopy) {}

    /** Watches the jobs that have this local property. */
    public HungTasks(SparkContext spark, String property) {
        this.spark = spark;
        this.property = property;
    }

    /**
     * Asks for the copies that are due, and returns the hosts on which attempts hang.
     *
     * @param areFew whether these hosts are the exception. If not, their attempts get a longer wait.
     */
    public Set<String> repeat(Waits waits, Predicate<Set<String>> areFew) {
        synchronized (spark.taskScheduler()) {
            miscounted.removeIf(task -> task.stage.isZombie());
            miscounted.forEach(HungTasks::recount);
            List<Late> late = late(waits);
            if (!areFew.test(hostsOf(late))) {
                late = late(waits.inDoubt());
            }
            late.stream().filter(Late::needsCopy).forEach(each -> copy(each.task));
            return hostsOf(late);
        }
    }

    /** The hosts that have run one attempt for longer than this, even one that has been cancelled. */
    public Set<String> hostsRunningFor(Duration time) {
        synchronized (spark.taskScheduler()) {
            return RunningAttempts.stagesWith(spark, property)
                    .flatMap(RunningAttempts::runningIn)
                    .filter(attempt -> age(attempt).compareTo(time) > 0)
                    .map(TaskInfo::host)
                    .collect(toSet());
        }
    }

    private List<Late> late(Waits waits) {
        return RunningAttempts.stagesWith(spark, property)
                .filter(stage -> !stage.isZombie() && !stage.isBarrier())
                .flatMap(stage -> waits.of(stage).stream().flatMap(wait -> late(stage, wait)))
                .toList();
    }

    private static Stream<Late> late(TaskSetManager stage, HangWait least) {
        if (RunningAttempts.runningIn(stage).noneMatch(attempt -> least.isOver(age(attempt)))) {
            return Stream.empty();
        }
        long longestMillis = asJava(stage.taskInfos()).values().stream()
                .filter(TaskInfo::successful)
                .mapToLong(TaskInfo::duration)
                .max()
                .orElse(0);
        HangWait wait = least.atLeast(Duration.ofMillis(TOLERATED_FACTOR * longestMillis));
        return RunningAttempts.runningIn(stage)
                .filter(attempt -> !stage.successful()[attempt.index()])
                .collect(groupingBy(TaskInfo::index))
                .entrySet()
                .stream()
                .map(task -> late(new Task(stage, task.getKey()), task.getValue(), wait));
    }

    private static Late late(Task task, List<TaskInfo> attempts, HangWait wait) {
        HangWait forNewest = wait.afterCopies(attempts.size() - 1);
        return new Late(
                task,
                attempts.stream()
                        .filter(attempt -> wait.isOver(age(attempt)))
                        .map(TaskInfo::host)
                        .toList(),
                attempts.stream().allMatch(attempt -> forNewest.isOver(age(attempt))));
    }

    private void copy(Task task) {
        TaskSetManager stage = task.stage;
        miscounted.add(task);
        stage.copiesRunning()[task.index] = 1;
        stage.taskAttempts()[task.index] = stage.taskAttempts()[task.index]
                .iterator()
                .filter(TaskInfo::running)
                .toList();
        // Spark may have taken the task out of either of these, and left it in the other.
        if (stage.speculatableTasks().add(task.index)
                || !stage.pendingSpeculatableTasks().all().contains(task.index)) {
            stage.addPendingTask(task.index, /* resolveRacks= */ true, /* speculatable= */ true);
        }
    }

    /** Spark runs a failed task again only if its count is exactly 0, and otherwise drops it from the queue. */
    private static void recount(Task task) {
        TaskSetManager stage = task.stage;
        int running = stage.taskAttempts()[task.index].count(TaskInfo::running);
        if (!stage.successful()[task.index] && stage.copiesRunning()[task.index] != running) {
            stage.copiesRunning()[task.index] = running;
            if (running == 0) {
                stage.addPendingTask(task.index, /* resolveRacks= */ true, /* speculatable= */ false);
            }
        }
    }

    private static Set<String> hostsOf(List<Late> tasks) {
        return tasks.stream().flatMap(task -> task.hosts.stream()).collect(toSet());
    }

    private static Duration age(TaskInfo attempt) {
        return Duration.ofMillis(System.currentTimeMillis() - attempt.launchTime());
    }
}
