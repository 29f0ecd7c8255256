package io.evenjoin.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.awaitility.Awaitility.await;

import io.evenjoin.storage.store.DaemonThreads;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Takes the port of a stopped daemon, without the secret, and notes the first that each caller tells it. */
final class Impostor implements AutoCloseable {
    private static final int TLS_HANDSHAKE = 0x16;
    private static final int TIMEOUT_MILLIS = 10_000;

    private final ServerSocket server;
    private final List<String> heard = new CopyOnWriteArrayList<>();

    /** A daemon that was just killed holds its port a moment longer. */
    Impostor(String host, int port) {
        server = await().atMost(Duration.ofMinutes(1))
                .ignoreException(BindException.class)
                .until(() -> new ServerSocket(port, 0, InetAddress.getByName(host)), ServerSocket::isBound);
        DaemonThreads.named("impostor").newThread(this::serve).start();
    }

    /** A text for each caller, which is empty if that one hung up on seeing the certificate. */
    List<String> heard() {
        return List.copyOf(heard);
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    private void serve() {
        while (!server.isClosed()) {
            try (Socket caller = server.accept()) {
                caller.setSoTimeout(TIMEOUT_MILLIS);
                int first = caller.getInputStream().read();
                if (first == TLS_HANDSHAKE) {
                    ByteArrayInputStream consumed = new ByteArrayInputStream(new byte[] {TLS_HANDSHAKE});
                    heard.add(firstWords(ForeignTls.SOCKETS.createSocket(caller, consumed, true)));
                } else if (first >= 0) {
                    heard.add((char) first + firstWords(caller));
                }
            } catch (IOException closedOrSilent) {
                // The next caller may say more.
            }
        }
    }

    private static String firstWords(Socket caller) {
        try {
            byte[] bytes = new byte[200];
            return new String(bytes, 0, Math.max(0, caller.getInputStream().read(bytes)), ISO_8859_1);
        } catch (IOException hungUp) {
            return "";
        }
    }
}
