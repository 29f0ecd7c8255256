package io.evenjoin.cluster.node;

import io.evenjoin.cluster.daemon.Daemon;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets a coordinator's daemons start only on a disk that has caught up. A disk that has failed may come back as another
 * one, so it must catch up again, while none of them runs.
 */
final class CatchUpGate {
    interface Step {
        void run() throws IOException, InterruptedException;
    }

    private final Step catchUp;
    private final List<Process> started = new ArrayList<>();
    private volatile boolean isDoubted = true;

    CatchUpGate(Step catchUp) {
        this.catchUp = catchUp;
    }

    void doubtDisk() {
        isDoubted = true;
    }

    Daemon guard(Daemon daemon) {
        return new Daemon(daemon.kind(), () -> start(daemon.starter()), daemon.watcher());
    }

    synchronized void await() throws IOException, InterruptedException {
        while (isDoubted) {
            for (Process process : started) {
                process.destroyForcibly().waitFor();
            }
            isDoubted = false;
            try {
                catchUp.run();
            } catch (IOException | RuntimeException failure) {
                isDoubted = true;
                throw failure;
            }
        }
    }

    private synchronized Process start(Daemon.Starter starter) throws IOException, InterruptedException {
        await();
        started.removeIf(process -> !process.isAlive());
        Process process = starter.start();
        started.add(process);
        return process;
    }
}
