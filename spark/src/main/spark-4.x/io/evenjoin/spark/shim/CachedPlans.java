package io.evenjoin.spark.shim;

import java.lang.reflect.Method;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.CacheManager;
import org.apache.spark.sql.execution.CachedData;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import scala.Function1;
import scala.util.Try;

/** The query whose result is cached. Spark keeps it in a private class. */
public final class CachedPlans {
    private CachedPlans() {}

    public static LogicalPlan of(InMemoryRelation cached) {
        return cached.cacheBuilder().logicalPlan();
    }

    /** Replaces a cache whose plan remembers a failure by a new one, for this query and all later ones. */
    public static InMemoryRelation anewIfFailed(org.apache.spark.sql.SparkSession session, InMemoryRelation cached) {
        return remembersFailure(cached.cachedPlan()) ? anew(session, cached) : cached;
    }

    public static InMemoryRelation anew(org.apache.spark.sql.SparkSession session, InMemoryRelation cached) {
        SparkSession spark = (SparkSession) session;
        CacheManager caches = spark.sharedState().cacheManager();
        // Only this one, unless another query has replaced it already. Spark's public methods would take along those
        // that
        // were made from it, and plan them while it is missing, so that they would compute its rows for themselves.
        Function1<CachedData, Object> isThisOne =
                found -> found.cachedRepresentation().cachedPlan().id()
                        == cached.cachedPlan().id();
        Failable.run(() -> {
            Method recache =
                    CacheManager.class.getDeclaredMethod("recacheByCondition", SparkSession.class, Function1.class);
            recache.setAccessible(true);
            recache.invoke(caches, spark, isThisOne);
        });
        return caches.lookupCachedData(spark, of(cached))
                .fold(() -> cached, found -> found.cachedRepresentation().withOutput(cached.output()));
    }

    private static boolean remembersFailure(SparkPlan plan) {
        return Try.apply(plan::execute).isFailure();
    }
}
