package io.evenjoin.spark.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.differential.Sessions.Event;
import io.evenjoin.spark.property.Dice;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Random queries on random tables give a stock Spark's rows. They never fail where it finishes, unless it has
 * stopped reading a join that has the same error. Where it fails, they finish only if the failing values do not matter to the result. A difference is saved as a case file, in
 * {@code target/fuzz}, for {@link CaseFilesTest}.
 */
class SqlFuzzTest {
    private static final int CASES = 22;
    private static final int CASES_OVER_RESULTS = 1;
    private static final Map<String, Object> WAVES_OF_TINY_TASKS = Map.of(
            "spark.sql.adaptive.coalescePartitions.minPartitionNum",
            2,
            "spark.sql.adaptive.coalescePartitions.minPartitionSize",
            1);
    private static final int QUERIES_PER_CASE = 9;
    private static final int STATEMENTS_PER_CASE = Integer.getInteger("statements", 2);
    private static final int REWRITES_PER_CASE = Integer.getInteger("rewrites", 2);
    private static final String STOPPED_EARLY = "Spark stopped before the error";
    private static final String LOST_IN_READER = "Spark's own rows change with Parquet's filters";

    private final Map<String, Integer> counts = new ConcurrentHashMap<>();
    private boolean overResults;

    @TempDir
    Path folder;

    @Test
    void agreesWithStockSpark() {
        SparkSession context = Sessions.start();
        try {
            Dice.check(CASES, Sessions.THREADS, this::runCase);
        } finally {
            System.out.println("Queries: " + new TreeMap<>(counts));
            context.stop();
        }
        if (Dice.runsAllCases()) {
            assertThat(counts.get(Event.JOINED.name())).isGreaterThan(counts.get("all") / 2);
            assertThat(counts)
                    .containsKeys(Stream.of(Event.values()).map(Event::name).toArray(String[]::new));
            assertThat(counts).containsKey("failed on both");
            assertThat(counts.getOrDefault(STOPPED_EARLY, 0)).isLessThanOrEqualTo(counts.get("all") / 400);
            assertThat(counts.getOrDefault(LOST_IN_READER, 0)).isLessThanOrEqualTo(counts.get("all") / 400);
            // Spark 3.5 can decorrelate fewer subqueries.
            assertThat(counts.getOrDefault("refused by Spark", 0))
                    .isLessThan(counts.get("all") / (SparkLine.isAtLeast("4.0") ? 20 : 15));
        }
    }

    /** A saved case lacks the step that makes the results. */
    @Test
    void alsoOverOrdinaryAndPackedResults() {
        SparkSession context = Sessions.start();
        try {
            overResults = true;
            Dice.check(CASES_OVER_RESULTS, Sessions.THREADS, this::runCase);
        } finally {
            System.out.println("Queries over results: " + new TreeMap<>(counts));
            context.stop();
        }
        if (Dice.runsAllCases()) {
            assertThat(counts).containsKeys("packed", "flat");
        }
    }

    private void runCase(Dice dice) {
        Sessions sessions = new Sessions(folder);
        List<String> tables = new ArrayList<>();
        Map<String, String> mode = dice.seed() % 4 > 0 ? Map.of() : auto(dice.seed() % 16 == 0);
        mode.forEach(sessions::set);
        mode.entrySet().forEach(setting -> tables.add("set " + setting));
        for (int number = 0; number < 2; number++) {
            String query = RandomTable.query(dice, 100 + number);
            sessions.table("t" + number, query);
            if (overResults) {
                count(sessions.replaceByResult("t" + number, (dice.seed() + number) % 3 > 0) ? "packed" : "flat");
            }
            tables.add("table t" + number + "\n" + query);
        }
        assertAll(IntStream.range(0, QUERIES_PER_CASE + STATEMENTS_PER_CASE + REWRITES_PER_CASE)
                .mapToObj(number -> () -> runQuery(number, tables, sessions, dice)));
    }

    /** A table is sampled only if it is a source of the older kind. Otherwise all evidence comes from Spark's shuffle. */
    private static Map<String, String> auto(boolean sampled) {
        return Map.of(
                Setting.MODE.key(),
                "auto",
                "spark.sql.shuffle.partitions",
                "16",
                "spark.sql.sources.useV1SourceList",
                sampled ? "parquet" : "csv");
    }

