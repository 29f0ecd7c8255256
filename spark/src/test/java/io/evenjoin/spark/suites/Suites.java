package io.evenjoin.spark.suites;

import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.operator.EvenJoinExec;
import io.evenjoin.spark.rows.Expressions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec;
import org.apache.spark.sql.execution.adaptive.QueryStageExec;

/** What the suites made of Spark's own tests share. The profile spark-suites unpacks their files. */
public final class Suites {
    /** The Spark whose files these are, whichever Spark runs them. */
    static final String RECORDED_ON = System.getProperty("suites.version");

    static final Path FILES = SparkLine.BUILD_FOLDER.resolve("spark-suites").resolve(RECORDED_ON);
    static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

    private Suites() {}

    static SparkSession.Builder session() {
        return SparkSession.builder()
                .master("local[" + THREADS + "]")
                .config("spark.log.level", "OFF")
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName());
    }

    static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A metric, summed over our operators in a plan that has run. One that was only planned adds nothing. */
    public static long total(String metric, SparkPlan plan) {
        List<SparkPlan> below = new ArrayList<>(Expressions.list(plan.children()));
        below.addAll(Expressions.list(plan.subqueries()));
        if (plan instanceof AdaptiveSparkPlanExec adaptive) {
            below.add(adaptive.executedPlan());
        } else if (plan instanceof QueryStageExec stage) {
            below.add(stage.plan());
        }
        long own = plan instanceof EvenJoinExec && plan.metrics().contains(metric)
                ? plan.metrics().apply(metric).value()
                : 0;
        return own + below.stream().mapToLong(each -> total(metric, each)).sum();
    }
}
