package io.evenjoin.harness.bench;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file with a line of JSON for each run, through which several commands add up to one comparison. */
record RunRecord(Path file) {
    private static final ObjectMapper JSON = new ObjectMapper();

    private record Line(String benchmark, Engine engine, Run run) {}

    /** Adds the recorded runs of the same workload, scale and seed. */
    void addTo(Results results) throws IOException {
        if (!Files.exists(file)) {
            return;
        }
        for (String text : Files.readAllLines(file)) {
            Line line = JSON.readValue(text, Line.class);
            if (line.benchmark().equals(results.title())) {
                results.add(line.engine(), line.run());
            }
        }
    }

    void append(Results results, Engine engine, Run run) throws IOException {
        Files.writeString(file, JSON.writeValueAsString(new Line(results.title(), engine, run)) + "\n", CREATE, APPEND);
    }
}
