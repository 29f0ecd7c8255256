package io.evenjoin.spark.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.evenjoin.spark.differential.Sessions.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the files in {@code src/test/cases}. Each query must give its expected lines both on a stock
 * Spark and with the extension. A file is a list of these, with empty lines between them and
 * comments after {@code #}:
 *
 * <pre>
 *   set KEY=VALUE        table NAME        query              query             also: "write" for our Parquet write,
 *   set KEY=VALUE        SELECT ...        SELECT ...         SELECT ...        and "spark" for a query whose joins
 *                                          ----               ----              must fall back to Spark
 *                                          1 | NULL           error CLASS
 * </pre>
 */
class CaseFilesTest {
    private static SparkSession context;

    @TempDir
    Path folder;

    @BeforeAll
    static void start() {
        context = Sessions.start();
    }

    @AfterAll
    static void stop() {
        context.stop();
    }

    static List<Path> files() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src", "test", "cases"))) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("files")
    void givesTheExpectedLines(Path file) throws IOException {
        Sessions sessions = new Sessions(folder);
        String text = Files.readString(file).replaceAll("(?m)^#.*\n", "");
        assertAll(Stream.of(text.strip().split("\n\n+")).map(entry -> () -> run(entry, sessions)));
    }

    private static void run(String entry, Sessions sessions) {
        String[] parts = entry.split("\\s", 2);
        switch (parts[0]) {
            case "set" ->
                entry.lines().map(line -> line.split("[ =]", 3)).forEach(words -> sessions.set(words[1], words[2]));
            case "table" -> sessions.table(parts[1].split("\n", 2)[0], parts[1].split("\n", 2)[1]);
            case "query", "write", "spark" -> check(parts[0], parts[1].split("\n----\n?", -1), sessions);
            default -> throw new IllegalArgumentException("Unknown entry: " + entry);
        }
    }

    private static void check(String kind, String[] queryAndLines, Sessions sessions) {
        String query = queryAndLines[0];
        List<String> expected = queryAndLines[1].lines().sorted().toList();
        assertThat(sessions.ofStock(query).lines()).as("stock Spark: %s", query).isEqualTo(expected);
        Outcome ours = sessions.ofOurs(query, kind.equals("write"));
        assertThat(ours.lines()).as("with the extension: %s", query).isEqualTo(expected);
        if (!ours.failed()) {
            assertThat(sessions.events().contains(Event.JOINED))
                    .as("whether our operator ran: %s", query)
                    .isEqualTo(!kind.equals("spark"));
        }
    }
}
