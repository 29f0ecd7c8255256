package io.evenjoin.cli.generate;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.cli.console.Suggestions;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** A DuckDB script that writes two Parquet tables, {@code left} and {@code right}. See workloads/README.md. */
public record Workload(String name, String script) {
    private static final List<String> BUILT_IN = List.of("nightly", "uniform", "three-percent", "attribution");
    private static final Pattern JOIN_OPTION =
            Pattern.compile("^-- (on|left-on|right-on|how|where|select): (.+)$", Pattern.MULTILINE);

    /** Finds a built-in workload by its name, or any other by the path of its script. */
    public static Workload named(String name) throws IOException {
        if (BUILT_IN.contains(name)) {
            try (InputStream script = Workload.class.getResourceAsStream("/workloads/" + name + ".sql")) {
                return new Workload(name, new String(script.readAllBytes(), UTF_8));
            }
        }
        if (Files.isRegularFile(Path.of(name))) {
            return new Workload(name, Files.readString(Path.of(name)));
        }
        throw new EvenJoinException(
                ErrorCode.BAD_OPTION,
                "'" + name + "' is neither a workload nor a .sql file.",
                Suggestions.remedy(name, BUILT_IN));
    }

    /** How the script's first lines say to join its tables: options of {@code join}, without their dashes. */
    public Map<String, String> joinOptions() {
        Map<String, String> options = new LinkedHashMap<>();
        JOIN_OPTION.matcher(script).results().forEach(line -> options.put(line.group(1), line.group(2)));
        return options;
    }

    public void write(Path folder, BigDecimal scale, long seed) throws IOException, SQLException {
        Files.createDirectories(folder);
        String quotedFolder = folder.toAbsolutePath().toString().replace("'", "''");
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("SET temp_directory = '" + quotedFolder + "/_spill'");
            statement.execute(script.replace("${DIR}", quotedFolder)
                    .replace("${SCALE}", scale.toPlainString())
                    .replace("${SEED}", Long.toString(seed)));
        }
    }
}
