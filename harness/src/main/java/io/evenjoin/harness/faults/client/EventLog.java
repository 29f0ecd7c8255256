package io.evenjoin.harness.faults.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.evenjoin.harness.faults.history.LoggedLoads;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The folder of Spark's event log for one command, from which the workers' loads are counted without asking the
 * product.
 */
public record EventLog(Path folder) {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** A stage that is submitted again has a new id, but computes the same RDD. */
    private record Task(int rdd, int partition) {}

    private record Attempt(String host, long rows, long bytes, boolean passedRowsOn, boolean scannedAndWrote) {}

    /** Makes the folder, and returns Spark's settings that fill it. */
    Map<String, String> settings() throws IOException {
        Files.createDirectories(folder);
        return Map.of(
                "spark.eventLog.enabled", "true",
                "spark.eventLog.compress", "false",
                "spark.eventLog.rolling.enabled", "false",
                "spark.eventLog.dir", folder.toUri().toString());
    }

    /** The loads in the command's last application. Read them only after it has ended by itself. */
    public LoggedLoads loads() {
        return lastLoads(pool -> true);
    }

    /** Those of one line of a batch. Of the lines that share a join, one has all of its loads. */
    LoggedLoads loadsOfLine(int line) {
        return lastLoads(("line " + line)::equals);
    }

    private LoggedLoads lastLoads(Predicate<String> pools) {
        try (Stream<Path> files = Files.list(folder)) {
            Optional<Path> last = files.filter(
                            file -> !file.getFileName().toString().startsWith("."))
                    .max(Comparator.comparingLong(file -> file.toFile().lastModified()));
            return last.isEmpty() ? LoggedLoads.NONE : loads(last.get(), pools);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Adds up what each host scanned, received and wrote, in the last successful attempt of each task. Stages that only
     * sample the input do not count, and nor does anything before the job last started over. The file is streamed,
     * since it may be huge.
     */
    public static LoggedLoads loads(Path log) throws IOException {
        return loads(log, pool -> true);
    }

    private static LoggedLoads loads(Path log, Predicate<String> pools) throws IOException {
        Map<Integer, Integer> rddByStage = new HashMap<>();
        Map<Task, Attempt> attempts = new HashMap<>();
        Standstills standstills = new Standstills();
        Map<String, Long> rows = new TreeMap<>();
        String run = "";
        try (BufferedReader lines = Files.newBufferedReader(log)) {
            // A program that halts may leave half a line.
            for (String line; (line = lines.readLine()) != null && line.endsWith("}"); ) {
                JsonNode event = JSON.readTree(line);
                String ofEvent = event.at("/Properties/evenjoin.run").asText();
                if (event.path("Event").asText().equals("SparkListenerStageSubmitted")
                        && !ofEvent.isEmpty()
                        && pools.test(
                                event.at("/Properties/spark.scheduler.pool").asText())) {
                    if (!ofEvent.equals(run)) {
                        rddByStage.clear();
                        attempts.clear();
                    }
                    run = ofEvent;
                    rddByStage.put(event.at("/Stage Info/Stage ID").asInt(), lastRdd(event));
                }
                if (event.path("Event").asText().equals("SparkListenerExecutorAdded")) {
                    rows.put(event.at("/Executor Info/Host").asText(), 0L);
                }
                Integer rdd = rddByStage.get(event.path("Stage ID").asInt(-1));
                if (rdd != null && event.has("Task End Reason")) {
                    standstills.add(event);
                }
                if (rdd != null && event.at("/Task End Reason/Reason").asText().equals("Success")) {
                    attempts.put(
                            new Task(rdd, event.at("/Task Info/Partition ID").asInt()), attempt(event));
                }
            }
        }
        // A task whose filter keeps no row looks like one that samples, but the others of its stage do not.
        Set<Integer> working = attempts.keySet().stream()
                .filter(task -> attempts.get(task).passedRowsOn())
                .map(Task::rdd)
                .collect(toSet());
        attempts.keySet().removeIf(task -> !working.contains(task.rdd()));
        Collection<Attempt> all = attempts.values();
        rows.putAll(byHost(all, Attempt::rows));
        return new LoggedLoads(
                rows,
                byHost(all, Attempt::bytes),
                all.stream().anyMatch(Attempt::scannedAndWrote),
                standstills.longestMillis());
    }

    private static int lastRdd(JsonNode stageSubmitted) {
        return stageSubmitted
                .at("/Stage Info/RDD Info")
                .valueStream()
                .mapToInt(rdd -> rdd.path("RDD ID").asInt())
                .max()
                .orElseThrow();
    }

    private static Attempt attempt(JsonNode taskEnd) {
        JsonNode input = taskEnd.at("/Task Metrics/Input Metrics");
        JsonNode fetched = taskEnd.at("/Task Metrics/Shuffle Read Metrics");
        JsonNode output = taskEnd.at("/Task Metrics/Output Metrics");
        long scanned = input.path("Records Read").asLong();
        long received = fetched.path("Total Records Read").asLong();
        long shuffled = taskEnd.at("/Task Metrics/Shuffle Write Metrics/Shuffle Records Written")
                .asLong();
        long written = output.path("Records Written").asLong();
        long bytes = input.path("Bytes Read").asLong()
                + fetched.path("Remote Bytes Read").asLong()
                + fetched.path("Local Bytes Read").asLong()
                + output.path("Bytes Written").asLong();
        String host = taskEnd.at("/Task Info/Host").asText();
        // A mapper that reads a cached bucket shows only the rows that it passes on.
        return new Attempt(
                host,
                Math.max(scanned + received, shuffled) + written,
                bytes,
                received + shuffled + written > 0,
                scanned > 0 && written > 0);
    }

    private static Map<String, Long> byHost(Collection<Attempt> attempts, ToLongFunction<Attempt> measure) {
        return attempts.stream().collect(groupingBy(Attempt::host, TreeMap::new, summingLong(measure)));
    }
}
