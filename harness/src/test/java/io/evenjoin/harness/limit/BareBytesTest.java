package io.evenjoin.harness.limit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BareBytesTest {
    @Test
    @Timeout(120)
    void threeMachinesExchangeEverythingAndLeaveNoFile() throws Exception {
        // A temporary folder may be in memory, which takes no direct writes.
        Path folder = Files.createTempDirectory(Path.of("target"), "bare");
        List<ServerSocketChannel> listeners = new ArrayList<>();
        List<InetSocketAddress> addresses = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            listeners.add(ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
            addresses.add((InetSocketAddress) listeners.get(i).getLocalAddress());
        }
        List<FutureTask<BareBytes.Time>> machines = new ArrayList<>();
        for (ServerSocketChannel listener : listeners) {
            BareBytes bytes = new BareBytes(new Work(5_000_001, 3_000_001, 2), addresses, machines.size(), folder);
            FutureTask<BareBytes.Time> machine = new FutureTask<>(() -> {
                try (listener) {
                    return bytes.run(listener);
                }
            });
            machines.add(machine);
            new Thread(machine).start();
        }

        for (FutureTask<BareBytes.Time> machine : machines) {
            assertThat(machine.get().seconds()).isPositive();
        }
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void theLimitIsTheLargerOfTheBytesTimeAndTheCpus() {
        List<BareBytes.Time> times =
                List.of(new BareBytes.Time(90, 36, 2), new BareBytes.Time(30, 36, 2), new BareBytes.Time(20, 36, 2));

        assertThat(new Limit(new Work(1, 1, 2), times, 60).seconds()).isEqualTo(30);
        assertThat(new Limit(new Work(1, 1, 2), times, 180).seconds()).isEqualTo(48);
    }

    @Test
    void printsASummaryAsATable() throws Exception {
        PhaseTable table = new PhaseTable(new ObjectMapper().readTree("""
                {"seconds": 50, "load_ratio": 1.1, "phases": [
                  {"name": "start", "start": 0, "half": 5, "ninety": 5, "last": 5},
                  {"name": "join 1", "start": 5, "half": 30, "ninety": 40, "last": 50, "processors": {"executor": 0.9, "idle": 0.1},
                   "shares": {"computing": 0.4, "sending": 0.3, "disk": 0.1, "waiting": 0.2}, "waited_for": {"name_node": 0.2},
                   "bytes": {"written": 7}, "why_last": "w finished late."}]}"""));

        assertThat(table.bytes("written")).isEqualTo(7);
        assertThat(table.text(20))
                .contains(
                        "2.5 times the limit",
                        "tails were 20.0%",
                        "| `join 1` | 5.0 | 30.0 | 40.0 | 50.0 | 40% | 30% | 10% | 20% | 90%, 10% | name node 20% |",
                        "- `join 1`: w finished late.");
    }
}
