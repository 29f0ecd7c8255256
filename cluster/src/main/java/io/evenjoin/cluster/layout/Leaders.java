package io.evenjoin.cluster.layout;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.cluster.layout.Http.RefusedException;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.lang3.concurrent.BasicThreadFactory;

/** Finds the active master and name node, and what they know of the workers. */
public record Leaders(Cluster cluster) {
    private static final Executor REQUEST_THREADS = Executors.newCachedThreadPool(
            BasicThreadFactory.builder().daemon(true).namingPattern("ask-%d").build());

    /** A worker, with the time of its last heartbeat by the master's clock. */
    public record Worker(String id, String host, int memoryMebibytes, long lastHeartbeatMillis) {}

    public record Job(String id, int cores) {}

    /**
     * The active master's state. {@code lost} are the workers declared dead within the last hour.
     */
    public record Master(String host, List<Worker> workers, List<Worker> lost, List<Job> jobs) {
        /** Counts the live workers and those that were lost less than {@code recently} ago. */
        public int recentWorkers(Duration recently) {
            long nowMillis = workers.stream()
                    .mapToLong(Worker::lastHeartbeatMillis)
                    .max()
                    .orElse(Long.MAX_VALUE);
            return (int) Stream.concat(
                            workers.stream(),
                            lost.stream()
                                    .filter(worker -> nowMillis - worker.lastHeartbeatMillis() < recently.toMillis()))
                    .map(Worker::host)
                    .distinct()
                    .count();
        }

        public boolean lists(String workerHost) {
            return workers.stream().anyMatch(worker -> worker.host().equals(workerHost));
        }
    }

    /**
     * @param silentDataNodes the others that it has heard from since it started
     * @param isOutdated the data nodes have blocks that are newer than all it knows, as after a restore from a backup
     */
    public record NameNode(String host, int dataNodes, int silentDataNodes, boolean takesWrites, boolean isOutdated) {}

    public Optional<Master> master() {
        return firstOfCoordinators(host -> Optional.of(new Http(cluster).readJson(host, Port.MASTER_WEB, "/json/"))
                .filter(state -> state.path("status").asText().equals("ALIVE"))
                .map(state -> new Master(host, workers(state, "ALIVE"), workers(state, "DEAD"), jobs(state))));
    }

    public Optional<NameNode> nameNode() {
        return firstOfCoordinators(host -> {
            JsonNode status = bean(host, "NameNodeStatus");
            return status.path("State").asText().equals("active")
                    ? Optional.of(nameNode(host, status))
                    : Optional.empty();
        });
    }

    /** The longest silence of a data node whose copies that name node counts. Empty if it does not answer. */
    public Optional<Duration> ageOfCopyCount(NameNode active) {
        return copyCount(active, "AgeMillis").map(Duration::ofMillis);
    }

    /** It is only as true as {@link #ageOfCopyCount} says. */
    public Optional<Long> blocksLackingCopies(NameNode active) {
        return copyCount(active, "BlocksLackingCopies");
    }

    private Optional<Long> copyCount(NameNode active, String figure) {
        return new Http(cluster)
                .json(active.host(), Port.NAME_NODE_WEB, "/jmx?get=Hadoop:service=NameNode,name=CopyCount::" + figure)
                .map(page -> page.at("/beans/0/" + figure))
                .filter(JsonNode::isNumber)
                .map(JsonNode::asLong);
    }

    private NameNode nameNode(String host, JsonNode status) throws IOException {
        JsonNode state = bean(host, "FSNamesystemState");
        boolean takesWrites = state.path("FSState").asText().equals("Operational");
        int stale = state.path("NumStaleDataNodes").asInt();
        return new NameNode(
                host,
                state.path("NumLiveDataNodes").asInt() - stale,
                state.path("NumDeadDataNodes").asInt() + stale,
                takesWrites,
                !takesWrites && status.path("BytesWithFutureGenerationStamps").asLong() > 0);
    }

    private static List<Worker> workers(JsonNode master, String state) {
        return elements(master.path("workers"))
                .filter(worker -> worker.path("state").asText().equals(state))
                .map(worker -> new Worker(
                        worker.path("id").asText(),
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

    private JsonNode bean(String host, String name) throws IOException {
        return new Http(cluster)
                .readJson(host, Port.NAME_NODE_WEB, "/jmx?qry=Hadoop:service=NameNode,name=" + name)
                .path("beans")
                .path(0);
    }

    private static Stream<JsonNode> elements(JsonNode array) {
        return StreamSupport.stream(array.spliterator(), false);
    }

    /**
     * Returns the first answer. All are asked at once, so that a frozen coordinator does not delay
     * the active one's answer. Fails if most of them refuse the secret, since no wait would mend that.
     */
    private <T> Optional<T> firstOfCoordinators(IOFunction<String, Optional<T>> request) {
        cluster.secret(); // If its file is at fault, say so on this thread.
        CompletableFuture<Optional<T>> first = new CompletableFuture<>();
        Queue<RefusedException> refusals = new ConcurrentLinkedQueue<>();
        CompletableFuture<?>[] requests = cluster.coordinators().stream()
                .map(host -> CompletableFuture.supplyAsync(() -> ask(host, request, refusals), REQUEST_THREADS)
                        .thenAccept(answer -> answer.ifPresent(found -> first.complete(answer))))
                .toArray(CompletableFuture[]::new);
        CompletableFuture.anyOf(first, CompletableFuture.allOf(requests)).join();
        if (!first.isDone() && refusals.size() > requests.length / 2) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "The coordinator at " + refusals.element().getMessage(),
                    "Copy the cluster's secret to that file.");
        }
        return first.getNow(Optional.empty());
    }

    private static <T> Optional<T> ask(
            String host, IOFunction<String, Optional<T>> request, Queue<RefusedException> refusals) {
        try {
            return request.apply(host);
        } catch (RefusedException refusal) {
            refusals.add(refusal);
            return Optional.empty();
        } catch (IOException noAnswer) {
            return Optional.empty();
        }
    }
}
