package io.evenjoin.resilience.detector;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;

class PortProbeTest {
    @Test
    void aPeerAnswersEvenIfItIsTooBusyToAccept() throws IOException {
        try (ServerSocket busy = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
                Socket gone = new Socket()) {
            // A port on which nothing listens, and which no other test can take meanwhile.
            gone.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            List<Peer> peers = List.of(
                    new Peer("busy", "127.0.0.1", busy.getLocalPort()),
                    new Peer("gone", "127.0.0.1", gone.getLocalPort()));

            assertThat(PortProbe.unanswered(peers)).containsExactly("gone");
        }
    }
}
