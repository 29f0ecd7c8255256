package io.evenjoin.cli.verify;

import static io.evenjoin.cli.verify.Fingerprint.firstHalf;
import static io.evenjoin.cli.verify.Fingerprint.secondHalf;

import io.evenjoin.cli.duckdb.DuckDb;
import io.evenjoin.cli.spec.JoinDefinition;
import io.evenjoin.cli.spec.Names;
import io.evenjoin.core.batch.Side;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.DoubleConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The fingerprint of the true result, by DuckDB's own join. Rows that agree on all that the ON clause reads have the
 * same partners, so each side is first folded into groups, and the groups are joined:
 *
 * <pre>
 *   left    key  rows  sum h         right   key  rows  sum g          rows   sum h * g
 *           a    3     h1+h2+h3              a    2     g1+g2    -->   3 * 2  (h1+h2+h3) * (g1+g2)
 *           b    1     h4                                        -->   1 * 1  h4 * g(nulls)
 * </pre>
 *
 * Large inputs go in slices, by the hash of the key, so that the groups of one slice fit in memory.
 */
record ReferenceJoin(
        DuckDb duckDb,
        JoinDefinition spec,
        Optional<Condition> condition,
        Map<Side, ReferenceSide> sides,
        Map<Side, RowHash> hashes,
        Indicator indicator) {
    private static final long BYTES_PER_GROUP = 200;
    /** A hash join tests every pair of a key. Above this many, the key is joined alone, where DuckDB can sort instead. */
    private static final long MAX_TESTED_PAIRS = 100_000_000;

    Fingerprint fingerprint(DoubleConsumer progress) throws SQLException {
        List<String> keyTypes = keyTypes();
        long slices = slices();
        Fingerprint total = Fingerprint.EMPTY;
        for (long slice = 0; slice < slices; slice++) {
            progress.accept((double) slice / slices);
            String left = groups(Side.LEFT, keyTypes, slice, slices);
            String right = groups(Side.RIGHT, keyTypes, slice, slices);
            total = total.plus(
                    condition.isEmpty()
                            ? join(left, right, sameKeys("\"left\"", "\"right\""))
                            : joinUnder(condition.get(), left, right));
        }
        return total;
    }

    private long slices() throws SQLException {
        long rows = 0;
        for (ReferenceSide side : sides.values()) {
            rows += duckDb.queryLong("SELECT count(*) FROM " + side.view());
        }
        return 1
                + rows
                        * BYTES_PER_GROUP
                        / duckDb.queryLong("SELECT parse_formatted_bytes(current_setting('memory_limit'))");
    }

    /** Equal keys must fall in the same slice, and so must have the same type. */
    private List<String> keyTypes() throws SQLException {
        List<String> selects = new ArrayList<>();
        for (ReferenceSide side : sides.values()) {
            List<String> keys = spec.keys(side.side());
            selects.add(
                    "SELECT " + eachKey(", ", i -> side.key(keys.get(i)) + " AS " + key(i)) + " FROM " + side.view());
        }
        return List.copyOf(duckDb.describe(String.join(" UNION ALL ", selects)).values());
    }

    private String groups(Side which, List<String> keyTypes, long slice, long slices) {
        ReferenceSide side = sides.get(which);
        List<String> keys = spec.keys(which);
        String tested = condition.stream()
                .flatMap(where -> where.mentioned(side.columns()).stream())
                .map(column -> ", " + DuckDb.identifier(column))
                .collect(Collectors.joining());
        return """
                SELECT %s%s, count(*) AS "#rows", sum(%s) AS "#first", sum(%s) AS "#second"
                FROM (SELECT %s, %s AS "#matchable"%s, %s AS "#hash" FROM %s)
                WHERE %s GROUP BY ALL""".formatted(
                keyList(),
                tested,
                firstHalf("\"#hash\""),
                secondHalf("\"#hash\""),
                eachKey(", ", i -> "CAST(" + side.key(keys.get(i)) + " AS " + keyTypes.get(i) + ") AS " + key(i)),
                side.matchable(keys, spec.neverMatch()),
                tested,
                hashes.get(which).ofInputRow(),
                side.view(),
                slices == 1
                        ? "true"
                        : "hash(hash(" + eachKey(", ", ReferenceJoin::key) + ")) % " + slices + " = " + slice);
    }

    private Fingerprint joinUnder(Condition where, String left, String right) throws SQLException {
        duckDb.execute("CREATE OR REPLACE TABLE left_groups AS " + left);
        duckDb.execute("CREATE OR REPLACE TABLE right_groups AS " + right);
        long heavyKeys = setHeavyKeysAside();
        Fingerprint total = join(
                "FROM left_groups ANTI JOIN heavy ON " + sameKeys("left_groups", "heavy"),
                "FROM right_groups ANTI JOIN heavy ON " + sameKeys("right_groups", "heavy"),
                sameKeys("\"left\"", "\"right\"") + " AND (" + where.sql() + "\n)");
        for (long heavy = 1; heavy <= heavyKeys; heavy++) {
            String ofKey = "_heavy WHERE \"#heavy\" = " + heavy;
            total = total.plus(join("FROM left" + ofKey, "FROM right" + ofKey, where.sql()));
        }
        return total;
    }

    /** Numbers them in the table heavy, and copies their groups to left_heavy and right_heavy. */
    private long setHeavyKeysAside() throws SQLException {
        duckDb.execute("""
                CREATE OR REPLACE TABLE heavy AS SELECT row_number() OVER () AS "#heavy", l.* EXCLUDE (n)
                FROM (SELECT %s, count(*) AS n FROM left_groups GROUP BY ALL HAVING n > 100) l
                JOIN (SELECT %s, count(*) AS n FROM right_groups GROUP BY ALL HAVING n > 100) r ON %s
                WHERE l.n * r.n > %d""".formatted(keyList(), keyList(), sameKeys("l", "r"), MAX_TESTED_PAIRS));
        for (Side side : Side.values()) {
            duckDb.execute("""
                    CREATE OR REPLACE TABLE %1$s_heavy AS SELECT "#heavy", g.*
                    FROM %1$s_groups g JOIN heavy ON %2$s ORDER BY 1""".formatted(Names.of(side), sameKeys("g", "heavy")));
        }
        return duckDb.queryLong("SELECT count(*) FROM heavy");
    }

    private Fingerprint join(String left, String right, String on) throws SQLException {
        List<String> signs = List.of("", indicator.signInReference(Side.LEFT), indicator.signInReference(Side.RIGHT));
        String sums = IntStream.range(0, 3)
                .mapToObj(i -> "sum(" + factors(Side.LEFT).get(i) + " * "
                        + factors(Side.RIGHT).get(i) + signs.get(i) + ")")
                .collect(Collectors.joining(", "));
        return Fingerprint.of(duckDb.query("SELECT %s FROM (%s) \"left\" %s JOIN (%s) \"right\" ON %s"
                .formatted(sums, left, spec.how(), right, on)));
    }

    /** What one side contributes to each of the three sums. A missing side counts as one row of nulls. */
    private List<String> factors(Side side) {
        String padding = hashes.get(side).ofPadding();
        if (side == Side.RIGHT && !spec.how().hasRightColumns()) {
            return List.of("1", firstHalf(padding), secondHalf(padding));
        }
        String table = DuckDb.identifier(Names.of(side));
        return List.of(
                "coalesce(" + table + ".\"#rows\", 1)::HUGEINT",
                "coalesce(" + table + ".\"#first\", " + firstHalf(padding) + ")",
                "coalesce(" + table + ".\"#second\", " + secondHalf(padding) + ")");
    }

    private String sameKeys(String one, String other) {
        String equals = spec.nullsEqual() ? " IS NOT DISTINCT FROM " : " = ";
        return eachKey(" AND ", i -> one + "." + key(i) + equals + other + "." + key(i))
                + " AND %s.\"#matchable\" = %s.\"#matchable\"".formatted(one, other);
    }

    private String keyList() {
        return eachKey(", ", ReferenceJoin::key) + ", \"#matchable\"";
    }

    private String eachKey(String separator, IntFunction<String> sql) {
        return IntStream.range(0, spec.leftKeys().size()).mapToObj(sql).collect(Collectors.joining(separator));
    }

    private static String key(int position) {
        return "\"#key" + position + "\"";
    }
}
