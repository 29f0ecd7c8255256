package io.evenjoin.spark.differential;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.differential.Sessions.Event;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.property.Dice;
import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nested columns of random types, however their files spell them, come out of a join as Spark reads them. */
@Tag("exhaustive")
class NestedFuzzTest {
    private static final int COLUMNS = 3;

    private static final String[] JOINS = {
        "l FULL JOIN r ON l.k = r.k",
        "l LEFT JOIN r ON l.s.k = r.s.k",
        "l RIGHT JOIN r ON l.s.k + 1 = r.k AND l.s.id % 3 <> r.s.id % 3",
        "l JOIN r ON l.k = r.k AND l.s.id BETWEEN r.s.id - 300 AND r.s.id",
        "(SELECT * FROM l WHERE s.id % 7 = 0) l FULL JOIN r ON l.k = r.k",
        "l JOIN (SELECT * FROM r WHERE k = 0 OR id % 90 = 1) r ON l.id = r.id"
    };

    private static SparkSession context;

    @BeforeAll
    static void start() {
        context = Sessions.start();
    }

    @AfterAll
    static void stop() {
        context.stop();
    }

    @Test
    void givesSparksRows(@TempDir Path folder) {
        Dice.check(12, Sessions.THREADS, dice -> check(folder.resolve("case-" + dice.seed()), dice));
    }

    /** The second file lacks a field of a, spells that of b in another case, and has c's dates in the old calendar. */
    @Test
    void sparkReadsTheColumnsThatOneFileHasOtherwise(@TempDir Path folder) {
        String path = folder.resolve("t").toString();
        for (boolean old : List.of(false, true)) {
            SparkSession writer = context.newSession();
            writer.conf().set("spark.sql.parquet.datetimeRebaseModeInWrite", old ? "LEGACY" : "CORRECTED");
            writer.range(0, 20, 1, 1)
                    .selectExpr(
                            "id",
                            "IF(id > 0, named_struct(%s'y', id), NULL) AS a".formatted(old ? "" : "'x', id, "),
                            "array(named_struct('%s', id)) AS b".formatted(old ? "X" : "x"),
                            "array(DATE '1000-01-01') AS c",
                            "map(id, 'v') AS d")
                    .write()
                    .mode("append")
                    .parquet(path);
        }
        Sessions sessions = new Sessions(folder);
        sessions.set(Setting.NESTED_LEAVES.key(), "true");
        String view = "CREATE TEMPORARY VIEW t (id LONG, a STRUCT<x: LONG, y: LONG>, b ARRAY<STRUCT<x: LONG>>,"
                + " c ARRAY<DATE>, d MAP<LONG, STRING>) USING parquet OPTIONS (path '" + path + "')";
        sessions.ofStock(view);
        sessions.planned(view);
        sessions.table("u", "SELECT id AS k FROM range(5, 30)");
        String query = "SELECT * FROM t FULL JOIN u ON id = k";

        assertThat(PlannedJoin.of(sessions.planned(query)).inLeaves().shape().firstLeaves())
                .hasSize(1);
        compare(sessions, query, true);
    }

    private static void check(Path folder, Dice dice) {
        Sessions sessions = new Sessions(folder);
        SqlFuzzTest.applySettings(sessions, dice);
        sessions.set(Setting.NESTED_LEAVES.key(), "true");
        sessions.set(Setting.KEYS_FIRST.key(), dice.pick("never", "filter", "bits"));
        sessions.set(
                Setting.SHARED_TABLE.key(),
                List.of("auto", "left", "auto", "right").get(Math.floorMod(dice.seed(), 4)));
        sessions.set("spark.sql.parquet.outputTimestampType", dice.pick("TIMESTAMP_MICROS", "INT96"));
        Stream.of("datetime", "int96")
                .forEach(kind -> sessions.set("spark.sql.parquet." + kind + "RebaseModeInRead", "CORRECTED"));
        Stream.of("datetime", "int96")
                .forEach(kind -> sessions.set("spark.sql.parquet." + kind + "RebaseModeInWrite", "CORRECTED"));
        String[] fields = Stream.of("l", "r")
                .flatMap(name -> table(sessions, name, folder.resolve(name), dice))
                .toArray(String[]::new);
        String all = "SELECT l.id, l0, l1, l2, l.s, r0, r1, r2, r.s AS rs";

        PlannedJoin plain = PlannedJoin.of(sessions.planned(all + " FROM " + JOINS[1]));
        assertThat(plain.inLeaves().shape().firstLeaves()).hasSize(2 * (COLUMNS + 1));

        String some =
                "%s AS a, %s AS b, %s IS NULL AS c".formatted(dice.pick(fields), dice.pick(fields), dice.pick(fields));
        compare(sessions, all + " FROM " + dice.pick(JOINS), true);
        compare(sessions, all + ", " + some + " FROM " + dice.pick(JOINS), true);
        compare(sessions, "SELECT l.id, " + some + " FROM " + dice.pick(JOINS), dice.oneIn(2));
    }

    private static void compare(Sessions sessions, String query, boolean written) {
        Outcome sparks = sessions.ofStock(query);
        Outcome ours = sessions.ofOurs(query, written);
        for (Outcome outcome : List.of(sparks, ours)) {
            if (outcome.failed()) {
                throw new AssertionError(query, outcome.failure());
            }
        }
        assertThat(sessions.events()).as(query).contains(Event.JOINED);
        assertThat(ours.lines().size()).as(query).isEqualTo(sparks.lines().size());
        for (int row = 0; row < sparks.lines().size(); row++) {
            assertThat(ours.lines().get(row)).as(query).isEqualTo(sparks.lines().get(row));
        }
    }

    /** Makes a table of two files, and returns its nested columns and their fields. */
    private static Stream<String> table(Sessions sessions, String name, Path folder, Dice dice) {
        List<RandomNestedType> types = Stream.generate(() -> RandomNestedType.of(dice, dice.pick(1, 2, 4)))
                .limit(COLUMNS)
                .toList();
        for (int file = 0; file < 2; file++) {
            String nested = IntStream.range(0, COLUMNS)
                    .mapToObj(column -> types.get(column).field(name + column, dice))
                    .collect(joining(" "));
            String schema =
                    "message m { required int64 id; optional int32 k; %s optional group s { optional int32 k; required int64 id; } }";
            RandomNestedFile rows = new RandomNestedFile(
                    MessageTypeParser.parseMessageType(schema.formatted(nested)), file * 500L, dice);
            Path path = folder.resolve(file + ".parquet");
            Uncheck.run(() -> rows.write(path, dice.pick(1, 3), dice.pick(1, 60, 150)));
        }
        sessions.table(name, folder);
        return IntStream.range(0, COLUMNS)
                .boxed()
                .flatMap(column -> types.get(column).fields(name + column));
    }
}
