package io.evenjoin.harness.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A Spark application that stays up, and runs one statement at a time. */
final class WarmSession implements AutoCloseable {
    /** Begins the line that {@code SparkStatements} prints after each statement. */
    static final String STATEMENT_SECONDS = "statement seconds: ";

    private static final String USED_EVENJOIN = "the plan has EvenJoin";

    private final Process process;
    private final Path log;
    private final Writer statements;
    private final BufferedReader answers;

    /** @param command starts {@code SparkStatements} without arguments */
    WarmSession(List<String> command, Path log) throws IOException {
        this.log = log;
        process = new ProcessBuilder(command).redirectError(log.toFile()).start();
        statements = process.outputWriter(UTF_8);
        answers = process.inputReader(UTF_8);
    }

    record Reply(List<String> rows, boolean usedEvenJoin, double seconds) {}

    /** Runs a statement of one line, and returns its seconds. */
    double run(String statement) throws IOException {
        return ask(statement).seconds();
    }

    Reply ask(String statement) throws IOException {
        List<String> rows = new ArrayList<>();
        statements.append(statement).append('\n').flush();
        for (String line = answers.readLine(); line != null; line = answers.readLine()) {
            if (line.startsWith(STATEMENT_SECONDS)) {
                boolean usedEvenJoin = rows.remove(USED_EVENJOIN);
                return new Reply(rows, usedEvenJoin, Double.parseDouble(line.substring(STATEMENT_SECONDS.length())));
            }
            rows.add(line);
        }
        throw new IOException(statement + " failed:\n" + Files.readString(log));
    }

    double cpuSeconds() {
        return (double) process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1000;
    }

    @Override
    public void close() throws IOException {
        statements.close();
        process.onExit().join();
    }
}
