package io.evenjoin.spark.differential;

import static org.junit.jupiter.api.Assertions.assertAll;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A file in {@code src/test/cases}. It is a list of these, with empty lines between them and comments after {@code #}:
 *
 * <pre>
 *   set KEY=VALUE        table NAME        query              query             also: "write" for our Parquet write,
 *   set KEY=VALUE        SELECT ...        SELECT ...         SELECT ...        and "spark" for a query whose joins
 *                                          ----               ----              must fall back to Spark
 *                                          1 | NULL           error CLASS
 * </pre>
 */
record CaseFile(Path path) {
    record Query(String kind, String sql, List<String> sortedLines) {
        boolean isWritten() {
            return kind.equals("write");
        }
    }

    static List<CaseFile> all() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src", "test", "cases"))) {
            return files.sorted().map(CaseFile::new).toList();
        }
    }

    /** Hands on the entries in their order, and reports all failures at the end. */
    void forEach(BiConsumer<String, String> settings, BiConsumer<String, String> tables, Consumer<Query> queries)
            throws IOException {
        String text = Files.readString(path).replaceAll("(?m)^#.*\n", "");
        assertAll(Stream.of(text.strip().split("\n\n+")).map(entry -> () -> {
            String[] parts = entry.split("\\s", 2);
            switch (parts[0]) {
                case "set" ->
                    entry.lines()
                            .map(line -> line.split("[ =]", 3))
                            .forEach(words -> settings.accept(words[1], words[2]));
                case "table" -> tables.accept(parts[1].split("\n", 2)[0], parts[1].split("\n", 2)[1]);
                case "query", "write", "spark" -> {
                    String[] halves = parts[1].split("\n----\n?", -1);
                    queries.accept(new Query(
                            parts[0], halves[0], halves[1].lines().sorted().toList()));
                }
                default -> throw new IllegalArgumentException("Unknown entry: " + entry);
            }
        }));
    }
}
