package io.evenjoin.resilience.detector;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Probes several peers at once by opening a TCP connection to each. The kernels do that by themselves, so a peer
 * answers however busy its one core is, and in the middle of a garbage collection.
 */
public final class PortProbe {
    /** Long enough for TCP to resend a lost SYN, which it does after a second. */
    private static final Duration TIMEOUT = Duration.ofMillis(1500);

    private final Set<String> unanswered = new HashSet<>();
    private int pending;

    private PortProbe() {}

    /** The ids of the peers that could not be reached. */
    public static Set<String> unanswered(List<Peer> peers) throws IOException {
        PortProbe probes = new PortProbe();
        try (Selector selector = Selector.open()) {
            try {
                for (Peer peer : peers) {
                    probes.connect(peer, selector);
                }
                probes.await(selector);
            } finally {
                for (SelectionKey key : selector.keys()) {
                    key.channel().close();
                }
            }
        }
        return probes.unanswered;
    }

    /** Probes one address, and returns whether it accepted a connection in time. */
    public static boolean accepts(InetSocketAddress address, Duration timeout) {
        try (Socket socket = new Socket()) {
            socket.connect(address, (int) timeout.toMillis());
            return true;
        } catch (IOException unanswered) {
            return false;
        }
    }

    private void connect(Peer peer, Selector selector) throws IOException {
        SocketChannel channel = SocketChannel.open();
        SelectionKey key = channel.configureBlocking(false).register(selector, 0, peer.id());
        unanswered.add(peer.id());
        try {
            if (channel.connect(new InetSocketAddress(peer.address(), peer.port()))) {
                unanswered.remove(peer.id());
            } else {
                key.interestOps(SelectionKey.OP_CONNECT);
                pending++;
            }
        } catch (IOException noRoute) {
            // It stays unanswered.
        }
    }

    private void await(Selector selector) throws IOException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (pending > 0 && System.nanoTime() - deadlineNanos < 0) {
            selector.select(this::finish, Math.max(1, (deadlineNanos - System.nanoTime()) / 1_000_000));
        }
        // Look once more, in case this thread was itself paused past the deadline.
        selector.selectNow(this::finish);
    }

    private void finish(SelectionKey key) {
        key.interestOps(0);
        pending--;
        try {
            if (((SocketChannel) key.channel()).finishConnect()) {
                unanswered.remove((String) key.attachment());
            }
        } catch (IOException refused) {
            // It stays unanswered.
        }
    }
}
