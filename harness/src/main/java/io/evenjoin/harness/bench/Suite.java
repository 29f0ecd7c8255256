package io.evenjoin.harness.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The tables and queries that {@link QueriesCommand} runs. */
enum Suite {
    /** Spark's own wording of the queries, on the standard tables. */
    TPCDS,
    TPCH,
    /** A quarter of the values of three foreign keys are one of five. */
    TPCH_SKEWED,
    /** The workload nightly with deduplicated clicks, into a write and into a report. */
    DEDUPLICATED,
    /**
     * The same tables without their giant key, in queries that are much slower if a side or a join is computed twice.
     */
    COSTLY,
    /** Queries that may end early, over a key on 3% of both tables. */
    FIRST_ROWS;

    /** Begins a statement that writes into the folder {@code ${OUT}}. */
    static final String WRITE = "INSERT OVERWRITE DIRECTORY '${OUT}' USING parquet ";

    private static final List<String> CLICK = List.of("device_id", "click_campaign", "clicked_at", "cost", "country");

    /** Makes a folder in {@code data} for each table. */
    void generate(Path data, RunOptions options, Shell shell, Peers peers, DuckDb duckDb)
            throws IOException, InterruptedException, SQLException {
        if (this == DEDUPLICATED || this == COSTLY || this == FIRST_ROWS) {
            shell.generate(
                    this == FIRST_ROWS ? "three-percent" : "nightly", options.scale.toString(), options.seed, data);
            Files.move(data.resolve("left"), data.resolve("clicks"));
            Files.move(data.resolve("right"), data.resolve("impressions"));
            return;
        }
        shell.require(List.of(
                peers.tpcGenerator().toString(),
                tpcName(),
                "parquet",
                "--scale-factor=" + options.scale,
                "--parts=8",
                "--output-dir=" + data));
        Scratch.delete(data.resolve("dbgen_version"));
        if (this == TPCH_SKEWED) {
            skew(
                    data.resolve("lineitem"),
                    "l_orderkey, l_linenumber",
                    List.of("l_partkey", "l_suppkey"),
                    options.seed,
                    duckDb);
            skew(data.resolve("orders"), "o_orderkey", List.of("o_custkey"), options.seed, duckDb);
        }
    }

    /** Each statement as one line, by its name. */
    Map<String, String> statements(Peers peers) throws IOException, InterruptedException {
        return switch (this) {
            case TPCDS, TPCH, TPCH_SKEWED -> tpc(peers);
            case DEDUPLICATED -> deduplicated();
            case COSTLY -> costly();
            case FIRST_ROWS -> firstRows();
        };
    }

    private static Map<String, String> deduplicated() {
        Map<String, String> statements = new LinkedHashMap<>();
        deduplicatedClicks().forEach((name, clicks) -> {
            String join = " FROM (" + clicks + ") FULL JOIN impressions USING (device_id)";
            statements.put(name + "-write", WRITE + "SELECT *" + join);
            statements.put(
                    name + "-report", "SELECT click_campaign, count(*), sum(cost), max(bid)" + join + " GROUP BY ALL");
        });
        return statements;
    }

    private static Map<String, String> costly() {
        Map<String, String> statements = new LinkedHashMap<>();
        String join = " FULL JOIN (SELECT * FROM impressions WHERE device_id <> 'unknown-device') USING (device_id)";
        String scored = " FROM (SELECT *, costly(click_id) AS score FROM clicks)" + join;
        String sum = "SELECT count(*), sum(hash(click_id, cost, country, bid, publisher%s))";
        statements.put("udf-write", WRITE + "SELECT *" + scored);
        statements.put(
                "udf-filter-write",
                WRITE + "SELECT * FROM (SELECT * FROM clicks WHERE costly(click_id) % 10 > 0)" + join);
        statements.put("udf-rows", sum.formatted(", score") + scored);
        statements.put("rows", sum.formatted("") + " FROM clicks" + join);
        statements.put(
                "chain",
                sum.formatted(", other") + " FROM clicks" + join
                        + " LEFT JOIN (SELECT click_id, click_campaign AS other FROM clicks) USING (click_id)");
        return statements;
    }

    private Map<String, String> tpc(Peers peers) throws IOException, InterruptedException {
        Map<String, String> statements = new LinkedHashMap<>();
        try (Stream<Path> files = Files.list(peers.tpcQueries().resolve(tpcName()))) {
            for (Path file : files.sorted().toList()) {
                // The queries know one column by its older name.
                String query = Files.readString(file).replace("c_last_review_date", "c_last_review_date_sk");
                statements.put(file.getFileName().toString().replace(".sql", ""), query.replaceAll("--.*|\\s+", " "));
            }
        }
        return statements;
    }

    private String tpcName() {
        return this == TPCDS ? "tpcds" : "tpch";
    }

    private static Map<String, String> firstRows() {
        String on = "c.device_id = i.device_id AND ";
        String join = "SELECT click_id, bid FROM clicks c LEFT JOIN impressions i ON " + on
                + "(click_id ^ impression_id) & 7 = 0";
        String exists =
                "SELECT count(*), sum(click_id) FROM clicks c WHERE EXISTS (SELECT 1 FROM impressions i WHERE " + on;
        Map<String, String> statements = new LinkedHashMap<>();
        statements.put("limit", "SELECT count(*) FROM (" + join + " LIMIT 20)");
        statements.put("is-empty", "SELECT NOT EXISTS (" + join.replace("LEFT ", "") + ")");
        statements.put("exists-earlier", exists + "shown_at <= clicked_at)");
        statements.put("exists-often", exists + "(click_id ^ impression_id) & 7 = 0)");
        statements.put("exists-seldom", exists + "(click_id ^ impression_id) & 4095 = 0)");
        return statements;
    }

    private static Map<String, String> deduplicatedClicks() {
        String window = " OVER (PARTITION BY click_id ORDER BY clicked_at)";
        Map<String, String> sides = new LinkedHashMap<>();
        sides.put(
                "row_number",
                "SELECT * EXCEPT (n) FROM (SELECT *, row_number()" + window + " n FROM clicks) WHERE n = 1");
        // What dropDuplicates("click_id") stands for.
        sides.put("first", oneForEachClick("first(@)"));
        sides.put("max_by", oneForEachClick("max_by(@, clicked_at)"));
        sides.put("lag", "SELECT *, lag(clicked_at)" + window + " AS earlier FROM clicks");
        sides.put("distinct", "SELECT DISTINCT * FROM clicks");
        return sides;
    }

    private static String oneForEachClick(String value) {
        return CLICK.stream()
                .map(column -> (value + " AS @").replace("@", column))
                .collect(Collectors.joining(", ", "SELECT click_id, ", " FROM clicks GROUP BY click_id"));
    }

    private static void skew(Path table, String id, List<String> keys, long seed, DuckDb duckDb)
            throws IOException, SQLException {
        String skewed = keys.stream()
                .map(key -> "IF(%1$s %% 20 < 5, 1 + %1$s %% 20, %2$s)::BIGINT AS %2$s"
                        .formatted("hash(hash(%s, '%s'), %d)".formatted(id, key, seed), key))
                .collect(Collectors.joining(", "));
        for (Path file : Scratch.dataFiles(table)) {
            duckDb.rows("COPY (SELECT * REPLACE (%s) FROM '%s') TO '%s' (USE_TMP_FILE)".formatted(skewed, file, file));
        }
    }
}
