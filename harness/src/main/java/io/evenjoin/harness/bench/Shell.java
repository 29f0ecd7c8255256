package io.evenjoin.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;

/** Runs whole processes, one at a time, and keeps what the latest one printed. */
record Shell(Path log) {
    static final Path HOME = Path.of(System.getProperty("evenjoin.home", ".."));
    static final String EVENJOIN = HOME + "/evenjoin";
    static final String JAVA =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();

    /** How a process ended. It has no exit code if it was stopped at its time limit. */
    record Exit(OptionalInt code, double seconds, CpuTime cpu, FileTraffic traffic) {}

    Exit time(List<String> command, Duration limit) throws IOException, InterruptedException {
        CpuTime before = CpuTime.ofEndedChildren();
        FileTraffic trafficBefore = FileTraffic.soFar();
        long startNanos = System.nanoTime();
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            boolean ended = process.waitFor(limit.toMillis(), TimeUnit.MILLISECONDS);
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            return new Exit(
                    ended ? OptionalInt.of(process.exitValue()) : OptionalInt.empty(),
                    seconds,
                    CpuTime.ofEndedChildren().minus(before),
                    FileTraffic.soFar().minus(trafficBefore));
        } finally {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly().waitFor();
        }
    }

    /** Runs a step that the benchmark cannot do without, and returns its seconds. */
    double require(List<String> command) throws IOException, InterruptedException {
        Exit exit = time(command, Duration.ofDays(1));
        if (!exit.code().equals(OptionalInt.of(0))) {
            throw new IOException(command.get(0) + " failed:\n" + Files.readString(log));
        }
        return exit.seconds();
    }

    /** Flushes the page cache, so that no timed step pays for writing back what the step before it left there. */
    void sync() throws IOException, InterruptedException {
        require(List.of("sync", "-f", log.getParent().toString()));
    }

    /** Runs {@code evenjoin generate}, whose reply says how to join the tables. */
    JsonNode generate(String workload, String scale, long seed, Path out) throws IOException, InterruptedException {
        return json(List.of(EVENJOIN, "generate", workload, "--scale=" + scale, "--seed=" + seed, "--out=" + out));
    }

    /** Runs one of evenjoin's commands, which all end with a line of JSON. */
    JsonNode json(List<String> command) throws IOException, InterruptedException {
        require(command);
        List<String> lines = output();
        return new ObjectMapper().readTree(lines.get(lines.size() - 1));
    }

    List<String> output() throws IOException {
        return Files.readAllLines(log);
    }
}
