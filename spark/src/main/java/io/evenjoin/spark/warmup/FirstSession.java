package io.evenjoin.spark.warmup;

import io.evenjoin.spark.compatibility.Compatibility;
import io.evenjoin.storage.store.DaemonThreads;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Hides the check of our classes behind work that Spark's first session must do anyway. See journal/logs-through-sql.md.
 *
 * <pre>
 *   the session's thread   initialise MLlib's functions --+-- inject our rules -- plan the first statement
 *   check                  check our classes --+----------+
 *   warm-up                                    +-- join synthetic tables
 *   linking                load the classes of the first statement
 * </pre>
 */
public final class FirstSession {
    /** Spark 4 initialises this on the same thread, just after the extensions. It takes longer than the check. */
    private static final String FUNCTIONS_OF_MLLIB = "org.apache.spark.sql.ml.InternalFunctionRegistration$";

    private static final AtomicBoolean BEGUN = new AtomicBoolean();

    private FirstSession() {}

    /** Only the first call in a process does anything. */
    public static void prepare(String master) {
        if (BEGUN.getAndSet(true)) {
            return;
        }
        ClassLinker.beginForFirstStatement();
        DaemonThreads.named("evenjoin-check")
                .newThread(new FutureTask<>(() -> checkAndWarmUp(master), null))
                .start();
        try {
            Class.forName(FUNCTIONS_OF_MLLIB);
        } catch (ClassNotFoundException absent) {
            // The session then only waits for the check.
        }
    }

    private static void checkAndWarmUp(String master) {
        // On a cluster, the tasks run elsewhere.
        if (Compatibility.ofDropInJar().isEmpty() && master.startsWith("local[")) {
            WarmUp.begin();
        }
    }
}
