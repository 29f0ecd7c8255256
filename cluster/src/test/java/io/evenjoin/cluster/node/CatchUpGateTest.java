package io.evenjoin.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.cluster.daemon.Daemon;
import io.evenjoin.cluster.layout.DaemonKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CatchUpGateTest {
    private final List<Process> daemons = new ArrayList<>();
    private final List<Long> aliveAtEachCatchUp = new ArrayList<>();
    private boolean diskIsDead;
    private final CatchUpGate gate = new CatchUpGate(() -> {
        if (diskIsDead) {
            throw new IOException("Input/output error");
        }
        aliveAtEachCatchUp.add(daemons.stream().filter(Process::isAlive).count());
    });

    @AfterEach
    void stop() {
        daemons.forEach(Process::destroyForcibly);
    }

    @Test
    void afterADisksFailureNoDaemonRunsUntilItHasCaughtUp() throws Exception {
        startDaemon();
        startDaemon();
        assertThat(aliveAtEachCatchUp).containsExactly(0L);

        gate.doubtDisk();
        diskIsDead = true;
        assertThatThrownBy(this::startDaemon).isInstanceOf(IOException.class);
        diskIsDead = false;
        startDaemon();

        assertThat(aliveAtEachCatchUp).containsExactly(0L, 0L);
        assertThat(daemons).extracting(Process::isAlive).containsExactly(false, false, true);
    }

    private void startDaemon() throws IOException, InterruptedException {
        Daemon daemon = new Daemon(DaemonKind.ZOOKEEPER, new ProcessBuilder("cat")::start, Process::waitFor);
        daemons.add(gate.guard(daemon).starter().start());
    }
}
