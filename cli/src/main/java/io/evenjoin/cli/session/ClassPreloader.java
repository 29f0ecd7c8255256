package io.evenjoin.cli.session;

import io.evenjoin.cluster.layout.Installation;
import io.evenjoin.spark.warmup.WarmUp;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import javax.management.JMException;
import javax.management.ObjectName;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.util.SerializableConfiguration;
import scala.Tuple2;

/**
 * Spark starts on one thread, and spends its time on first uses: of a class, a lambda, a native library. Here those that
 * do not depend on each other happen at once.
 *
 * <pre>
 *   main     the options --- list files, read footers ------------------+-- analyse, plan --+-- the job
 *   core     Spark's settings --+-- SparkContext --+-- a tiny shuffle   |                   |
 *   SQL                         +-- SQL's settings, functions, rules ---+                   |
 *   engine                join made-up tables, so that the JVM compiles the engine ---------+
 * </pre>
 *
 * Two threads deadlock if they enter a cycle of static initialisers at different classes. Spark's settings and SQL's have
 * such cycles, so each group is initialised by one thread, and awaited before anything else touches it.
 */
public final class ClassPreloader {
    /** With fewer, the rehearsals would take a core from the start itself. */
    private static final int MIN_CORES = 4;

    private static final AtomicBoolean MAY_REHEARSE = new AtomicBoolean();

    private static final CompletableFuture<Void> CORE = CompletableFuture.runAsync(
            () -> new SparkConf().setAppName("loads every setting"), ClassPreloader::startThread);
    private static final CompletableFuture<Void> SQL = CORE.thenRunAsync(
            () -> initialise(
                    "org.apache.spark.sql.internal.SQLConf$",
                    "org.apache.spark.sql.catalyst.analysis.FunctionRegistry$",
                    "org.apache.spark.sql.catalyst.analysis.TableFunctionRegistry$",
                    "org.apache.spark.sql.catalyst.analysis.SimpleAnalyzer$"),
            ClassPreloader::startThread);

    private ClassPreloader() {}

    /** The first thing that a new process does, if its command will need Spark. */
    public static void begin() {
        MAY_REHEARSE.set(Runtime.getRuntime().availableProcessors() >= MIN_CORES);
        rehearse(() -> {
            initialise("org.apache.hadoop.security.SecurityUtil", "org.sparkproject.jetty.http.MimeTypes");
            return ManagementFactory.getPlatformMBeanServer();
        });
    }

    static void warmUpEngine() {
        startThread(new FutureTask<>(ClassPreloader::directCompiler));
        if (MAY_REHEARSE.get()) {
            WarmUp.begin();
        }
    }

    /** As an option of the JVM, this would print a line that only hiding the JVM's errors can hide. */
    private static Object directCompiler() throws JMException {
        String file = Installation.current().conf("compiler-directives.json").toString();
        return ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        "compilerDirectivesAdd",
                        new Object[] {new String[] {'"' + file + '"'}},
                        new String[] {String[].class.getName()});
    }

    static SparkSession start(Supplier<SparkConf> conf) {
        CORE.join();
        SparkContext context = SparkContext.getOrCreate(conf.get());
        if (context.isLocal()) {
            rehearse(() -> SerializableConfiguration.broadcast(context, context.hadoopConfiguration()));
            rehearse(() -> JavaSparkContext.fromSparkContext(context)
                    .parallelize(List.of(1, 2), 2)
                    .mapToPair(number -> new Tuple2<>(number, number))
                    .groupByKey()
                    .count());
        }
        SQL.join();
        return SparkSession.builder().getOrCreate();
    }

    /** Nobody waits for a rehearsal, or cares whether it fails. */
    private static void rehearse(Callable<?> rehearsal) {
        if (MAY_REHEARSE.get()) {
            startThread(new FutureTask<>(rehearsal));
        }
    }

    private static void startThread(Runnable task) {
        Thread thread = new Thread(task, "start-ahead");
        thread.setDaemon(true);
        thread.start();
    }

    private static void initialise(String... classes) {
        for (String name : classes) {
            try {
                Class.forName(name);
            } catch (ClassNotFoundException inAnotherSpark) {
                // Then Spark initialises whatever it has instead, when it needs it.
            }
        }
    }
}
