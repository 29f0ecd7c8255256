package io.evenjoin.spark.fetch;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.api.plugin.SparkPlugin;

/** Named after the lookouts' plugin, it leaves each executor's own errands unanswered, unless they go through a relay. */
public final class BrokenLinks implements SparkPlugin, ExecutorPlugin {
    @Override
    public DriverPlugin driverPlugin() {
        return null;
    }

    @Override
    public ExecutorPlugin executorPlugin() {
        return this;
    }

    @Override
    public void init(PluginContext context, Map<String, String> fromDriver) {
        Courier courier = Courier.ofThisProcess().orElseThrow();
        try {
            Roads roads = (Roads) FieldUtils.readField(courier, "roads", true);
            FieldUtils.writeField(courier, "roads", new OnlyRelays(roads), true);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    private record OnlyRelays(Roads roads) implements Roads {
        @Override
        public CompletableFuture<byte[][]> direct(Errand errand) {
            return new CompletableFuture<>();
        }

        @Override
        public CompletableFuture<Boolean> isOpen(Errand errand) {
            return CompletableFuture.completedFuture(false);
        }

        @Override
        public void prepare(Relays.Address relay) {
            roads.prepare(relay);
        }

        @Override
        public CompletableFuture<byte[][]> through(Relays.Address relay, Errand errand) {
            return roads.through(relay, errand);
        }
    }
}
