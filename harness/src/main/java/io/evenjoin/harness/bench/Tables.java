package io.evenjoin.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** A folder with a workload's two tables and their true answer. What an earlier benchmark left there is used again. */
record Tables(Path folder) {
    private static final String PACKAGES = "${PACKAGES}";
    private static final ObjectMapper JSON = new ObjectMapper();

    /** Written last, so its file shows that the tables are complete. */
    private record Known(JsonNode join, long rows, String fingerprint, String fingerprinted) {}

    static Tables of(Workload workload, BenchOptions options, Scratch scratch) {
        String name = "%s-%s-%d-%08x"
                .formatted(
                        Path.of(workload.name()).getFileName(),
                        workload.scale(),
                        options.seed,
                        (workload.script() + options.how + options.maxFingerprintRows).hashCode());
        return new Tables(options.tables
                .orElse(scratch.root())
                .toAbsolutePath()
                .normalize()
                .resolve(name));
    }

    Path left() {
        return folder.resolve("left");
    }

    Path right() {
        return folder.resolve("right");
    }

    List<Path> files() throws IOException {
        List<Path> files = new ArrayList<>(Scratch.dataFiles(left()));
        files.addAll(Scratch.dataFiles(right()));
        return files;
    }

    long bytes() throws IOException {
        return Scratch.dataBytes(left()) + Scratch.dataBytes(right());
    }

    /** Generates the tables unless they are there. Either way they are then in the page cache, if they fit. */
    Answer prepare(Workload workload, BenchOptions options, Shell shell, Peers peers, DuckDb duckDb)
            throws IOException, InterruptedException, SQLException {
        Path record = folder.resolve("answer.json");
        if (Files.exists(record)) {
            for (Path file : files()) {
                Files.copy(file, OutputStream.nullOutputStream());
            }
            Known known = JSON.readValue(record.toFile(), Known.class);
            return new Answer(
                    job(known.join(), options, duckDb), known.rows(), known.fingerprint(), known.fingerprinted());
        }
        JsonNode join = generate(workload, options.seed, shell, peers);
        Answer answer = Answer.of(job(join, options, duckDb), duckDb, options.maxFingerprintRows);
        JSON.writeValue(record.toFile(), new Known(join, answer.rows(), answer.fingerprint(), answer.fingerprinted()));
        return answer;
    }

    private JsonNode generate(Workload workload, long seed, Shell shell, Peers peers)
            throws IOException, InterruptedException {
        String script = workload.script();
        if (script.contains(PACKAGES)) {
            script = script.replace(PACKAGES, peers.pythonPackages());
        }
        Scratch.delete(folder);
        Path file = Files.writeString(Files.createDirectories(folder).resolve("workload.sql"), script);
        return shell.generate(file.toString(), workload.scale().toPlainString(), seed, folder);
    }

    private Job job(JsonNode join, BenchOptions options, DuckDb duckDb) throws SQLException {
        return new Job(
                duckDb.describe(left()),
                duckDb.describe(right()),
                List.of(join.get("on").asText().split(", *", -1)),
                options.how.orElseGet(
                        () -> Job.How.valueOf(join.get("how").asText().toUpperCase(Locale.ROOT))),
                Optional.ofNullable(join.get("where")).map(JsonNode::asText));
    }
}