    /**
     * A case's last query has an unusual form, in a session with unusual settings, and may be read as an RDD. Statements
     * that write the rows of other operators follow it.
     */
    private void runQuery(int number, List<String> tables, Sessions sessions, Dice dice) throws IOException {
        String name = dice.seed() + "-" + number;
        boolean unusual = number == QUERIES_PER_CASE - 1;
        boolean isStatement = number >= QUERIES_PER_CASE;
        List<String> settings = new ArrayList<>(applySettings(sessions, dice));
        settings.addAll(apply(sessions, Map.of(Setting.WHOLE_STATEMENTS.key(), isStatement || number % 2 == 0)));
        settings.addAll(apply(sessions, Map.of(Setting.MERGE_FILES.key(), number % 4 > 0)));
        boolean isRewrite = number >= QUERIES_PER_CASE + STATEMENTS_PER_CASE;
        boolean rewrites = isRewrite || (dice.seed() + number) % 4 != 0;
        settings.addAll(apply(sessions, Map.of(Setting.CHAINS.key(), rewrites ? "always" : "off")));
        settings.addAll(apply(sessions, Map.of(Setting.LESS_AFTER_JOIN.key(), rewrites)));
        if (unusual || isStatement) {
            settings.addAll(apply(sessions, unusualSettings(dice)));
        }
        if (isStatement && dice.seed() % 2 == 0) {
            settings.addAll(apply(sessions, WAVES_OF_TINY_TASKS));
        }
        boolean written = isStatement || dice.oneIn(unusual ? 3 : 5);
        RandomQuery queries = new RandomQuery(dice);
        String marked = isStatement
                ? isRewrite ? queries.rewrittenStatement() : queries.statement()
                : unusual ? queries.unusual() : written ? queries.selection() : queries.any();
        String query = Fallible.RAISING.spell(marked);
        if (overResults && query.contains("input_file_")) {
            return; // A packed row comes from two files.
        }
        Outcome stock = sessions.ofStock(query);
        Outcome ours = unusual && !written && dice.oneIn(2)
                ? sessions.ofOurs(query, rows -> rows.javaRDD().collect())
                : sessions.ofOurs(query, written);
        count("all");
        sessions.events().forEach(event -> count(event.name()));
        Optional<String> difference = difference(stock, ours, marked, sessions);
        if (difference.isPresent()) {
            Path file = Files.createDirectories(SparkLine.BUILD_FOLDER.resolve("fuzz"))
                    .resolve(name + ".test");
            String entry = (written ? "write\n" : "query\n") + query + "\n----\n" + String.join("\n", stock.lines());
            Files.writeString(
                    file, String.join("\n\n", String.join("\n\n", tables), String.join("\n", settings), entry + "\n"));
            String message = "%s, in %s: %s".formatted(difference.get(), file.toAbsolutePath(), query);
            System.out.println("Seed " + dice.seed() + ": " + message);
            throw new AssertionError(message, ours.failed() ? ours.failure() : stock.failure());
        }
    }

    private Optional<String> difference(Outcome stock, Outcome ours, String marked, Sessions sessions) {
        if (!stock.failed()
                && ours.failedOnData()
                && sessions.isErrorOfLowerJoin(Fallible.RAISING.spell(marked), ours)) {
            count(STOPPED_EARLY);
            return Optional.empty();
        }
        if (!stock.failed() && !ours.failed() && !ours.lines().equals(stock.lines())) {
            count(LOST_IN_READER);
            return unless(
                    ours.lines()
                            .equals(sessions.ofStockWithoutPushdown(Fallible.RAISING.spell(marked))
                                    .lines()),
                    "other rows");
        }
        if (!stock.failed()) {
            return ours.failed() ? Optional.of(ours.lines().get(0)) : Optional.empty();
        }
        if (!stock.failedOnData()) {
            // Spark refuses some correlated subqueries, and must do so with the extension too.
            count("refused by Spark");
            return unless(ours.failed(), "no refusal");
        }
        if (ours.failed()) {
            count("failed on both");
            return unless(ours.failedOnData(), ours.lines().get(0));
        }
        count("failed on Spark alone");
        String fallible = sessions.isAnsi() ? marked : Fallible.withoutAnsi(marked);
        return unless(
                Stream.of(Fallible.NULL_ON_ERROR, Fallible.VALUE_ON_ERROR)
                        .allMatch(safe ->
                                sessions.ofStock(safe.spell(fallible)).lines().equals(ours.lines())),
                "an error was hidden");
    }

