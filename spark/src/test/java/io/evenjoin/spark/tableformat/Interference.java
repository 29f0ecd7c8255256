package io.evenjoin.spark.tableformat;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;

/** The SQL function {@code interfere(x)}, which returns x. Once, well into a write, it first runs a test's action. */
final class Interference {
    private static final int CALLS_BEFORE = 600;
    private static final AtomicInteger CALLS = new AtomicInteger();
    private static final AtomicReference<Callable<?>> ACTION = new AtomicReference<>();

    private Interference() {}

    static void arm(SparkSession session, Callable<?> action) {
        CALLS.set(0);
        ACTION.set(action);
        UDF1<Long, Long> function = value -> {
            if (CALLS.incrementAndGet() > CALLS_BEFORE && isWriting()) {
                Callable<?> once = ACTION.getAndSet(null);
                if (once != null) {
                    once.call();
                }
            }
            return value;
        };
        session.udf().register("interfere", function, DataTypes.LongType);
    }

    static boolean hasHappened() {
        return ACTION.get() == null;
    }

    static Void failTheTask() throws IOException {
        throw new IOException("A disk has failed");
    }

    /** The estimate of the result's size may call the function too. */
    private static boolean isWriting() {
        return StackWalker.getInstance()
                .walk(frames -> frames.noneMatch(frame -> frame.getClassName().contains(".size.")));
    }
}
