package io.evenjoin.harness.faults.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.harness.faults.history.Job;
import io.evenjoin.harness.faults.history.Reply;
import io.evenjoin.harness.faults.history.Span;
import io.evenjoin.harness.faults.schedule.InjectionPoint;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A process, followed through its progress lines. All that it prints is kept in a log. */
public final class RunningCommand {
    public record Outcome(Span span, List<Job.Stage> stages, Reply reply, List<String> stdout) {}

    /** Well beyond every promised time, so that lateness and a hang can be told apart. */
    private static final Duration HANG = Duration.ofMinutes(5);

    /** The progress lines of the command line. */
    static final Pattern PROGRESS = Pattern.compile("^\\W*\\d+%\\W+([a-z]+(?: \\d+|:?(?: [a-z]+)+)?)");

    /** The first words of a batch and of our Spark program, which print no progress. */
    private static final Pattern BEGINNING = Pattern.compile("Checking \\d+ jobs|" + SqlProgram.BEGINNING);

    private final long startMillis = System.currentTimeMillis();
    private final Map<InjectionPoint, CompletableFuture<Void>> points = new EnumMap<>(InjectionPoint.class);
    private final List<Job.Stage> stages = new ArrayList<>();
    private final List<String> messages = new ArrayList<>();
    private final Pattern progressLine;
    private final CompletableFuture<Outcome> outcome;

    /** Keeps stdout and stderr in {@code log} with the endings {@code .out} and {@code .err}. */
    public RunningCommand(ProcessBuilder command, Pattern progressLine, Path log) throws IOException {
        this.progressLine = progressLine;
        Stream.of(InjectionPoint.values()).forEach(point -> points.put(point, new CompletableFuture<>()));
        Path stdout = Path.of(log + ".out");
        Process process = command.redirectOutput(stdout.toFile()).start();

        outcome = Background.start(() -> {
            try {
                Reply reply = follow(process, stdout, Path.of(log + ".err"));
                return new Outcome(Span.since(startMillis), stages, reply, Files.readAllLines(stdout));
            } finally {
                points.values().forEach(point -> point.complete(null));
            }
        });
    }

    public void await(InjectionPoint point) {
        points.get(point).join();
    }

    public CompletableFuture<Outcome> outcome() {
        return outcome;
    }

    /**
     * For a command without progress lines, spreads the injection points over the ten seconds that it usually takes.
     */
    private void guessPoints() {
        List<InjectionPoint> guessed =
                List.copyOf(EnumSet.range(InjectionPoint.PROFILE, InjectionPoint.FOURTH_COMMIT_STEP));
        points.get(InjectionPoint.START).complete(null);
        guessed.forEach(
                point -> points.get(point).completeOnTimeout(null, 2 + guessed.indexOf(point), TimeUnit.SECONDS));
    }

    private Reply follow(Process process, Path stdout, Path log) throws IOException, InterruptedException {
        CompletableFuture<Path> stderr = Background.start(() -> readProgress(process, log));
        boolean ended = process.waitFor(HANG.toSeconds(), TimeUnit.SECONDS);
        if (!ended) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.toHandle().destroyForcibly();
        }
        stderr.join();
        String lastLine = Files.readAllLines(stdout).stream().reduce("", (earlier, later) -> later);
        return new Reply(ended ? process.exitValue() : Reply.HUNG, lastLine, String.join("\n", messages));
    }

    private Path readProgress(Process process, Path log) throws IOException {
        try (BufferedReader stderr = process.errorReader(UTF_8);
                PrintStream copy = new PrintStream(log.toFile(), UTF_8)) {
            stderr.lines().forEach(line -> {
                note(line);
                copy.println(Instant.now() + " " + line);
            });
        }
        return log;
    }

    private void note(String line) {
        Matcher progress = progressLine.matcher(line);
        if (!progress.find()) {
            messages.add(line);
            if (BEGINNING.matcher(line).matches()) {
                guessPoints();
            }
        } else if (stages.isEmpty() || !stages.get(stages.size() - 1).name().equals(progress.group(1))) {
            stages.add(new Job.Stage(progress.group(1), System.currentTimeMillis()));
            List<String> names = stages.stream().map(Job.Stage::name).toList();
            points.keySet().stream()
                    .filter(point -> point.reachedIn(names))
                    .forEach(point -> points.get(point).complete(null));
        }
    }
}
