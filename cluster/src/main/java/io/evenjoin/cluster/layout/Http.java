package io.evenjoin.cluster.layout;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.util.Optional;

/** HTTP requests with short timeouts, to daemons that may be dead, frozen or unreachable. */
public final class Http {
    private static final int TIMEOUT_MILLIS = 3000;

    private Http() {}

    public static InputStream open(String address, String path) throws IOException {
        URLConnection connection =
                URI.create("http://" + address + path).toURL().openConnection(Proxy.NO_PROXY);
        connection.setConnectTimeout(TIMEOUT_MILLIS);
        connection.setReadTimeout(TIMEOUT_MILLIS);
        return connection.getInputStream();
    }

    public static Optional<JsonNode> json(String address, String path) {
        try (InputStream answer = open(address, path)) {
            return Optional.of(AtomicFiles.JSON.readTree(answer));
        } catch (IOException noAnswer) {
            return Optional.empty();
        }
    }
}
