package io.evenjoin.cli.batch;

import io.evenjoin.cli.Main;
import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.reference.duckdb.DuckDb;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** Runs batches with one checkpoint. In all texts, DIR/ stands for the workspace. */
record Night(Workspace work) {
    /** Their join has 100 rows. */
    static final String TABLES = """
            CREATE TABLE l USING parquet LOCATION 'DIR/left';
            CREATE TABLE r USING parquet LOCATION 'DIR/right';
            """;

    private static final String CHECKPOINT = "--checkpoint=file:DIR/checkpoint";

    static Night in(Path folder) throws Exception {
        return new Night(new Workspace(folder)
                .tables("SELECT i % 10 k, i v FROM range(100) t(i)", "SELECT i k, i * 2 w FROM range(10) t(i)"));
    }

    Run run(String lines, String... options) throws IOException {
        List<String> withCheckpoint =
                Stream.concat(Stream.of(CHECKPOINT), Stream.of(options)).toList();
        return runWithoutCheckpoint(lines, withCheckpoint.toArray(String[]::new));
    }

    /** Starts the same as {@link #run} in a process of its own, whose output goes to the file {@code log}. */
    Process start(String lines) throws IOException {
        return start(arguments(lines, CHECKPOINT));
    }

    /** Likewise, for any command. */
    Process start(List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
        command.addAll(arguments);
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(work.path("log").toFile())
                .start();
    }

    Run runWithoutCheckpoint(String lines, String... options) throws IOException {
        return Run.of(arguments(lines, options));
    }

    private List<String> arguments(String lines, String... options) throws IOException {
        Path file = Files.writeString(work.path("night.sql"), located(lines));
        boolean hasOwnWarehouse = Stream.of(options).anyMatch(option -> option.matches(".*(warehouse|defaultFS).*"));
        List<String> arguments = new ArrayList<>(
                List.of("batch", file.toString(), "--master=local[4]", "--conf=spark.sql.shuffle.partitions=3"));
        if (!hasOwnWarehouse) {
            arguments.add(located("--conf=spark.sql.warehouse.dir=DIR/warehouse"));
        }
        Stream.of(options).map(this::located).forEach(arguments::add);
        return arguments;
    }

    /** The sorted rows of a query of DuckDB's, as "1 a, 2 b". */
    String rows(String query) throws Exception {
        try (DuckDb duckDb = new DuckDb(work.folder())) {
            return duckDb.query("FROM (" + located(query) + ") ORDER BY ALL").stream()
                    .map(row -> String.join(" ", row))
                    .collect(Collectors.joining(", "));
        }
    }

    /** As if the driver had died between each commit and its record. */
    void forgetWhatIsDone() throws IOException {
        try (Stream<Path> marks = Files.list(work.path("checkpoint"))) {
            for (Path done :
                    marks.filter(mark -> mark.toString().endsWith(".done")).toList()) {
                PathUtils.deleteDirectory(done);
            }
        }
    }

    static String all(Run run, String field) {
        return String.join(" ", run.json().get("jobs").findValuesAsText(field));
    }

    private String located(String text) {
        return text.replace("DIR/", work.folder() + "/");
    }
}
