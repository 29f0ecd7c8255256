package io.evenjoin.harness.faults.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The folder of Spark's event log for one command, from which the workers' loads are counted without asking the product. */
record EventLog(Path folder) {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** A stage that is submitted again has a new id, but computes the same RDD. */
    private record Task(int rdd, int partition) {}

    private record Attempt(String host, long rows) {}

    List<String> options() throws IOException {
        Files.createDirectories(folder);
        return Stream.of("enabled=true", "compress=false", "rolling.enabled=false", "dir=" + folder.toUri())
                .map(setting -> "--conf=spark.eventLog." + setting)
                .toList();
    }

    /** The loads in the command's last application, by host. Read them only after it has ended by itself. */
    Map<String, Long> loads() {
        try (Stream<Path> files = Files.list(folder)) {
            Path last = files.filter(file -> !file.getFileName().toString().startsWith("."))
                    .max(Comparator.comparingLong(file -> file.toFile().lastModified()))
                    .orElse(null);
            return last == null
                    ? Map.of()
                    : loads(JSON.readerFor(JsonNode.class)
                            .<JsonNode>readValues(Files.readString(last))
                            .readAll());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Adds up the rows that each host scanned, received and wrote, in the last successful attempt of each task. Stages that only sample
     * the input do not count, and nor does anything before the job last started over.
     */
    static Map<String, Long> loads(List<JsonNode> events) {
        Map<Integer, Integer> rddByStage = new HashMap<>();
        Map<Task, Attempt> attempts = new HashMap<>();
        String run = "";
        for (JsonNode event : events) {
            String ofEvent = event.at("/Properties/evenjoin.run").asText();
            if (event.path("Event").asText().equals("SparkListenerStageSubmitted") && !ofEvent.isEmpty()) {
                if (!ofEvent.equals(run)) {
                    rddByStage.clear();
                    attempts.clear();
                }
                run = ofEvent;
                rddByStage.put(
                        event.at("/Stage Info/Stage ID").asInt(),
                        event.at("/Stage Info/RDD Info")
                                .valueStream()
                                .mapToInt(rdd -> rdd.path("RDD ID").asInt())
                                .max()
                                .orElseThrow());
            }
            Integer rdd = rddByStage.get(event.path("Stage ID").asInt(-1));
            if (rdd != null && event.at("/Task End Reason/Reason").asText().equals("Success")) {
                attempts.put(
                        new Task(rdd, event.at("/Task Info/Partition ID").asInt()),
                        new Attempt(event.at("/Task Info/Host").asText(), rows(event.path("Task Metrics"))));
            }
        }
        Map<String, Long> loads = new TreeMap<>();
        attempts.values().forEach(attempt -> loads.merge(attempt.host(), attempt.rows(), Long::sum));
        return loads;
    }

    /** A mapper that reads a cached bucket shows only the rows that it passes on. */
    private static long rows(JsonNode metrics) {
        long scanned = metrics.at("/Input Metrics/Records Read").asLong();
        long received = metrics.at("/Shuffle Read Metrics/Total Records Read").asLong();
        long shuffled =
                metrics.at("/Shuffle Write Metrics/Shuffle Records Written").asLong();
        long written = metrics.at("/Output Metrics/Records Written").asLong();
        return received + shuffled + written == 0 ? 0 : Math.max(scanned + received, shuffled) + written;
    }
}
