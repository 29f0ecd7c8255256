package io.evenjoin.reference.verify;

import static io.evenjoin.reference.verify.Fingerprint.firstHalf;
import static io.evenjoin.reference.verify.Fingerprint.secondHalf;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.definition.JoinDefinition;
import io.evenjoin.storage.definition.JoinKind;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Computes the fingerprint of the true result with DuckDB's own join. Rows that agree on every column that the ON
 * clause or a column of the pair reads have the same partners, so each side is first aggregated into groups, and the
 * groups are joined:
 *
 * <pre>
 *   left    key  rows  sum h         right   key  rows  sum g          rows   sum h * g
 *           a    3     h1+h2+h3              a    2     g1+g2    -->   3 * 2  (h1+h2+h3) * (g1+g2)
 *           b    1     h4                                        -->   1 * 1  h4 * g(nulls)
 * </pre>
 *
 * Here h and g hash a row's left and right columns; see {@link Fingerprint}. Large inputs are hash-partitioned by key,
 * so that the groups of one partition fit in memory.
 */
record ReferenceJoin(
        DuckDb duckDb,
        JoinDefinition definition,
        ReferenceQuery query,
        Map<Side, ReferenceSide> sides,
        PairColumns pairColumns,
        KeyRange range) {
    private static final long BYTES_PER_GROUP = 200;

    Fingerprint fingerprint(DoubleConsumer progress) throws SQLException {
        List<String> keyTypes = keyTypes();
        long partitions = partitions();
        Fingerprint total = Fingerprint.EMPTY;
        for (long partition = 0; partition < partitions; partition++) {
            progress.accept((double) partition / partitions);
            String inPartition =
                    partitions == 1 ? "true" : groupJoin().keyHash() + " % " + partitions + " = " + partition;
            Both<String> groups =
                    Both.of(side -> groups(side, keyTypes, sides.get(side).view(), inPartition));
            total = total.plus(groupJoin().fingerprint(duckDb, groups.left(), groups.right()));
        }
        return total;
    }

    /**
     * Runs the join on the workers. Each mapper groups its own files, since the sums do not depend on how rows are
     * grouped.
     */
    CompletableFuture<Fingerprint> fingerprint(DistributedDuckDb workers, long inputRows, String setUp)
            throws IOException, SQLException {
        List<String> keyTypes = keyTypes();
        Optional<TimeWindow> window = window();
        Optional<RangeBins> rangeBins = window.isEmpty() || definition.asOf().isPresent()
                ? Optional.empty()
                : RangeBins.find(duckDb, window.get(), definition.how(), sides);
        Map<Side, Map<String, String>> types = new EnumMap<>(Side.class);
        for (ReferenceSide side : sides.values()) {
            types.put(side.side(), duckDb.describe(groupsOfMapper(side.side(), keyTypes, side.view(), rangeBins)));
        }
        GroupShuffle shuffle = new GroupShuffle(
                Both.of(side -> groupsOfMapper(side, keyTypes, DistributedDuckDb.TASK_FILES, rangeBins)),
                Both.of(types::get),
                setUp,
                rangeBins.isPresent() ? groupJoin().withBins() : groupJoin());
        return workers.join(Both.of(sides::get), inputRows / range.count(), shuffle);
    }

    /** The key for {@link FingerprintCache}: DuckDB's version, the queries, and the version of each input file. */
    String cacheKey() throws SQLException {
        List<Object> parts = new ArrayList<>(List.of(duckDb.query("SELECT version()"), groupJoin()));
        for (ReferenceSide side : sides.values()) {
            parts.add(groups(side.side(), keyTypes(), side.view(), "true"));
            side.table().files().stream().map(side.table().versions()::describe).forEach(parts::add);
        }
        return parts.toString();
    }

    /** The SQL of one mapper's groups. Their sums fit in 64 bits, which are cheaper to shuffle. */
    private String groupsOfMapper(Side side, List<String> keyTypes, String rows, Optional<RangeBins> rangeBins) {
        String groups = """
                SELECT * REPLACE ("#first"::BIGINT AS "#first", "#second"::BIGINT AS "#second") FROM (%s)""".formatted(groups(side, keyTypes, rows, "true"));
        return rangeBins.map(bins -> bins.withBins(side, groups)).orElse(groups);
    }

    private long partitions() throws SQLException {
        long rows = 0;
        for (ReferenceSide side : sides.values()) {
            rows += duckDb.queryLong("SELECT count(*) FROM " + side.view());
        }
        return 1
                + rows
                        * BYTES_PER_GROUP
                        / range.count()
                        / duckDb.queryLong("SELECT parse_formatted_bytes(current_setting('memory_limit'))");
    }

    /** The common type of each pair of key columns. Equal keys must hash alike, and so must have the same type. */
    List<String> keyTypes() throws SQLException {
        List<String> selects = new ArrayList<>();
        for (ReferenceSide side : sides.values()) {
            List<String> keys = definition.keys(side.side());
            selects.add(
                    "SELECT " + eachKey(", ", i -> side.key(keys.get(i)) + " AS " + key(i)) + " FROM " + side.view());
        }
        return List.copyOf(duckDb.describe(String.join(" UNION ALL ", selects)).values());
    }

    private String groups(Side which, List<String> keyTypes, String rows, String wanted) {
        ReferenceSide side = sides.get(which);
        List<String> keys = definition.keys(which);
        String tested = query.readOnPairs(side, definition.asOf()).stream()
                .map(column -> ", " + DuckDb.identifier(column))
                .collect(Collectors.joining());
        return """
                SELECT %s%s, count(*) AS "#rows", sum(%s) AS "#first", sum(%s) AS "#second"
                FROM (SELECT %s, %s AS "#matchable"%s, %s AS "#hash" FROM %s %s WHERE (%s
                ))
                WHERE %s AND %s GROUP BY ALL""".formatted(
                        keyList(),
                        tested,
                        firstHalf("\"#hash\""),
                        secondHalf("\"#hash\""),
                        eachKey(", ", i -> side.key(keys.get(i), keyTypes.get(i)) + " AS " + key(i)),
                        side.matchable(keys, keyTypes, definition.neverMatch()),
                        tested,
                        query.hashes().get(which).ofInputRow(),
                        rows,
                        DuckDb.identifier(ColumnNames.qualifier(which)),
                        query.filters().on(which).map(DuckDbExpression::sql).orElse("true"),
                        wanted,
                        range.contains(keyNames()));
    }

    private Optional<TimeWindow> window() throws SQLException {
        Side points = definition.how() == JoinKind.RIGHT ? Side.RIGHT : Side.LEFT;
        return query.condition().isEmpty()
                ? Optional.empty()
                : TimeWindow.find(duckDb, query.condition().get().sql(), points, sides);
    }

    private GroupJoin groupJoin() throws SQLException {
        List<String> ofPair =
                List.of("", pairColumns.factorsInReference(Side.LEFT), pairColumns.factorsInReference(Side.RIGHT));
        String sums = IntStream.range(0, 3)
                .mapToObj(i -> "sum(" + factors(Side.LEFT).get(i) + " * "
                        + factors(Side.RIGHT).get(i) + ofPair.get(i) + ")")
                .collect(Collectors.joining(", "));
        return new GroupJoin(
                definition.how().toString(),
                keyNames(),
                definition.nullsEqual() ? " IS NOT DISTINCT FROM " : " = ",
                query.condition().map(DuckDbExpression::sql).orElse(""),
                window().map(TimeWindow::conjuncts).orElse(""),
                definition.asOf().map(asOf -> AsOfJoin.of(asOf, query.ties())).orElse(null),
                sums);
    }

    /**
     * What one side contributes to a fingerprint's row count and two sums. A missing side counts as one row of nulls.
     */
    private List<String> factors(Side side) {
        String padding = "(SELECT " + query.hashes().get(side).ofInputRow() + " FROM "
                + sides.get(side).padding() + ")";
        if (side == Side.RIGHT && !definition.how().hasRightColumns()) {
            return List.of("1", firstHalf(padding), secondHalf(padding));
        }
        String table = DuckDb.identifier(ColumnNames.qualifier(side));
        return List.of(
                "coalesce(" + table + ".\"#rows\", 1)::HUGEINT",
                "coalesce(" + table + ".\"#first\", " + firstHalf(padding) + ")::HUGEINT",
                "coalesce(" + table + ".\"#second\", " + secondHalf(padding) + ")::HUGEINT");
    }

    private List<String> keyNames() {
        return IntStream.range(0, definition.leftKeys().size())
                .mapToObj(ReferenceJoin::key)
                .toList();
    }

    private String keyList() {
        return eachKey(", ", ReferenceJoin::key) + ", " + GroupJoin.MATCHABLE;
    }

    private String eachKey(String separator, IntFunction<String> sql) {
        return IntStream.range(0, definition.leftKeys().size()).mapToObj(sql).collect(Collectors.joining(separator));
    }

    private static String key(int position) {
        return "\"#key" + position + "\"";
    }
}
