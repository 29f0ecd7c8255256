package io.evenjoin.cluster.store;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.cluster.layout.Port;
import io.evenjoin.cluster.layout.SafeFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import org.apache.commons.io.function.IOConsumer;

/** Lets the other coordinators read this one's store, also while its own daemons still wait to start. */
public final class StoreServer {
    static final String INVENTORY_PATH = "/inventory";

    private StoreServer() {}

    public static HttpServer start(Node node, NodeFolder folder) throws IOException {
        HttpServer server = HttpServer.create(
                new InetSocketAddress(node.host(), node.cluster().port(Port.CATCH_UP)), 0);
        server.createContext(INVENTORY_PATH, exchange -> {
            byte[] json = SafeFiles.JSON.writeValueAsBytes(Inventory.of(folder));
            send(exchange, body -> body.write(json));
        });
        for (Part part : Part.values()) {
            server.createContext(path(part), exchange -> {
                try (Snapshot snapshot = Snapshot.of(part, part.in(folder))) {
                    send(exchange, snapshot::zipTo);
                }
            });
        }
        server.setExecutor(Executors.newCachedThreadPool());
        server.start();
        return server;
    }

    /** Answers with a {@link Snapshot}, as a zip file. */
    static String path(Part part) {
        return "/" + part;
    }

    /** In chunks, and with the last one only after success, so that a body that was cut short is never taken as whole. */
    private static void send(HttpExchange exchange, IOConsumer<OutputStream> body) throws IOException {
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, 0);
        body.accept(exchange.getResponseBody());
        exchange.close();
    }
}
