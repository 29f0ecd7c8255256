package io.evenjoin.spark.write;

import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.storage.commit.Committed;
import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.commit.Output;
import io.evenjoin.storage.commit.PendingCommit;
import io.evenjoin.storage.commit.StagingArea;
import io.evenjoin.storage.parquet.FileSource;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store refuses some of the tasks' files, in the words of HDFS. */
class RefusedWritesTest {
    private static final String NO_ROOM = "File /out/part-1 could only be written to 0 of the 1 minReplication nodes. "
            + "There are 3 datanode(s) running and 0 node(s) are excluded in this operation.";
    private static final AtomicInteger REFUSALS_LEFT = new AtomicInteger();

    private final List<String> stages = new CopyOnWriteArrayList<>();

    @TempDir
    private Path folder;

    private record RefusingStore(StagingArea real, String message) implements StagingArea {
        @Override
        public FileSource filesOf(FileKind kind, String attemptName) {
            FileSource files = real.filesOf(kind, attemptName);
            return () -> {
                if (REFUSALS_LEFT.getAndDecrement() > 0) {
                    throw new IOException(message);
                }
                return files.create();
            };
        }

        @Override
        public long writtenBytes() {
            return real.writtenBytes();
        }

        @Override
        public boolean isLocal() {
            return true;
        }
    }

    @AfterAll
    static void stopSpark() {
        SparkSession.active().stop();
    }

    @ParameterizedTest
    @ValueSource(strings = {NO_ROOM, "Cannot create file/out/part-1. Name node is in safe mode."})
    void aStoreThatKeepsRefusingIsNamed(String message) {
        assertThatThrownBy(() -> join(Integer.MAX_VALUE, message)).hasMessageContainingAll("[WRITES_REFUSED]", message);

        assertThat(stages).contains("route 1").noneMatch(stage -> stage.startsWith("start over"));
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aJobOutlastsAShortRefusalWithoutShufflingAgain() {
        assertThat(join(2, NO_ROOM).manifest().rows()).isEqualTo(1000);

        assertThat(stages).contains("route 1").noneMatch(stage -> stage.startsWith("start over"));
    }

    @Test
    void sparksRowsOutlastAShortRefusal() {
        assertThat(write(2, NO_ROOM, this::fromSpark).manifest().rows()).isEqualTo(1000);

        assertThat(REFUSALS_LEFT).hasNegativeValue();
        assertThat(stages).noneMatch(stage -> stage.startsWith("start over"));
    }

    @Test
    void sparksRowsDoNotWaitForEver() {
        assertThatThrownBy(() -> write(Integer.MAX_VALUE, NO_ROOM, this::fromSpark))
                .hasMessageContaining("[WRITES_REFUSED]");

        assertThat(folder).isEmptyDirectory();
    }

    private Committed fromSpark(CommittedJoin write, Dataset<Row> joined) {
        return write.runFrom(SparkRowsWriteTest.rowsOf(joined), (stage, done) -> stages.add(stage));
    }

    private Committed join(int refusals, String message) {
        return write(
                refusals,
                message,
                (write, joined) -> write.run(() -> PlannedJoin.of(joined), (stage, done) -> stages.add(stage)));
    }

    private Committed write(int refusals, String message, BiFunction<CommittedJoin, Dataset<Row>, Committed> run) {
        REFUSALS_LEFT.set(refusals);
        SparkSession spark = SparkSession.builder().master("local[2]").getOrCreate();
        spark.conf().set(Setting.TIMEOUT_SECONDS.key(), 2);
        Dataset<Row> joined = spark.range(1000).toDF("a").join(spark.range(1000).toDF("b"), expr("a = b"));
        WriteRequest request = new WriteRequest(folder.resolve("out").toString(), false, "", "", Map.of());
        Output output = wrapped(
                Output.class,
                CommittedJoin.folder(spark, request),
                begun -> begun instanceof PendingCommit commit
                        ? wrapped(
                                PendingCommit.class,
                                commit,
                                area -> area instanceof StagingArea real ? new RefusingStore(real, message) : area)
                        : begun);
        return run.apply(CommittedJoin.of(joined, output, request), joined);
    }

    private static <T> T wrapped(Class<T> type, T real, UnaryOperator<Object> results) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (proxy, method, arguments) -> results.apply(method.invoke(real, arguments))));
    }
}
