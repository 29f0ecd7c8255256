package io.evenjoin.spark.shim;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.spark.TaskContext;
import org.apache.spark.TaskContext$;
import org.apache.spark.shuffle.FetchFailedException;
import org.apache.spark.unsafe.Platform;
import org.junit.jupiter.api.Test;

class TaskThreadTest {
    private final TaskContext task = TaskContext$.MODULE$.empty();

    @Test
    void aFetchThatIsStoppedBlamesNoExecutor() {
        new TaskThread(task, "test", TaskThreadTest::fetchUntilInterrupted).stop();

        assertThat(task.fetchFailed().isEmpty()).isTrue();
    }

    @Test
    void aFetchThatIsStoppedDoesNotHideARealFailure() {
        FetchFailedException real = failure(null);
        task.setFetchFailed(real);

        new TaskThread(task, "test", TaskThreadTest::fetchUntilInterrupted).stop();

        assertThat(task.fetchFailed().get()).isSameAs(real);
    }

    /** Spark's reader turns an interrupted read into a fetch failure. */
    private static void fetchUntilInterrupted() {
        try {
            Thread.sleep(Long.MAX_VALUE);
        } catch (InterruptedException interrupt) {
            Platform.throwException(failure(interrupt));
        }
    }

    private static FetchFailedException failure(Throwable cause) {
        return new FetchFailedException(null, 0, 0, 0, 0, "The block cannot be read", cause);
    }
}
