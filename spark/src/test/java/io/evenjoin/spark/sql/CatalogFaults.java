package io.evenjoin.spark.sql;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalog;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogWithListener;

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

    boolean hasStruck() {
        return struck.get();
    }

    @Override
    public void close() throws IllegalAccessException {
        FieldUtils.writeField(shared, WRAPPED, catalog, true);
    }
}
