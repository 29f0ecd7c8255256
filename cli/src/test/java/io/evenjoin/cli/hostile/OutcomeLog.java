package io.evenjoin.cli.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/** Counts the outcomes of hostile inputs, and keeps one example of each violation, so that one run shows them all. */
final class OutcomeLog {
    private static final int KEY_CHARACTERS = 70;
    private static final int EXAMPLE_CHARACTERS = 400;

    private final Path sandbox;
    private final Map<String, Integer> outcomes = new TreeMap<>();
    private final Map<String, String> violations = new TreeMap<>();

    OutcomeLog(Path sandbox) {
        this.sandbox = sandbox;
    }

    /**
     * Runs a command, and checks that it changed nothing but {@code out}, and that only on success. Exit code 4 (safe
     * to retry) is a violation, because a retry cannot repair bad input.
     */
    Run check(String input, Path out, Supplier<Run> command) throws IOException {
        Map<Path, Integer> before = snapshot();
        Run run = command.get();
        Map<Path, Integer> after = snapshot();
        if (run.exitCode() == 0) {
            Stream.of(before, after).forEach(files -> files.keySet().removeIf(file -> file.startsWith(out)));
        }
        count("exit " + run.exitCode());
        require(before.equals(after), "touched other files", input);
        require(!run.err().contains("\tat "), "showed a stack trace", input);
        require(run.out().strip().endsWith("}"), "did not end with JSON", input + run.err());
        require(run.exitCode() <= 3, run.out().replaceFirst("(?s).*\"problem\": ", ""), input);
        return run;
    }

    void count(String outcome) {
        outcomes.merge(outcome, 1, Integer::sum);
    }

    void require(boolean condition, String violation, String input) {
        if (!condition) {
            String example = StringUtils.abbreviate(violation, EXAMPLE_CHARACTERS) + " <- " + input;
            violations.putIfAbsent(
                    StringUtils.left(violation, KEY_CHARACTERS),
                    StringUtils.abbreviate(example, 2 * EXAMPLE_CHARACTERS).replace('\n', ' '));
        }
    }

    void assertNoViolations(String title) {
        System.out.println(title + ": " + outcomes);
        assertThat(String.join("\n", violations.values())).isEmpty();
    }

    private Map<Path, Integer> snapshot() throws IOException {
        Map<Path, Integer> contents = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(sandbox)) {
            for (Path path : paths.toList()) {
                boolean file = Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS);
                contents.put(path, file ? Arrays.hashCode(Files.readAllBytes(path)) : 0);
            }
        }
        return contents;
    }
}
