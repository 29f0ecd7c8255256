package io.evenjoin.spark.warmup;

import io.evenjoin.storage.store.DaemonThreads;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.spark.SparkConf;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.api.plugin.SparkPlugin;
import scala.Tuple2;

/** Begins the {@link WarmUp} in each executor as it starts, while the driver still plans the join. */
public final class WarmUpPlugin implements SparkPlugin {
    @Override
    public DriverPlugin driverPlugin() {
        return null;
    }

    @Override
    public ExecutorPlugin executorPlugin() {
        return new ExecutorPlugin() {
            @Override
            public void init(PluginContext context, Map<String, String> fromDriver) {
                DaemonThreads.named("evenjoin-first-use")
                        .newThread(new FutureTask<>(() -> useFileSystem(context.conf())))
                        .start();
                WarmUp.begin();
            }
        };
    }

    /**
     * Loads the file system's client while Spark still loads the first task. It uses an instance of its own, because
     * Hadoop's cached instance would keep these settings for all later users.
     */
    private static Object useFileSystem(SparkConf conf) throws IOException {
        Configuration hadoop = new Configuration();
        for (Tuple2<String, String> setting : conf.getAllWithPrefix("spark.hadoop.")) {
            hadoop.set(setting._1(), setting._2());
        }
        try (FileSystem files = FileSystem.newInstance(hadoop)) {
            return files.getFileStatus(new Path("/"));
        }
    }
}
