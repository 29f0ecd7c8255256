package io.evenjoin.spark;

import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.spark.SparkConf;
import org.apache.spark.deploy.master.Master$;
import org.apache.spark.deploy.worker.Worker$;
import org.apache.spark.rpc.RpcEnv;
import org.apache.spark.sql.SparkSession;
import scala.Option;

/**
 * A standalone Spark whose executors are real processes of one core each. Unlike under a {@code local-cluster} master, each
 * has a loopback address of its own, since Spark starts a speculative attempt only on another host.
 */
public final class LocalCluster implements AutoCloseable {
    private final List<RpcEnv> daemons = new ArrayList<>();
    private final SparkConf conf = new SparkConf().set("spark.master.rest.enabled", "false");
    private final String work;
    private final SparkSession spark;

    /** Returns once the executors are up, unless they are dynamic. Spark's own settings are its defaults, but for the given ones. */
    public LocalCluster(int workers, Map<String, Object> settings) throws IOException, InterruptedException {
        Path home = Path.of(System.getenv("SPARK_HOME"));
        Files.createDirectories(home.resolve("jars"));
        settings.forEach((key, value) -> conf.set(key, value.toString()));
        conf.remove("spark.shuffle.service.enabled");
        daemons.add(
                Master$.MODULE$.startRpcEnvAndEndpoint("127.0.0.1", 0, 0, conf)._1());
        String master = daemons.get(0).address().toSparkURL();
        work = Files.createTempDirectory(home, "work").toString();
        for (int worker = 1; worker <= workers; worker++) {
            addWorker();
        }
        spark = SparkSession.builder()
                .master(master)
                .config("spark.log.level", "ERROR")
                .config("spark.executor.extraClassPath", System.getProperty("java.class.path"))
                .config("spark.executor.extraJavaOptions", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC")
                .config("spark.executorEnv.SPARK_SCALA_VERSION", System.getProperty("scala.binary.version"))
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .config(Setting.MODE.key(), "always")
                .config(Setting.MIN_TASK_ROWS.key(), 100)
                .config(settings)
                .getOrCreate();
        awaitExecutors(conf.getBoolean("spark.dynamicAllocation.enabled", false) ? 0 : workers);
    }

    public SparkSession spark() {
        return spark;
    }

    public void addWorker() {
        addWorkerOn("127.0.0." + (daemons.size() + 1));
    }

    public void addWorkerOn(String host) {
        int worker = daemons.size();
        String[] master = {daemons.get(worker - 1).address().toSparkURL()};
        daemons.add(
                0,
                Worker$.MODULE$.startRpcEnvAndEndpoint(
                        host, 0, 0, 1, 1024, master, work, Option.apply(worker), conf, Option.empty()));
    }

    /** Ignores the block managers of dead executors. Spark may keep one for good if its executor is killed just after it started. */
    public void awaitExecutors(int count) throws InterruptedException {
        while (!hasLiveExecutors(count)) {
            Thread.sleep(100);
        }
    }

    private boolean hasLiveExecutors(int count) {
        var executors = spark.sparkContext().getExecutorIds();
        var managers = spark.sparkContext()
                .env()
                .blockManager()
                .master()
                .getMemoryStatus()
                .keysIterator();
        int registered = 0;
        while (managers.hasNext()) {
            registered += executors.contains(managers.next().executorId()) ? 1 : 0;
        }
        return executors.size() == count && registered == count;
    }

    /** Returns once the driver has forgotten that executor, which may be seconds after its death. */
    public void killAnExecutor() throws InterruptedException {
        String victim = spark.sparkContext().getExecutorIds().head();
        spark.sparkContext().killAndReplaceExecutor(victim);
        while (spark.sparkContext().getExecutorIds().contains(victim)) {
            Thread.sleep(100);
        }
    }

    @Override
    public void close() {
        spark.stop();
        daemons.forEach(RpcEnv::shutdown);
    }
}
