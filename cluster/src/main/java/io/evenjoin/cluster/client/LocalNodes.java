package io.evenjoin.cluster.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.cluster.client.ClusterStatus.NodeStatus;
import io.evenjoin.cluster.layout.Cluster;
import io.evenjoin.cluster.layout.Installation;
import io.evenjoin.cluster.layout.Patience;
import io.evenjoin.cluster.layout.Role;
import io.evenjoin.cluster.layout.SafeFiles;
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
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final Path SETSID = Path.of("/usr/bin/setsid");

    /** Returns when every node serves. */
    public ClusterStatus start(WorkerSize size, Consumer<String> tell) throws IOException {
        Map<LocalNode, Process> started = new LinkedHashMap<>();
        for (LocalNode node : folder.localNodes()) {
            if (node.folder().process().isEmpty()) {
                started.put(node, launch(node, size));
            }
        }
        tell.accept("Starting " + started.size() + " of " + folder.localNodes().size() + " nodes in " + folder.path());
        return awaitWhole(started, tell);
    }

    private ClusterStatus awaitWhole(Map<LocalNode, Process> started, Consumer<String> tell) throws IOException {
        Patience patience = new Patience(PATIENCE);
        while (true) {
            ClusterStatus status = ClusterStatus.of(folder);
            if (isWhole(status)) {
                return status;
            }
            for (Map.Entry<LocalNode, Process> node : started.entrySet()) {
                if (!node.getValue().isAlive()) {
                    throw refusal(node.getKey(), node.getValue());
                }
            }
            if (!patience.waitsLonger()) {
                tell.accept(status.toText());
                throw new EvenJoinException(
                        ErrorCode.TOO_FEW_MACHINES,
                        "Not every node serves after " + PATIENCE.toMinutes() + " minutes.",
                        "See the logs in " + folder.path().resolve("*/logs") + ".");
            }
        }
    }

    /** Kills them, which frozen ones cannot ignore, and which loses nothing that was saved. */
    public void stop() throws IOException {
        List<ProcessHandle> processes = new ArrayList<>();
        for (LocalNode node : folder.localNodes()) {
            processes.addAll(node.processes());
        }
        processes.forEach(ProcessHandle::destroyForcibly);
        Patience patience = new Patience(PATIENCE);
        // A process that has ended but that nobody has waited for still counts as alive. It has no command.
        while (processes.stream().anyMatch(process -> process.info().command().isPresent())) {
            if (!patience.waitsLonger()) {
                throw new IOException("Some of these processes have not ended: " + processes);
            }
        }
    }

    private boolean isWhole(ClusterStatus status) {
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
                .redirectOutput(lastWords(node).toFile())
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
                "--port=" + cluster.firstPort(),
                "--copies=" + cluster.copies()));
        if (local.node().role() == Role.WORKER) {
            command.addAll(List.of("--cores=" + size.cores(), "--memory=" + size.heapMebibytes() + "m"));
        }
        return command;
    }

    private static EvenJoinException refusal(LocalNode node, Process ended) throws IOException {
        List<String> lines = Files.readAllLines(lastWords(node));
        JsonNode error = SafeFiles.JSON.readTree(lines.isEmpty() ? "{}" : lines.get(lines.size() - 1));
        return new EvenJoinException(
                ErrorCode.valueOf(error.path("error").asText(ErrorCode.JOB_FAILED.name())),
                node.name() + " did not start. "
                        + error.path("problem").asText("Its exit code is " + ended.exitValue() + "."),
                error.path("remedy").asText("See the logs in " + node.folder().logs() + "."));
    }

    private static Path lastWords(LocalNode node) {
        return node.folder().logs().resolve("node.out");
    }
}
