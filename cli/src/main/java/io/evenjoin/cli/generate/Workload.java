package io.evenjoin.cli.generate;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.cli.console.Suggestions;
import io.evenjoin.cli.duckdb.DuckDb;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** A DuckDB script that writes two Parquet tables, {@code left} and {@code right}. See workloads/README.md. */
public record Workload(String name, String script) {
    static final List<String> BUILT_IN = List.of(
            "nightly",
            "uniform",
            "three-percent",
            "attribution",
            "composite",
            "lopsided",
            "mid-products",
            "placeholder",
            "time-sorted",
            "wide",
            "zipf");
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

    /** Writes in DuckDB's scratch folder, so that a table appears in {@code folder} only when it is whole. */
    public List<Path> write(DuckDb duckDb, Path folder, BigDecimal scale, long seed) throws IOException, SQLException {
        duckDb.execute(script.replace(
                        "${DIR}", duckDb.scratch().toAbsolutePath().toString().replace("'", "''"))
                .replace("${SCALE}", scale.toPlainString())
                .replace("${SEED}", Long.toString(seed)));
        return List.of(
                Files.move(duckDb.scratch().resolve("left"), folder.resolve("left")),
                Files.move(duckDb.scratch().resolve("right"), folder.resolve("right")));
    }
}
