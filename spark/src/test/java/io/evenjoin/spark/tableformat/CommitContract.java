package io.evenjoin.spark.tableformat;

import static io.evenjoin.spark.tableformat.Lake.JOIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** What a write to a table promises on every store, in every format. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class CommitContract {
    static final String CREATE = "CREATE TABLE $t (a BIGINT, text STRING, b BIGINT, day INT) $using";
    static final String BY_DAY = CREATE + " PARTITIONED BY (day)";
    static final String OLD_ROWS = "INSERT INTO $t VALUES (-1, 'old', -1, 1), (-2, 'old', -2, 7)";
    static final String ROWS = "SELECT a, text, b, day " + JOIN;
    static final String INTERFERED = "SELECT interfere(a) AS a, text, b, day " + JOIN;

    Lake lake;

    /** Started here, since a thread that a task starts would inherit its properties. */
    private final ExecutorService otherClient = Executors.newSingleThreadExecutor();

    private Optional<FutureTask<?>> otherAction = Optional.empty();

    abstract Format format();

    @AfterAll
    void stop() {
        otherClient.shutdown();
        lake.close();
    }

    @Test
    void createsAppendsAndOverwritesInOneSnapshotEach() {
        Lake.Table table = lake.table("plain");
        table.write("CREATE TABLE $t $using PARTITIONED BY (day) AS " + ROWS);
        table.write("INSERT INTO $t " + ROWS);
        table.write("INSERT OVERWRITE $t PARTITION (day = 1) SELECT a, text, b " + JOIN
                + " WHERE coalesce(a + b, 0) % 2 = 0");
        table.assertRead(true, "SELECT text FROM $t t JOIN r ON t.a = r.b");
        table.keepForOtherReaders();
    }

    @Test
    void aTaskThatFailsOnceLeavesNoRowTwiceAndNoFile() throws IOException {
        Lake.Table table = lake.table("retried").prepare(CREATE);
        Interference.arm(lake.ours, Interference::failTheTask);

        table.write((session, name) ->
                session.sql("INSERT INTO " + name + " " + (session == lake.ours ? INTERFERED : ROWS)));

        assertThat(Interference.hasHappened()).isTrue();
        table.assertNothingIsLeftBehind();
    }

    @Test
    void aWriteThatFailsChangesNothingAndLeavesNoFile() throws IOException {
        Lake.Table table = lake.table("failed").prepare(CREATE).prepare(OLD_ROWS);
        String statement = "INSERT OVERWRITE $t SELECT a, IF(a = 999, raise_error('no 999'), text), b, day " + JOIN;

        assertThatThrownBy(() -> lake.ours.sql(table.text(statement))).hasStackTraceContaining("no 999");

        table.assertSameAsTwin();
        assertThat(table.filesOfOurJobs()).isEmpty();
    }

    @Test
    void anAppendDuringAnAppendIsKeptAndSeesNoneOfOurRows() throws Exception {
        Lake.Table table = lake.table("raced").prepare(BY_DAY);
        SparkSession other = lake.newSession();
        meanwhile(() -> {
            other.sql(table.text(OLD_ROWS));
            return assertThat(other.table(table.name).count()).isEqualTo(2);
        });

        lake.ours.sql(table.text("INSERT INTO $t " + INTERFERED));

        for (String statement : List.of(OLD_ROWS, "INSERT INTO $t " + ROWS)) {
            lake.stock.sql(statement.replace("$t", table.twin));
        }
        table.assertSameAsTwin();
        table.assertNothingIsLeftBehind();
    }

    /** Has another client act in the middle of our next write of {@link #INTERFERED}. */
    void meanwhile(Callable<?> action) throws Exception {
        otherClient.submit(() -> {}).get();
        FutureTask<?> task = new FutureTask<>(action);
        otherAction = Optional.of(task);
        Interference.arm(lake.ours, () -> otherClient.submit(task).get());
    }

    @AfterEach
    void theOtherClientHasActed() throws Exception {
        Optional<FutureTask<?>> action = otherAction;
        otherAction = Optional.empty();
        if (action.isPresent()) {
            assertThat(action.get().isDone()).as("the other client has acted").isTrue();
            action.get().get();
        }
    }
}
