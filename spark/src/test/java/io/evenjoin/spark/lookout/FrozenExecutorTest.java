package io.evenjoin.spark.lookout;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.spark.SparkConf;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Plain Spark jobs on real executors. Spark's own time-outs outlast the test, and no task may fail. */
@Timeout(180)
class FrozenExecutorTest {
    private static final int EXECUTORS = 2;
    private static final List<Integer> NUMBERS = IntStream.range(0, 12).boxed().toList();

    private static JavaSparkContext spark;

    @TempDir
    Path folder;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        Files.createDirectories(Path.of(System.getenv("SPARK_HOME"), "jars"));
        spark = new JavaSparkContext(new SparkConf()
                .setMaster("local-cluster[" + EXECUTORS + ",1,1024]")
                .setAppName("test")
                .set("spark.log.level", "ERROR")
                .set("spark.executor.extraClassPath", System.getProperty("java.class.path"))
                .set("spark.executor.extraJavaOptions", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC")
                .set("spark.executorEnv.SPARK_SCALA_VERSION", "2.13")
                .set("spark.plugins", LookoutPlugin.class.getName())
                .set("spark.network.timeout", "1h")
                .set("spark.task.maxFailures", "1"));
        while (spark.sc().getExecutorMemoryStatus().size() <= EXECUTORS) {
            Thread.sleep(100);
        }
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void aJobGoesOnWithoutAFrozenExecutorWhichIsUsedAgainOnceItWakes() throws Exception {
        File frozen = folder.resolve("frozen").toFile();
        List<Integer> result = numbers()
                .map(number -> {
                    if (number == 7 && frozen.createNewFile()) {
                        Files.writeString(frozen.toPath(), ownProcess());
                        signal("STOP", ownProcess());
                    }
                    return number;
                })
                .collect();
        assertThat(result).isEqualTo(NUMBERS);

        String process = Files.readString(frozen.toPath());
        signal("CONT", process);
        while (!Set.copyOf(numbers().map(any -> ownProcess()).collect()).contains(process)) {
            Thread.sleep(100);
        }
    }

    private static JavaRDD<Integer> numbers() {
        return spark.parallelize(NUMBERS, NUMBERS.size());
    }

    private static String ownProcess() {
        return Long.toString(ProcessHandle.current().pid());
    }

    private static void signal(String name, String process) throws IOException, InterruptedException {
        new ProcessBuilder("sh", "-c", "kill -" + name + " " + process).start().waitFor();
    }
}