    /** Sizes so small that a few dozen rows make hot keys, later rounds and spills. */
    static List<String> applySettings(Sessions sessions, Dice dice) {
        Map<String, Object> settings = new TreeMap<>();
        settings.put("spark.sql.ansi.enabled", !dice.oneIn(4));
        settings.put("spark.sql.adaptive.enabled", dice.oneIn(2) || dice.seed() % 4 == 0);
        settings.put("spark.sql.codegen.factoryMode", dice.oneIn(10) ? "NO_CODEGEN" : "FALLBACK");
        settings.put(
                Setting.HOST_SHUFFLE.key(), List.of("off", "auto", "always").get(Math.floorMod(dice.seed(), 3)));
        settings.put(Setting.WHOLE_CHUNKS.key(), dice.seed() % 7 < 3 ? "always" : "auto");
        settings.put(Setting.FOOTERS_ON_WORKERS.key(), dice.seed() % 5 == 0 ? "always" : "auto");
        settings.put(
                Setting.SHUFFLE_COMPRESSION.key(),
                List.of("none", "lz4", "zstd").get(Math.floorMod(dice.seed() / 2, 3)));
        settings.put(Setting.SEED.key(), dice.number());
        settings.put(Setting.CORES.key(), dice.pick(1, 2, 4));
        settings.put(Setting.BATCH_ROWS.key(), dice.pick(1, 7, 4096));
        settings.put(Setting.MIN_TASK_ROWS.key(), dice.pick(4, 16, 4096));
        settings.put(Setting.MAX_FAN_OUT.key(), dice.pick(2, 64));
        settings.put(Setting.SAMPLE_STRIDE.key(), dice.pick(1, 4, 1000));
        settings.put(Setting.TASK_MEMORY_BYTES.key(), dice.pick(4000, 64 << 20));
        settings.put(
                Setting.KEYS_FIRST.key(), List.of("auto", "filter", "bits").get(Math.floorMod(dice.seed() / 5, 3)));
        settings.put(Setting.RESUME.key(), dice.seed() % 7 < 2 ? "always" : "auto");
        settings.put(Setting.WAVES.key(), dice.seed() % 7 % 5 == 1 ? "2" : "auto");
        settings.put(
                Setting.SHARED_TABLE.key(),
                List.of("auto", "left", "auto", "right").get(Math.floorMod(dice.seed() / 3, 4)));
        settings.put(Setting.COPY_CHUNKS.key(), dice.seed() % 3 == 0 ? "never" : "always");
        settings.put(Setting.SMALLEST_ENCODINGS.key(), dice.seed() % 5 == 1 ? "always" : "never");
        settings.put(Setting.PAGE_INDEXES.key(), dice.seed() % 7 != 0);
        settings.put(Setting.NESTED_LEAVES.key(), dice.seed() % 5 != 0);
        settings.put(Setting.CLAIM_UNITS.key(), dice.pick(true, true, false));
        return apply(sessions, settings);
    }

    private static Map<String, Object> unusualSettings(Dice dice) {
        Map<String, Object> settings = new TreeMap<>();
        settings.put("spark.sql.autoBroadcastJoinThreshold", dice.pick("-1", "1m"));
        settings.put("spark.sql.session.timeZone", dice.pick("Asia/Tokyo", "America/Sao_Paulo"));
        settings.put("spark.sql.legacy.sizeOfNull", dice.oneIn(2));
        return settings;
    }

    private static List<String> apply(Sessions sessions, Map<String, Object> settings) {
        settings.forEach((key, value) -> sessions.set(key, value.toString()));
        return settings.entrySet().stream().map(setting -> "set " + setting).toList();
    }

    private void count(String what) {
        counts.merge(what, 1, Integer::sum);
    }

    private static Optional<String> unless(boolean agrees, String difference) {
        return agrees ? Optional.empty() : Optional.of(difference);
    }
}
