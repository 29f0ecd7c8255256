package io.evenjoin.harness.faults.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;

/** The answer of {@code cluster status --json}. */
public record ClusterStatus(JsonNode json) {
    public boolean isHealthy(int workers) {
        return json.path("ready").asBoolean()
                && json.path("workers").asInt() == workers
                && json.path("data_nodes").asInt() == workers
                && json.path("nodes")
                        .valueStream()
                        .allMatch(node -> node.path("up").asBoolean());
    }

    /** The coordinator on which {@code daemon} is the active one. */
    public Optional<String> activeHost(String daemon) {
        return json.path("nodes")
                .valueStream()
                .filter(node -> node.path("active")
                        .valueStream()
                        .anyMatch(active -> active.asText().equals(daemon)))
                .map(node -> node.path("host").asText())
                .findFirst();
    }
}
