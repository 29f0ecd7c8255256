package io.evenjoin.reference.generate;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.error.Suggestions;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.text.TextFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.file.PathUtils;

/** A DuckDB script that writes two Parquet tables, {@code left} and {@code right}. See workloads/README.md. */
public record Workload(String name, String script) implements Serializable {
    public static final List<String> TABLES = List.of("left", "right");
    public static final List<String> BUILT_IN = List.of(
            "nightly",
            "uniform",
            "three-percent",
            "attribution",
            "analysts",
            "composite",
            "day-window",
            "long-text",
            "lopsided",
            "mid-keys",
            "mid-products",
            "nested",
            "placeholder",
            "small-groups",
            "time-sorted",
            "uuids",
            "wide",
            "zipf",
            "zipf-both",
            "enrichment",
            "sparse",
            "look-back",
            "conversions",
            "bid-requests",
            "shoppers",
            "households",
            "click-spam",
            "labels",
            "decoy");
    private static final Pattern JOIN_OPTION =
            Pattern.compile("^-- (on|left-on|right-on|how|where|select): (.+)$", Pattern.MULTILINE);
    private static final Pattern SIZE = Pattern.compile("SET VARIABLE (clicks|impressions|left_rows|right_rows) = .+;");
    private static final Pattern RIGHT_SIZE = Pattern.compile("(?<=SET VARIABLE (?:impressions|right_rows) = ).+(?=;)");

    /** The sizes of the two tables. */
    public record Rows(long left, long right) implements Serializable {}

    /** Finds a built-in workload by its name, or any other by the path of its script. */
    public static Workload named(String name) throws IOException {
        if (BUILT_IN.contains(name)) {
            return withMacros(name, resource(name));
        }
        if (Files.isRegularFile(Path.of(name))) {
            return withMacros(name, TextFile.read(Path.of(name)));
        }
        throw new EvenJoinException(
                ErrorCode.BAD_OPTION,
                "'" + name + "' is neither a workload nor a .sql file.",
                Suggestions.remedy(name, BUILT_IN));
    }

    private static Workload withMacros(String name, String script) throws IOException {
        return new Workload(name, script.replace("${LOG_MACROS}", resource("macros/logs")));
    }

    private static String resource(String name) throws IOException {
        try (InputStream script = Workload.class.getResourceAsStream("/workloads/" + name + ".sql")) {
            return new String(script.readAllBytes(), UTF_8);
        }
    }

    public static EvenJoinException alreadyExists(Object table) {
        return new EvenJoinException(
                ErrorCode.OUTPUT_EXISTS, table + " already exists.", "Delete it, or choose another --out.");
    }

    /** The options of {@code join} that the script's header suggests for its tables, without their dashes. */
    public Map<String, String> joinOptions() {
        Map<String, String> options = new LinkedHashMap<>();
        JOIN_OPTION.matcher(script).results().forEach(line -> options.put(line.group(1), line.group(2)));
        return options;
    }

    public Workload withRightRows(long rows) {
        return replacing(RIGHT_SIZE, rows + "::BIGINT");
    }

    public Rows rows(BigDecimal scale) throws IOException, SQLException {
        try (DuckDb duckDb = new DuckDb(PathUtils.getTempDirectory())) {
            for (MatchResult size : require(SIZE).reset().results().toList()) {
                duckDb.execute(size.group().replace("${SCALE}", literal(scale)));
            }
            return new Rows(
                    duckDb.queryLong("SELECT coalesce(getvariable('left_rows'), getvariable('clicks'))"),
                    duckDb.queryLong("SELECT coalesce(getvariable('right_rows'), getvariable('impressions'))"));
        }
    }

    /** One of {@code count} workloads whose tables add up to this one's. Each gets an equal share of both tables. */
    Workload slice(int index, int count, Rows rows) {
        if (rowNumbers("left_rows").matcher(script).find()) {
            return replacing(rowNumbers("left_rows"), share(0, rows.left(), index, count))
                    .replacing(rowNumbers("right_rows"), share(0, rows.right(), index, count));
        }
        // Both tables come from one range: each number makes a left row, and the first ones a right row too.
        return replacing(
                rowNumbers("clicks"),
                "(FROM %s UNION ALL FROM %s)"
                        .formatted(
                                share(0, rows.right(), index, count), share(rows.right(), rows.left(), index, count)));
    }

    /**
     * Writes both tables, first in DuckDB's scratch folder, so that each appears in {@code folder} only when it is
     * complete.
     */
    public List<Path> write(DuckDb duckDb, Path folder, BigDecimal scale, long seed) throws IOException, SQLException {
        duckDb.execute(script.replace(
                        "${DIR}", duckDb.scratch().toAbsolutePath().toString().replace("'", "''"))
                .replace("${SCALE}", literal(scale))
                .replace("${SEED}", Long.toString(seed)));
        return List.of(
                Files.move(duckDb.scratch().resolve("left"), folder.resolve("left")),
                Files.move(duckDb.scratch().resolve("right"), folder.resolve("right")));
    }

    /** DuckDB would multiply a whole number in 32 bits, which the rows of scale 108 overflow. */
    private static String literal(BigDecimal scale) {
        return scale.toPlainString() + (scale.scale() > 0 ? "" : "::BIGINT");
    }

    private static Pattern rowNumbers(String size) {
        return Pattern.compile("range(getvariable('" + size + "'))", Pattern.LITERAL);
    }

    private static String share(long from, long to, int index, int count) {
        return "range(%d, %d)".formatted(from + (to - from) * index / count, from + (to - from) * (index + 1) / count);
    }

    private Workload replacing(Pattern part, String replacement) {
        return new Workload(name, require(part).replaceAll(Matcher.quoteReplacement(replacement)));
    }

    private Matcher require(Pattern part) {
        Matcher matcher = part.matcher(script);
        if (!matcher.find()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    name + " does not number its rows as the built-in workloads do.",
                    "Follow workloads/uniform.sql, or leave out --cluster and --right-rows.");
        }
        return matcher;
    }
}
