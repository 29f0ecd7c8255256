package io.evenjoin.spark.sql;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalog;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogWithListener;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand;
import scala.Option;

/** Stands before the catalog that all sessions share, until it is closed, and lets something happen before one call. */
final class CatalogFaults implements AutoCloseable {
    private static final String WRAPPED = "delegate";

    private final ExternalCatalogWithListener shared;
    private final ExternalCatalog catalog;
    private final AtomicBoolean struck = new AtomicBoolean();

    CatalogFaults(SparkSession spark) {
        shared = spark.sharedState().externalCatalog();
        catalog = shared.unwrapped();
    }

    void beforeFirst(String name, Runnable event) throws IllegalAccessException {
        beforeFirst((method, arguments) -> method.equals(name), event);
    }

    void beforeFirst(BiPredicate<String, Object[]> isCall, Runnable event) throws IllegalAccessException {
        Object faulty = Proxy.newProxyInstance(
                ExternalCatalog.class.getClassLoader(),
                new Class<?>[] {ExternalCatalog.class},
                (proxy, method, arguments) -> {
                    if (isCall.test(method.getName(), arguments) && !struck.getAndSet(true)) {
                        event.run();
                    }
                    try {
                        return method.invoke(catalog, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
        FieldUtils.writeField(shared, WRAPPED, faulty, true);
    }

    /** A statement is planned otherwise for a catalog of an unknown class. So this stands in only once a write is planned. */
    void inNextWrite(SparkSession spark, BiPredicate<String, Object[]> isCall, Runnable event) {
        SparkStrategy arm = new SparkStrategy() {
            @Override
            public scala.collection.immutable.List<SparkPlan> apply(LogicalPlan plan) {
                if (plan instanceof InsertIntoHadoopFsRelationCommand && !struck.get()) {
                    Failable.run(() -> beforeFirst(isCall, event));
                }
                return Option.<SparkPlan>empty().toList();
            }
        };
        spark.experimental().extraStrategies_$eq(Option.apply(arm).toList());
    }

    boolean hasStruck() {
        return struck.get();
    }

    @Override
    public void close() throws IllegalAccessException {
        FieldUtils.writeField(shared, WRAPPED, catalog, true);
    }
}
