package io.evenjoin.resilience.detector;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import org.junit.jupiter.api.Test;

class PortProbeTest {
    private static final int OPEN_PORT = 14871;
    private static final int CLOSED_PORT = 14872;

    @Test
    void aPeerAnswersEvenIfItIsTooBusyToAccept() throws IOException {
        try (ServerSocket busy = new ServerSocket(OPEN_PORT, 8, InetAddress.getLoopbackAddress())) {
            List<Peer> peers = List.of(
                    new Peer("busy", "127.0.0.1", busy.getLocalPort()), new Peer("gone", "127.0.0.1", CLOSED_PORT));

            assertThat(PortProbe.unanswered(peers)).containsExactly("gone");
        }
    }
}
