package io.evenjoin.cluster.node;

import static io.evenjoin.core.error.ErrorCode.BAD_OPTION;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.evenjoin.cluster.daemon.CoordinatorDaemons;
import io.evenjoin.cluster.daemon.Daemon;
import io.evenjoin.cluster.daemon.WorkerDaemons;
import io.evenjoin.cluster.kerberos.AccessFolder;
import io.evenjoin.cluster.kerberos.Kdc;
import io.evenjoin.cluster.layout.AtomicFiles;
import io.evenjoin.cluster.layout.ClassArchive;
import io.evenjoin.cluster.layout.Installation;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.cluster.layout.PrivateFiles;
import io.evenjoin.cluster.layout.WorkerSize;
import io.evenjoin.cluster.store.CatchUp;
import io.evenjoin.cluster.store.MetadataStore;
import io.evenjoin.cluster.store.StoreServer;
import io.evenjoin.core.error.EvenJoinException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The one long-running process of a machine. It locks the node's folder and supervises the node's
 * daemons.
 *
 * @param tell receives every line of the node's log
 */
public record NodeProcess(Node node, NodeFolder folder, Consumer<String> tell) {
    /**
     * Runs a Spark master and a name node until this process ends.
     *
     * @param lost a coordinator that is lost for good, or null
     */
    public void runCoordinator(String lost) throws IOException, InterruptedException {
        List<String> peers = peers(lost);
        try (Closeable claim = folder.claim()) {
            endWithTheLock();
            MetadataStore store = new MetadataStore(folder);
            store.checkUsableBy(node.cluster());
            prepare();
            store.setAsideTornCheckpoints(this::log);
            CoordinatorDaemons daemons = new CoordinatorDaemons(node, folder);
            new DaemonSupervisor(this::log)
                    .run(node.cluster().hasStandbys() ? caughtUp(daemons, peers) : daemons.configure(() -> {}));
        }
    }

    private List<Daemon> caughtUp(CoordinatorDaemons daemons, List<String> peers)
            throws IOException, InterruptedException {
        StoreServer.start(node, folder);
        CatchUp catchUp = new CatchUp(node, folder, peers);
        CatchUpGate gate = new CatchUpGate(() -> catchUp.await(this::log));
        gate.await();
        // The empty folder under a mount that has dropped out must not vote, since it is hidden again when the disk
        // returns.
        ReplacementMonitor.watch(folder.store(), this::log);
        HungDiskMonitor.ofCoordinator(folder, gate::doubtDisk, this::log).start();
        return daemons.configure(() -> catchUp.takeNewestCheckpoint(this::log)).stream()
                .map(gate::guard)
                .toList();
    }

    /** Runs a Spark worker and a data node until this process ends. */
    public void runWorker(WorkerSize size) throws IOException, InterruptedException {
        try (Closeable claim = folder.claim()) {
            endWithTheLock();
            prepare();
            HungDiskMonitor.ofWorker(folder, this::log).start();
            new DaemonSupervisor(this::log).run(new WorkerDaemons(node, folder, size).configure());
        }
    }

    /** Without its lock, no command could find or stop this node. */
    private void endWithTheLock() throws IOException {
        ReplacementMonitor.watch(folder.pidFile(), this::log);
    }

    private List<String> peers(String lost) {
        List<String> peers = new ArrayList<>(node.cluster().coordinators());
        peers.remove(node.host());
        if (lost != null && !peers.remove(lost)) {
            throw new EvenJoinException(
                    BAD_OPTION, "--lost " + lost + " is not another coordinator.", "Name one of " + peers + ".");
        }
        return peers;
    }

    private void prepare() throws IOException, InterruptedException {
        PortCheck.awaitFree(node);
        AtomicFiles.writeJson(folder.description(), node);
        for (Path part : List.of(folder.conf(), folder.logs(), folder.scratch(), folder.store())) {
            PrivateFiles.folder(part);
        }
        new AccessFolder(folder).write(node);
        Kdc.start(node);
        new ClassArchive(Installation.current()).ensure(this::log);
    }

    private void log(String message) {
        String line = Instant.now() + " " + message;
        tell.accept(line);
        try {
            Files.writeString(folder.logs().resolve("node.log"), line + "\n", CREATE, APPEND);
        } catch (IOException failure) {
            tell.accept("The log cannot be written: " + failure);
        }
    }
}
