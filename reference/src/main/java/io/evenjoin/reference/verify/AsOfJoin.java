package io.evenjoin.reference.verify;

import static io.evenjoin.reference.duckdb.DuckDb.identifier;

import io.evenjoin.storage.definition.AsOfCondition;
import java.io.Serializable;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The SQL of an as-of join of two sides' groups, by DuckDB's {@code ASOF JOIN}. That breaks ties as it likes, and takes
 * no further condition. So it is given only the preferred right row of each time. The few left rows whose nearest row
 * then fails {@code --where} are joined once more, with all their partners.
 *
 * @param comparison of the tables "left" and "right"
 * @param time the right column in it
 * @param order of the right rows, the preferred first
 */
record AsOfJoin(String comparison, String time, String order) implements Serializable {
    /** One row stands for a right group, whose rows are alike in all that the result shows. */
    private static final String ONE_ROW = """
        * REPLACE (1 AS "#rows", "#first" // "#rows" AS "#first", "#second" // "#rows" AS "#second")""";

    private static final String WITHOUT_WHERE = """
        SELECT %10$s FROM (%1$s) "left" ASOF %11$s JOIN (
          SELECT %12$s FROM (%2$s) QUALIFY row_number() OVER (PARTITION BY %6$s, %4$s ORDER BY %3$s) = 1) "right"
        ON %7$s AND %8$s""";

    private static final String WITH_WHERE = """
            WITH l AS MATERIALIZED (SELECT *, row_number() OVER () AS "#id" FROM (%1$s)),
              r AS MATERIALIZED (
                SELECT %12$s, row_number() OVER (ORDER BY %3$s) AS "#rank"
                FROM (%2$s) WHERE %4$s IS NOT NULL),
              nearest AS MATERIALIZED (
                SELECT "#id", "#rank", (%5$s
                  ) IS TRUE AS "#passes"
                FROM l "left" ASOF JOIN (FROM r QUALIFY "#rank" = min("#rank") OVER (PARTITION BY %6$s, %4$s)) "right"
                ON %7$s AND %8$s),
              chosen AS (
                SELECT "#id", "#rank" FROM nearest WHERE "#passes"
                UNION ALL
                SELECT "#id", min("#rank")
                FROM (FROM l SEMI JOIN (FROM nearest WHERE NOT "#passes") USING ("#id")) "left" JOIN r "right" ON (%9$s
                  ) AND %8$s
                GROUP BY ALL)
            SELECT %10$s FROM l "left" LEFT JOIN chosen USING ("#id") %11$s JOIN r "right" ON chosen."#rank" = "right"."#rank\"""";

    /** @param ties the right columns by which the greatest of equally near rows is taken */
    static AsOfJoin of(AsOfCondition asOf, List<String> ties) {
        String time = identifier(asOf.columns().right());
        return new AsOfJoin(
                "\"right\"." + time + " " + asOf.operator() + " \"left\"."
                        + identifier(asOf.columns().left()),
                time,
                time
                        + (asOf.looksBack() ? " DESC" : "")
                        + ties.stream()
                                .map(column -> ", " + identifier(column) + " DESC NULLS LAST")
                                .collect(Collectors.joining()));
    }

    /** @param on all that a pair must pass besides the comparison */
    String query(GroupJoin join, String left, String right, String on) {
        return (join.where().isEmpty() ? WITHOUT_WHERE : WITH_WHERE)
                .formatted(
                        left,
                        right,
                        order,
                        time,
                        join.where(),
                        String.join(", ", join.keys()) + ", " + GroupJoin.MATCHABLE,
                        join.sameKeys("\"left\"", "\"right\""),
                        comparison,
                        on,
                        join.sums(),
                        join.how(),
                        ONE_ROW);
    }
}
