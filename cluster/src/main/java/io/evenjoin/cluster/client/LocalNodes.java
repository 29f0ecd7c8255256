package io.evenjoin.cluster.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.cluster.client.ClusterStatus.NodeStatus;
import io.evenjoin.cluster.daemon.DaemonJvm;
import io.evenjoin.cluster.layout.AtomicFiles;
import io.evenjoin.cluster.layout.Cluster;
import io.evenjoin.cluster.layout.Installation;
import io.evenjoin.cluster.layout.LocalCluster;
import io.evenjoin.cluster.layout.PollTimer;
import io.evenjoin.cluster.layout.Role;
import io.evenjoin.cluster.layout.Secret;
import io.evenjoin.cluster.layout.WorkerSize;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Starts and stops the nodes on this machine, each as the same {@code evenjoin node} that a real machine runs. */
public record LocalNodes(ClusterFolder folder) {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(10);
    private static final Path SETSID = Path.of("/usr/bin/setsid");

    /** Starts the nodes that are down, and returns when all are up and have their blocks. */
    public ClusterStatus start(WorkerSize size, Consumer<String> tell) throws IOException {
        orphans().forEach(ProcessHandle::destroyForcibly);
        folder.requireOwnAddresses();
        Path secret = LocalCluster.secretIn(folder.path());
        // Those nodes would go on with another secret, or with none.
        if (!Files.exists(secret) || folder.runsEarlierVersion()) {
            stop();
        }
        Secret.createIfMissing(secret);
        Map<LocalNode, Process> started = new LinkedHashMap<>();
        launchThoseThatAreDown(started, size);
        tell.accept("Starting " + started.size() + " of " + folder.localNodes().size() + " nodes in " + folder.path());
        awaitAllUp(started, size, tell);
        new MissingCopies(folder.leaders()).await(tell);
        return awaitAllUp(started, size, tell).withCopiesCounted();
    }

    private void launchThoseThatAreDown(Map<LocalNode, Process> started, WorkerSize size) throws IOException {
        for (LocalNode node : folder.localNodes()) {
            if (!started.containsKey(node) && !node.folder().isClaimed()) {
                orphans().forEach(ProcessHandle::destroyForcibly);
                started.put(node, launch(node, size));
            }
        }
    }

    private ClusterStatus awaitAllUp(Map<LocalNode, Process> started, WorkerSize size, Consumer<String> tell)
            throws IOException {
        PollTimer timer = new PollTimer(TIMEOUT);
        while (true) {
            ClusterStatus status = ClusterStatus.of(folder);
            if (isAllUp(status)) {
                return status;
            }
            status.nameNode().ifPresent(folder::requireCurrent);
            // A node that was killed just before this command still had its lock at the first look.
            launchThoseThatAreDown(started, size);
            for (Map.Entry<LocalNode, Process> node : started.entrySet()) {
                if (!node.getValue().isAlive()) {
                    throw startFailure(node.getKey(), node.getValue());
                }
            }
            if (!timer.pauseUnlessExpired()) {
                tell.accept(status.toText());
                throw new EvenJoinException(
                        ErrorCode.TOO_FEW_MACHINES,
                        "Not every node serves after " + TIMEOUT.toMinutes() + " minutes.",
                        "See the logs in " + folder.path().resolve("*/logs") + ".");
            }
        }
    }

    /** Kills the nodes. That works on frozen processes too, and loses nothing that was saved. */
    public void stop() throws IOException {
        List<ProcessHandle> processes = new ArrayList<>();
        for (LocalNode node : folder.localNodes()) {
            processes.addAll(node.processes());
        }
        processes.addAll(orphans());
        processes.forEach(ProcessHandle::destroyForcibly);
        PollTimer timer = new PollTimer(TIMEOUT);
        while (!processes.stream().allMatch(LocalNodes::hasEnded)) {
            if (!timer.pauseUnlessExpired()) {
                throw new IOException("Some of these processes have not ended: " + processes);
            }
        }
        // A node that somebody else has just killed is hidden from us too, but only for a moment.
        PollTimer release = new PollTimer(RELEASE_TIMEOUT);
        for (LocalNode node : folder.localNodes()) {
            while (node.folder().isClaimed() && node.folder().process().isEmpty()) {
                if (!release.pauseUnlessExpired()) {
                    throw new EvenJoinException(
                            ErrorCode.BAD_OPTION,
                            "The node in " + node.folder().root()
                                    + " runs in a container, on another machine or as another user.",
                            "Run this command there, as that user.");
                }
            }
        }
    }

