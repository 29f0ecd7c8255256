package io.evenjoin.spark.sharing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.failure.JobMonitor;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.sharing.SharedWrite.Job;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import io.evenjoin.storage.commit.Output;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class InterruptedSharedWriteTest {
    @AutoClose
    private final SparkSession spark = SparkSession.builder()
            .master("local[2]")
            .config("spark.log.level", "OFF")
            .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
            .config(Setting.MODE.key(), "always")
            .getOrCreate();

    private final CompletableFuture<Thread> beginning = new CompletableFuture<>();
    private final CompletableFuture<Boolean> mayGoOn = new CompletableFuture<>();

    @Test
    void aCommitThatBeginsOnlyAfterTheInterruptIsClosed(@TempDir Path folder) throws Exception {
        spark.range(10).write().parquet(folder.resolve("t").toString());
        spark.read().parquet(folder.resolve("t").toString()).createOrReplaceTempView("t");
        Job job = slowToBegin(folder.resolve("out"));
        Thread caller = new Thread(() -> SharedWrite.run(List.of(job), new JobMonitor(spark), JoinProgress.NONE));

        caller.start();
        Thread late = beginning.get();
        caller.interrupt();
        caller.join();
        mayGoOn.complete(true);
        late.join();

        assertThat(folder.toFile().list()).containsExactly("t");
    }

    /** As with a call to a name node, which no interrupt takes back. */
    private Job slowToBegin(Path out) {
        Dataset<Row> joined = spark.sql("SELECT l.id FROM t l JOIN t r ON l.id = r.id");
        WriteRequest request = new WriteRequest(out.toString(), false, "l", "r", Map.of());
        Output output = CommittedJoin.folder(spark, request);
        InvocationHandler slow = (proxy, method, arguments) -> {
            Object result = method.invoke(output, arguments);
            if (method.getName().equals("begin")) {
                beginning.complete(Thread.currentThread());
                mayGoOn.join();
                Thread.interrupted();
            }
            return result;
        };
        PlannedJoin join = PlannedJoin.of(joined);
        return new Job(
                CommittedJoin.of(
                        joined,
                        (Output) Proxy.newProxyInstance(
                                getClass().getClassLoader(), new Class<?>[] {Output.class}, slow),
                        request),
                join,
                JoinShape.of(join).fold(reason -> fail(reason), shape -> shape));
    }
}
