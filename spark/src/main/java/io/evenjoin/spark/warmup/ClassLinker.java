package io.evenjoin.spark.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.storage.store.DaemonThreads;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPInputStream;

/**
 * Loads and links classes on idle cores, before the one thread that starts Spark and plans the first query needs them.
 * That runs no static initialiser, so it cannot deadlock and affects speed only. See journal/fixed-cost.md.
 */
public final class ClassLinker {
    /** With fewer cores, it would slow the start itself. */
    private static final int MIN_CORES = 8;

    private static final int THREADS = 4;
    private static final AtomicBoolean BEGUN = new AtomicBoolean();

    private ClassLinker() {}

    public static boolean hasIdleCores() {
        return Runtime.getRuntime().availableProcessors() >= MIN_CORES;
    }

    /** For the classes that a new session loads up to the end of its first join. {@code cli/list-classes} lists them. */
    public static void beginForFirstStatement() {
        begin(ClassLinker::ofFirstStatement);
    }

    /**
     * Only the first call in a process does anything.
     *
     * @param names with slashes, in the order of their first use
     */
    public static void begin(Callable<List<String>> names) {
        if (hasIdleCores() && !BEGUN.getAndSet(true)) {
            start(new FutureTask<>(() -> linkInParallel(names.call())));
        }
    }

    static List<String> ofFirstStatement() throws IOException {
        try (InputStream list = new GZIPInputStream(ClassLinker.class.getResourceAsStream("first-statement.txt.gz"))) {
            return new String(list.readAllBytes(), UTF_8).lines().toList();
        }
    }

    /** Returns false for a class that this Spark lacks. A list that is out of date costs only time. */
    static boolean link(String name) {
        try {
            // The JVM links a class before it lists its fields.
            var unused = Class.forName(name.replace('/', '.'), false, ClassLinker.class.getClassLoader())
                    .getFields();
            return true;
        } catch (ClassNotFoundException | LinkageError absent) {
            return false;
        }
    }

    private static Object linkInParallel(List<String> names) {
        AtomicInteger taken = new AtomicInteger();
        for (int thread = 0; thread < THREADS; thread++) {
            start(() -> {
                for (int next = taken.getAndIncrement(); next < names.size(); next = taken.getAndIncrement()) {
                    link(names.get(next));
                }
            });
        }
        return names;
    }

    private static void start(Runnable task) {
        DaemonThreads.named("evenjoin-linking").newThread(task).start();
    }
}
