package io.evenjoin.spark;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import org.apache.spark.package$;
import org.apache.spark.sql.SparkSession;

/** The line of Spark on which the tests run. */
public final class SparkLine {
    /** Each line is built in a folder of its own, so that their tests can run side by side. */
    public static final Path BUILD_FOLDER = Path.of(System.getProperty("build.folder", "target"));

    private SparkLine() {}

    public static boolean isAtLeast(String line) {
        return package$.MODULE$.SPARK_VERSION().compareTo(line) >= 0;
    }

    /** Skips a test of something that older lines lack. */
    public static void assumeAtLeast(String line, String feature) {
        assumeTrue(isAtLeast(line), feature + " came with Spark " + line);
    }

    /** A string with a collation; on Spark 3.5, which has none, the string as it is. */
    public static String collate(String text, String collation) {
        return isAtLeast("4.0") ? "collate(%s, '%s')".formatted(text, collation) : text;
    }

    /** A session of its own on the running context, or on a new one. Spark 4 has {@code Builder.create} for this. */
    public static SparkSession create(SparkSession.Builder builder) {
        synchronized (SparkLine.class) {
            var active = SparkSession.getActiveSession();
            var first = SparkSession.getDefaultSession();
            SparkSession.clearActiveSession();
            SparkSession.clearDefaultSession();
            SparkSession created = builder.getOrCreate();
            SparkSession.setActiveSession(active.exists(SparkLine::isRunning) ? active.get() : created);
            SparkSession.setDefaultSession(first.exists(SparkLine::isRunning) ? first.get() : created);
            return created;
        }
    }

    private static boolean isRunning(SparkSession session) {
        return !session.sparkContext().isStopped();
    }

    /** A session with the same settings and views. The class that can make one has a different name in Spark 4. */
    public static SparkSession cloneOf(SparkSession session) {
        return session.emptyDataFrame().queryExecution().sparkSession().cloneSession();
    }
}
