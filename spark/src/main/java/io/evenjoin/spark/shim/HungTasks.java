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
import java.util.function.Function;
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
    private final Function<TaskInfo, Duration> waited;
    private final Set<Task> miscounted = new HashSet<>();

    private record Task(TaskSetManager stage, int index) {}

    private record Late(Task task, List<String> hosts, boolean needsCopy) {}

    /** @param waited for how long an attempt has kept its stage waiting */
    public HungTasks(SparkContext spark, Function<TaskInfo, Duration> waited) {
        this.spark = spark;
        this.waited = waited;
    }

    /**
     * Asks for the copies that are due, and returns the hosts on which attempts hang.
     *
     * @param waits empty for a stage whose tasks are not to be repeated
     * @param areFew whether these hosts are the exception. If not, their attempts get a longer wait.
     */
    public Set<String> repeat(Function<RunningStage, Optional<HangWait>> waits, Predicate<Set<String>> areFew) {
        synchronized (spark.taskScheduler()) {
            miscounted.removeIf(task -> task.stage.isZombie());
            miscounted.forEach(HungTasks::recount);
            List<Late> late = late(waits);
            if (!areFew.test(hostsOf(late))) {
                late = late(waits.andThen(wait -> wait.map(HangWait::inDoubt)));
            }
            late.stream()
                    .filter(Late::needsCopy)
                    .map(Late::task)
                    .filter(HungTasks::hasNumberLeft)
                    .forEach(this::copy);
            return hostsOf(late);
        }
    }

    private List<Late> late(Function<RunningStage, Optional<HangWait>> waits) {
        return RunningAttempts.stagesIn(spark.taskScheduler().rootPool())
                .filter(stage -> !stage.isZombie() && !stage.isBarrier())
                .flatMap(stage ->
                        waits.apply(new RunningStage(spark, stage)).stream().flatMap(wait -> late(stage, wait)))
                .toList();
    }

    private Stream<Late> late(TaskSetManager stage, HangWait usual) {
        if (RunningAttempts.runningIn(stage)
                .noneMatch(attempt -> usual.onHungMachine().isOver(waited.apply(attempt)))) {
            return Stream.empty();
        }
        Set<String> hung = hostsOfBeatenAttempts(usual);
        Function<TaskInfo, HangWait> least = attempt -> hung.contains(attempt.host()) ? usual.onHungMachine() : usual;
        if (RunningAttempts.runningIn(stage)
                .noneMatch(attempt -> least.apply(attempt).isOver(waited.apply(attempt)))) {
            return Stream.empty();
        }
        long longestMillis = asJava(stage.taskInfos()).values().stream()
                .filter(TaskInfo::successful)
                .mapToLong(TaskInfo::duration)
                .max()
                .orElse(0);
        Function<TaskInfo, HangWait> waits =
                least.andThen(wait -> wait.atLeast(Duration.ofMillis(TOLERATED_FACTOR * longestMillis)));
        return RunningAttempts.runningIn(stage)
                .filter(attempt -> !stage.successful()[attempt.index()])
                .collect(groupingBy(TaskInfo::index))
                .entrySet()
                .stream()
                .map(task -> late(new Task(stage, task.getKey()), task.getValue(), waits));
    }

    private Late late(Task task, List<TaskInfo> attempts, Function<TaskInfo, HangWait> waits) {
        return new Late(
                task,
                attempts.stream()
                        .filter(attempt -> waits.apply(attempt).isOver(waited.apply(attempt)))
                        .map(TaskInfo::host)
                        .toList(),
                attempts.stream()
                        .allMatch(attempt -> waits.apply(attempt)
                                .afterCopies(attempts.size() - 1)
                                .isOver(waited.apply(attempt))));
    }

    /** Spark kills an attempt whose task another has finished. If it is still there, it cannot even be killed. */
    private Set<String> hostsOfBeatenAttempts(HangWait wait) {
        return RunningAttempts.stagesIn(spark.taskScheduler().rootPool())
                .flatMap(stage ->
                        RunningAttempts.runningIn(stage).filter(attempt -> stage.successful()[attempt.index()]))
                .filter(attempt -> wait.isOver(waited.apply(attempt)))
                .map(TaskInfo::host)
                .collect(toSet());
    }

    /** A remote shuffle service may have room for only as many attempts of a map task as Spark lets fail. */
    private static boolean hasNumberLeft(Task task) {
        return !needsOwnNumber(task) || task.stage.taskAttempts()[task.index].size() < task.stage.maxTaskFailures();
    }

    /** Such a service tells attempts apart by their numbers, which Spark takes from the length of the task's list. */
    private static boolean needsOwnNumber(Task task) {
        return task.stage.tasks()[0] instanceof ShuffleMapTask && MapStage.isShuffleRemote();
    }

    private void copy(Task task) {
        TaskSetManager stage = task.stage;
        miscounted.add(task);
        stage.copiesRunning()[task.index] = 1;
        if (!needsOwnNumber(task)) {
            stage.taskAttempts()[task.index] = stage.taskAttempts()[task.index]
                    .iterator()
                    .filter(TaskInfo::running)
                    .toList();
        }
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

    public static Duration age(TaskInfo attempt) {
        return Duration.ofMillis(System.currentTimeMillis() - attempt.launchTime());
    }
}
