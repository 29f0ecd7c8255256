package io.evenjoin.harness.faults.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.evenjoin.harness.faults.history.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A machine from which the product's command line is used.
 *
 * @param launcher the words that start {@code evenjoin} on that machine
 */
public record Client(String name, List<String> launcher, Path clusterFolder) {
    private static final int STATUS_PATIENCE_SECONDS = 60;

    public ClusterStatus status() throws IOException {
        Process process = command("cluster", "status", "--json")
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        CompletableFuture.delayedExecutor(STATUS_PATIENCE_SECONDS, TimeUnit.SECONDS)
                .execute(process::destroyForcibly);
        return new ClusterStatus(new ObjectMapper().readTree(process.getInputStream()));
    }

    public void put(Path local, String path) throws IOException {
        Process process = command("cluster", "put", local.toString(), path)
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException("Cannot put " + local + ": " + output);
        }
    }

    ProcessBuilder join(Request request) {
        ProcessBuilder join =
                command("join", Store.CLICKS, Store.IMPRESSIONS, "--out", Store.RESULTS + "/" + request.out());
        join.command().addAll(request.options());
        if (request.overwrite()) {
            join.command().add("--overwrite");
        }
        return join;
    }

    private ProcessBuilder command(String... words) {
        List<String> command = new ArrayList<>(launcher);
        command.addAll(List.of(words));
        command.add("--cluster=" + clusterFolder);
        return new ProcessBuilder(command);
    }
}
