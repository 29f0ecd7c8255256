package io.evenjoin.harness.faults.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;

/** Runs the few system tools that faults are made of. */
final class Shell {
    private Shell() {}

    /** Returns what the command printed. A fault that could not be injected must not pass for one that was survived. */
    static String run(String command) {
        try {
            Process process = new ProcessBuilder("bash", "-ec", command)
                    .redirectErrorStream(true)
                    .start();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new IllegalStateException(command + " failed: " + output);
            }
            return output;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
