package io.evenjoin.cli.cluster.store;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.evenjoin.cli.cluster.layout.Node;
import io.evenjoin.cli.cluster.layout.NodeFolder;
import io.evenjoin.cli.cluster.layout.Port;
import io.evenjoin.cli.cluster.layout.SafeFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.concurrent.Executors;

/** Lets the other coordinators read this one's store, also while its own daemons still wait to start. */
public final class StoreServer {
    static final String INVENTORY_PATH = "/inventory";

    private StoreServer() {}

    public static HttpServer start(Node node, NodeFolder folder) throws IOException {
        HttpServer server = HttpServer.create(
                new InetSocketAddress(node.host(), node.cluster().port(Port.CATCH_UP)), 0);
        server.createContext(
                INVENTORY_PATH,
                exchange -> send(
                        exchange, new ByteArrayInputStream(SafeFiles.JSON.writeValueAsBytes(Inventory.of(folder)))));
        for (Part part : Part.values()) {
            server.createContext(path(part, ""), exchange -> sendFile(exchange, part, folder));
        }
        server.setExecutor(Executors.newCachedThreadPool());
        server.start();
        return server;
    }

    static String path(Part part, String file) {
        return "/" + part + "/" + file;
    }

    private static void sendFile(HttpExchange exchange, Part part, NodeFolder folder) throws IOException {
        String file =
                exchange.getRequestURI().getPath().substring(path(part, "").length());
        if (part.isCopied(file)) {
            send(exchange, Files.newInputStream(part.in(folder).resolve(file)));
        } else {
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_NOT_FOUND, -1);
            exchange.close();
        }
    }

    /** In chunks, and with the last one only after success, so that a body that was cut short is never taken as whole. */
    private static void send(HttpExchange exchange, InputStream body) throws IOException {
        try (body) {
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, 0);
            body.transferTo(exchange.getResponseBody());
            exchange.close();
        }
    }
}
