package io.evenjoin.harness.faults.history;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Appends to a history at once, so that an interrupted run can still be checked. */
public record Recorder(Path file) {
    public <E extends Event> E record(E event) {
        try {
            synchronized (Recorder.class) {
                Files.writeString(file, History.JSON.writeValueAsString(event) + "\n", CREATE, APPEND);
            }
            return event;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
