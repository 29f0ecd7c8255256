package io.evenjoin.spark;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Leaves a write as if its driver had died, by failing its commit and cutting its record short. */
public record UnfinishedWrite(Path out) {
    /** Runs a write, and stands in the way of its commit unless it is too quick for that. */
    public <T> T obstructing(Supplier<T> write) {
        AtomicBoolean ended = new AtomicBoolean();
        CompletableFuture<Void> obstructed = CompletableFuture.runAsync(
                () -> {
                    while (!ended.get() && folders("staging").noneMatch(job -> new File(job, "result").mkdir())) {
                        LockSupport.parkNanos(1_000_000);
                    }
                },
                task -> new Thread(task).start());
        try {
            return write.get();
        } finally {
            ended.set(true);
            obstructed.join();
        }
    }

    /** Keeps this part of the record's entries, rounded up, and returns their number. */
    public int keep(double part) {
        List<File> entries = entries();
        int kept = (int) Math.ceil(part * entries.size());
        entries.subList(kept, entries.size()).forEach(File::delete);
        return kept;
    }

    /** Keeps as many of the record's entries as have at most so many rows in their files. */
    public void keepRows(double most) throws IOException {
        long rows = 0;
        for (File entry : entries()) {
            for (JsonNode file : new ObjectMapper().readTree(entry).required("files")) {
                rows += file.required("rows").asLong();
            }
            if (rows > most) {
                Files.delete(entry.toPath());
            }
        }
    }

    public boolean hasLeftovers() {
        return Stream.of("staging", "fenced").flatMap(this::folders).findAny().isPresent();
    }

    private List<File> entries() {
        return folders("fenced")
                .flatMap(job -> list(new File(job, "progress")))
                .sorted()
                .toList();
    }

    private Stream<File> folders(String state) {
        return Stream.concat(
                        list(out.getParent().toFile())
                                .filter(job -> job.getName().startsWith("." + out.getFileName() + ".")),
                        list(out.toFile()))
                .filter(job -> job.getName().endsWith(state))
                .map(job -> new File(job, "_job/_files"));
    }

    private static Stream<File> list(File folder) {
        return Stream.ofNullable(folder.listFiles()).flatMap(Arrays::stream);
    }
}
