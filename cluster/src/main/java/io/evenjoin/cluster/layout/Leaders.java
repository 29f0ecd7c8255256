package io.evenjoin.cluster.layout;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.commons.lang3.concurrent.BasicThreadFactory;

/** Finds the active master and name node, and what they know of the workers. */
public record Leaders(Cluster cluster) {
    private static final Executor ASKERS = Executors.newCachedThreadPool(
            BasicThreadFactory.builder().daemon(true).namingPattern("ask-%d").build());

    /** @param heardMillis when the master last heard from it, by the master's clock */
    public record Worker(String host, int memoryMebibytes, long heardMillis) {}

    public record Job(String id, int cores) {}

    /** @param lost the workers that it has given up within the last hour */
    public record Master(String host, List<Worker> workers, List<Worker> lost, List<Job> jobs) {
        /** Counts those too that were lost less than {@code recently} ago. */
        public int workersOfLate(Duration recently) {
            long nowMillis =
                    workers.stream().mapToLong(Worker::heardMillis).max().orElse(Long.MAX_VALUE);
            return (int) Stream.concat(
                            workers.stream(),
                            lost.stream().filter(worker -> nowMillis - worker.heardMillis() < recently.toMillis()))
                    .map(Worker::host)
                    .distinct()
                    .count();
        }

        public boolean lists(String workerHost) {
            return workers.stream().anyMatch(worker -> worker.host().equals(workerHost));
        }
    }

    public record NameNode(String host, int dataNodes, boolean takesWrites) {}

    public Optional<Master> master() {
        return firstOfCoordinators(host -> Http.json(cluster.address(host, Port.MASTER_WEB), "/json/")
                .filter(state -> state.path("status").asText().equals("ALIVE"))
                .map(state -> new Master(host, workers(state, "ALIVE"), workers(state, "DEAD"), jobs(state))));
    }

    public Optional<NameNode> nameNode() {
        return firstOfCoordinators(host -> bean(host, "NameNodeStatus")
                .filter(status -> status.path("State").asText().equals("active"))
                .flatMap(active -> bean(host, "FSNamesystemState"))
                .map(state -> new NameNode(
                        host,
                        state.path("NumLiveDataNodes").asInt()
                                - state.path("NumStaleDataNodes").asInt(),
                        state.path("FSState").asText().equals("Operational"))));
    }

    private static List<Worker> workers(JsonNode master, String state) {
        return elements(master.path("workers"))
                .filter(worker -> worker.path("state").asText().equals(state))
                .map(worker -> new Worker(
                        worker.path("host").asText(),
                        worker.path("memory").asInt(),
                        worker.path("lastheartbeat").asLong()))
                .toList();
    }

    private static List<Job> jobs(JsonNode master) {
        return elements(master.path("activeapps"))
                .map(job -> new Job(job.path("id").asText(), job.path("cores").asInt()))
                .toList();
    }

    private Optional<JsonNode> bean(String host, String name) {
        return Http.json(cluster.address(host, Port.NAME_NODE_WEB), "/jmx?qry=Hadoop:service=NameNode,name=" + name)
                .map(answer -> answer.path("beans").path(0));
    }

    private static Stream<JsonNode> elements(JsonNode array) {
        return StreamSupport.stream(array.spliterator(), false);
    }

    /** Asks all at once, so that a frozen coordinator does not delay the answer of the active one. */
    private <T> Optional<T> firstOfCoordinators(Function<String, Optional<T>> question) {
        CompletableFuture<Optional<T>> first = new CompletableFuture<>();
        CompletableFuture<?>[] askers = cluster.coordinators().stream()
                .map(host -> CompletableFuture.supplyAsync(() -> question.apply(host), ASKERS)
                        .thenAccept(answer -> answer.ifPresent(found -> first.complete(answer))))
                .toArray(CompletableFuture[]::new);
        CompletableFuture.anyOf(first, CompletableFuture.allOf(askers)).join();
        return first.getNow(Optional.empty());
    }
}
