package io.evenjoin.iceberg;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;

/** A real catalog whose next swap a test may lose, delay or answer wrongly. */
public final class FaultyCatalog extends JdbcCatalog {
    private final AtomicReference<Consumer<Runnable>> nextSwap = new AtomicReference<>(Runnable::run);

    /** @param fault is given the swap, to run or not */
    void onNextSwap(Consumer<Runnable> fault) {
        nextSwap.set(fault);
    }

    @Override
    protected TableOperations newTableOps(TableIdentifier name) {
        TableOperations real = super.newTableOps(name);
        return (TableOperations) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {TableOperations.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("commit")) {
                        nextSwap.getAndSet(Runnable::run)
                                .accept(() -> real.commit((TableMetadata) arguments[0], (TableMetadata) arguments[1]));
                        return null;
                    }
                    try {
                        return method.invoke(real, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }
}