    /** Whether its locks and ports are free. A zombie counts as alive, and a process is one as soon as its first thread has ended. */
    private static boolean hasEnded(ProcessHandle process) {
        try {
            List<String> status = Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"), ISO_8859_1);
            return !process.isAlive() || status.containsAll(List.of("State:\tZ (zombie)", "Threads:\t1"));
        } catch (IOException gone) {
            return !process.isAlive();
        }
    }

    /** The daemons of the nodes that are down, and their executors. A frozen daemon cannot end with its node. */
    private List<ProcessHandle> orphans() throws IOException {
        // Listed first, so that none of them is of a node that starts meanwhile.
        List<ProcessHandle> daemons = ProcessHandle.allProcesses()
                .filter(process -> DaemonJvm.nameOf(process).isPresent())
                .toList();
        List<ProcessHandle> orphans = new ArrayList<>();
        for (LocalNode node : folder.localNodes()) {
            if (!node.folder().isClaimed()) {
                daemons.stream().filter(node.folder()::isWorkingFolderOf).forEach(daemon -> {
                    orphans.add(daemon);
                    daemon.descendants().forEach(orphans::add);
                });
            }
        }
        return orphans;
    }

    private boolean isAllUp(ClusterStatus status) {
        long workers = folder.localNodes().stream()
                .filter(local -> local.node().role() == Role.WORKER)
                .count();
        return status.isReady()
                && status.nodes().stream().allMatch(NodeStatus::up)
                && status.workers() >= workers
                && status.dataNodes() >= workers;
    }

    private static Process launch(LocalNode node, WorkerSize size) throws IOException {
        Files.createDirectories(node.folder().logs());
        ProcessBuilder process = new ProcessBuilder(command(node, size))
                .directory(node.folder().root().toFile())
                .redirectOutput(outputFile(node).toFile())
                .redirectError(Redirect.DISCARD);
        process.environment().put("JAVA_HOME", System.getProperty("java.home"));
        process.environment().put("EVENJOIN_HEAP", "128m");
        process.environment().put("EVENJOIN_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=1");
        return process.start();
    }

    private static List<String> command(LocalNode local, WorkerSize size) {
        Cluster cluster = local.node().cluster();
        List<String> command = new ArrayList<>();
        if (Files.isExecutable(SETSID)) {
            command.add(SETSID.toString()); // so that the node outlives this terminal
        }
        command.addAll(List.of(
                Installation.current().launcher().toString(),
                "node",
                local.node().role().toString(),
                "--dir=" + local.folder().root(),
                "--host=" + local.node().host(),
                "--coordinators=" + String.join(",", cluster.coordinators()),
                "--secret-file=" + cluster.secretFile(),
                "--port=" + cluster.firstPort(),
                "--copies=" + cluster.copies()));
        if (local.node().role() == Role.WORKER) {
            command.addAll(List.of("--cores=" + size.cores(), "--memory=" + size.heapMebibytes() + "m"));
        }
        return command;
    }

    private static EvenJoinException startFailure(LocalNode node, Process ended) throws IOException {
        List<String> lines = Files.readAllLines(outputFile(node));
        JsonNode error = AtomicFiles.JSON.readTree(lines.isEmpty() ? "{}" : lines.get(lines.size() - 1));
        return new EvenJoinException(
                ErrorCode.valueOf(error.path("error").asText(ErrorCode.JOB_FAILED.name())),
                node.name() + " did not start. "
                        + error.path("problem").asText("Its exit code is " + ended.exitValue() + "."),
                error.path("remedy").asText("See the logs in " + node.folder().logs() + "."));
    }

    private static Path outputFile(LocalNode node) {
        return node.folder().logs().resolve("node.out");
    }
}
