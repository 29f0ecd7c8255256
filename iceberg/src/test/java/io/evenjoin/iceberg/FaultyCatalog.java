package io.evenjoin.iceberg;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.HTTPRequest;
import org.apache.iceberg.rest.ParserContext;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.ErrorResponse;

/** A real catalog whose next swap a test may lose, delay, repeat or answer wrongly. */
public interface FaultyCatalog {
    /** @param fault is given the swap, to run or not */
    void onNextSwap(Consumer<Runnable> fault);

    /** Its swap replaces the location of the table's metadata, if that is still the same. */
    final class Jdbc extends JdbcCatalog implements FaultyCatalog {
        private final AtomicReference<Consumer<Runnable>> nextSwap = new AtomicReference<>(Runnable::run);

        @Override
        public void onNextSwap(Consumer<Runnable> fault) {
            nextSwap.set(fault);
        }

        @Override
        protected TableOperations newTableOps(TableIdentifier name) {
            TableOperations real = super.newTableOps(name);
            Class<?>[] type = {TableOperations.class};
            return (TableOperations) Proxy.newProxyInstance(
                    getClass().getClassLoader(), type, (proxy, method, arguments) -> {
                        if (method.getName().equals("commit")) {
                            nextSwap.getAndSet(Runnable::run)
                                    .accept(() ->
                                            real.commit((TableMetadata) arguments[0], (TableMetadata) arguments[1]));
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

    /** Its swap is a request of changes and conditions. Iceberg's own server logic answers, without HTTP. */
    final class Rest extends RESTCatalog implements FaultyCatalog {
        private final AtomicReference<Consumer<Runnable>> nextSwap;

        public Rest() {
            this(new AtomicReference<>(Runnable::run));
        }

        private Rest(AtomicReference<Consumer<Runnable>> nextSwap) {
            super(properties -> server(properties, nextSwap));
            this.nextSwap = nextSwap;
        }

        @Override
        public void onNextSwap(Consumer<Runnable> fault) {
            nextSwap.set(fault);
        }

        private static RESTCatalogAdapter server(
                Map<String, String> properties, AtomicReference<Consumer<Runnable>> nextSwap) {
            return new RESTCatalogAdapter(
                    CatalogUtil.loadCatalog(JdbcCatalog.class.getName(), "server", properties, new Configuration())) {
                @Override
                protected <T extends RESTResponse> T execute(
                        HTTPRequest request,
                        Class<T> type,
                        Consumer<ErrorResponse> errors,
                        Consumer<Map<String, String>> headers,
                        ParserContext parser) {
                    AtomicReference<T> reply = new AtomicReference<>();
                    Consumer<Runnable> network = request.body() instanceof UpdateTableRequest
                            ? nextSwap.getAndSet(Runnable::run)
                            : Runnable::run;
                    network.accept(() -> reply.set(super.execute(request, type, errors, headers, parser)));
                    return reply.get();
                }
            };
        }
    }
}
