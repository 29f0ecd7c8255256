package io.evenjoin.cluster.store;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.evenjoin.cluster.layout.AtomicFiles;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.cluster.layout.Port;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import org.apache.commons.io.function.IOConsumer;

/**
 * Serves this coordinator's store to the others over HTTP, also while its own daemons still wait to
 * start.
 */
public final class StoreServer {
    static final String INVENTORY_PATH = "/inventory";

    private StoreServer() {}

    public static HttpServer start(Node node, NodeFolder folder) throws IOException {
        HttpServer server = HttpServer.create(
                new InetSocketAddress(node.host(), node.cluster().port(Port.CATCH_UP)), 0);
        server.createContext(INVENTORY_PATH, exchange -> {
            byte[] json = AtomicFiles.JSON.writeValueAsBytes(StoreState.of(folder));
            send(exchange, body -> body.write(json));
        });
        for (StoreDirectory directory : StoreDirectory.values()) {
            server.createContext(path(directory), exchange -> {
                try (DirectorySnapshot snapshot = DirectorySnapshot.of(directory, directory.in(folder))) {
                    send(exchange, snapshot::zipTo);
                }
            });
        }
        server.setExecutor(Executors.newCachedThreadPool());
        server.start();
        return server;
    }

    /** The URL path that serves a {@link DirectorySnapshot} as a zip file. */
    static String path(StoreDirectory directory) {
        return "/" + directory;
    }

    /**
     * Sends a chunked response, whose last chunk follows only on success, so that a truncated body
     * is never taken as complete.
     */
    private static void send(HttpExchange exchange, IOConsumer<OutputStream> body) throws IOException {
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, 0);
        body.accept(exchange.getResponseBody());
        exchange.close();
    }
}
