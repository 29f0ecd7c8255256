package io.evenjoin.cli.session;

import io.evenjoin.cluster.layout.ClassArchive;
import io.evenjoin.cluster.layout.Installation;
import io.evenjoin.cluster.shim.BlockFolders;
import io.evenjoin.cluster.shim.FirstUses;
import io.evenjoin.spark.warmup.ClassLinker;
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
 * Speeds up Spark's start. Spark starts on one thread, and spends most of that time on first uses of classes, lambdas
 * and native libraries. This class triggers independent ones in parallel.
 *
 * <pre>
 *   main     the options --- list files, read footers ------------------+-- analyse, plan --+-- the job
 *   core     Spark's settings --+-- SparkContext --+-- a tiny shuffle   |                   |
 *   SQL                         +-- SQL's settings, functions, rules ---+                   |
 *   linking  load the classes that the others are about to use                              |
 *   engine                join synthetic tables, so that the JVM compiles the engine -------+
 * </pre>
 *
 * Two threads deadlock if they enter a cycle of static initialisers at different classes. Spark's settings and SQL's
 * have such cycles, so each group is initialised by one thread, and awaited before anything else touches it.
 */
public final class ClassPreloader {
    /** Optional preloading needs this many cores. With fewer, it would slow the start itself. */
    private static final int MIN_CORES = 4;

    private static final AtomicBoolean ENABLED = new AtomicBoolean();

    private static final CompletableFuture<Void> CORE = CompletableFuture.runAsync(
            () -> new SparkConf().setAppName("loads every setting"), ClassPreloader::startThread);
    private static final CompletableFuture<Void> SQL =
            CORE.thenRunAsync(ClassPreloader::prepareSql, ClassPreloader::startThread);

    private ClassPreloader() {}

    /** Starts preloading. A new process calls this first, if its command needs Spark. */
    public static void begin() {
        ENABLED.set(Runtime.getRuntime().availableProcessors() >= MIN_CORES);
        ClassLinker.begin(() -> new ClassArchive(Installation.current()).classNames());
        preload(() -> {
            initialize("org.apache.hadoop.security.SecurityUtil", "org.sparkproject.jetty.http.MimeTypes");
            return ManagementFactory.getPlatformMBeanServer();
        });
        preload(FirstUses::labelRdd);
        // Spark's settings and SQL's functions need these two first. Neither depends on those, so they cannot deadlock.
        preload(() -> Class.forName("org.apache.spark.config.ConfigRegistry$DefaultInstanceHolder"));
        preload(() -> Class.forName("com.ibm.icu.text.Collator")
                .getMethod("getAvailableULocales")
                .invoke(null));
        if (ClassLinker.hasIdleCores()) {
            preload(FirstUses::parseCondition);
            preload(FirstUses::compileClass);
        }
    }

    static void warmUpEngine() {
        startThread(new FutureTask<>(ClassPreloader::addCompilerDirectives));
        if (ENABLED.get()) {
            WarmUp.begin();
        }
    }

    /**
     * Installs the JIT compiler's directives. The JVM option for that prints a line, which can be hidden only along
     * with the JVM's errors.
     */
    private static Object addCompilerDirectives() throws JMException {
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
        SparkContext context = FirstUses.context(conf.get());
        BlockFolders.makePrivate(context);
        if (context.isLocal()) {
            preload(() -> JavaSparkContext.fromSparkContext(context)
                    .broadcast(new SerializableConfiguration(context.hadoopConfiguration())));
            preload(() -> JavaSparkContext.fromSparkContext(context)
                    .parallelize(List.of(1, 2), 2)
                    .mapToPair(number -> new Tuple2<>(number, number))
                    .groupByKey()
                    .count());
        }
        SQL.join();
        return SparkSession.builder().getOrCreate();
    }

    /** A first query's analysis takes about as long as starting the context does, so one is done meanwhile. */
    private static void prepareSql() {
        initialize(
                "org.apache.spark.sql.internal.SQLConf$",
                "org.apache.spark.sql.catalyst.analysis.FunctionRegistry$",
                "org.apache.spark.sql.catalyst.analysis.TableFunctionRegistry$",
                "org.apache.spark.sql.catalyst.analysis.SimpleAnalyzer$");
        if (ENABLED.get()) {
            new FutureTask<>(FirstUses::planJoin).run();
        }
    }

    /** Runs an optional warm-up in the background, and ignores its outcome. */
    private static void preload(Callable<?> warmUp) {
        if (ENABLED.get()) {
            startThread(new FutureTask<>(warmUp));
        }
    }

    private static void startThread(Runnable task) {
        Thread thread = new Thread(task, "preload");
        thread.setDaemon(true);
        thread.start();
    }

    private static void initialize(String... classes) {
        for (String name : classes) {
            try {
                Class.forName(name);
            } catch (ClassNotFoundException absent) {
                // Another version of Spark lacks this class, and initialises its own on demand.
            }
        }
    }
}
