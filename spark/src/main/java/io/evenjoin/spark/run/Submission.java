package io.evenjoin.spark.run;

import io.evenjoin.core.plan.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.SparkContext;
import scala.Option;
import scala.concurrent.ExecutionContext;
import scala.runtime.BoxedUnit;

/** A stage's unfinished tasks as one Spark job, and the jobs of their backups. Closing it cancels whatever still runs. */
final class Submission implements AutoCloseable {
    /** Why a task is killed whose twin has won. */
    static final String OVERTAKEN = "another attempt has finished first";

    private static final String INTERRUPT_ON_CANCEL = "spark.job.interruptOnCancel";

    private final Stage stage;
    private final long startNanos = System.nanoTime();
    private final Semaphore endings = new Semaphore(0);
    private final List<SimpleFutureAction<?>> jobs = new ArrayList<>();

    Submission(Stage stage) {
        this.stage = stage;
        submit(stage::submitUnfinished);
    }

    /** A backup that fails is forgotten: its twin will meet the same trouble, if it is the task's. */
    void backUp(Map<Integer, Worker> workersByTask) {
        if (!workersByTask.isEmpty()) {
            submit(() ->
                    stage.submitBackups(List.copyOf(workersByTask.keySet()), task -> List.of(workersByTask.get(task))));
        }
    }

    /** Whether the stage is done, after waiting this long at most. A failure is thrown as Spark would throw it. */
    boolean await(Duration time) throws InterruptedException {
        boolean unused = endings.tryAcquire(time.toMillis(), TimeUnit.MILLISECONDS);
        if (jobs.size() > 1 && stage.unfinished().isEmpty()) {
            cancel(Option.apply(OVERTAKEN));
            return true;
        }
        if (!jobs.get(0).isCompleted()) {
            return false;
        }
        jobs.get(0).value().get().get();
        cancel(Option.apply(OVERTAKEN));
        return true;
    }

    Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    /** Spark takes requests in order, so the next submission finds these jobs gone. */
    @Override
    public void close() {
        cancel(Option.empty());
    }

    private void cancel(Option<String> reason) {
        jobs.stream().filter(job -> !job.isCompleted()).forEach(job -> job.cancel(reason));
        jobs.clear();
    }

    /** A cancelled task may be waiting for the very worker that was lost, so it is interrupted. */
    private void submit(Supplier<SimpleFutureAction<?>> submit) {
        SparkContext spark = stage.tasks().context();
        String before = spark.getLocalProperty(INTERRUPT_ON_CANCEL);
        spark.setLocalProperty(INTERRUPT_ON_CANCEL, "true");
        try {
            SimpleFutureAction<?> job = submit.get();
            jobs.add(job);
            job.onComplete(
                    outcome -> {
                        endings.release();
                        return BoxedUnit.UNIT;
                    },
                    ExecutionContext.global());
        } finally {
            spark.setLocalProperty(INTERRUPT_ON_CANCEL, before);
        }
    }
}
