package io.evenjoin.reference.verify;

import static io.evenjoin.reference.duckdb.DuckDb.identifier;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.reference.verify.ReferenceQuery.Translation;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Refuses an expression in which DuckDB would round nanoseconds. It compares them exactly, but computes with
 * microseconds, and its join would then not be the true one.
 */
record NanosecondCheck(DuckDb duckDb, Map<Side, ReferenceSide> sides, Optional<DistributedDuckDb> workers) {
    private static final Pattern IN_NANOSECONDS = Pattern.compile("\\bTIME(STAMP(TZ)?)?_NS\\b");
    private static final Pattern FINE_LITERAL =
            Pattern.compile("\\bTIME\\w*\\s*'[^']*:\\d\\d\\.\\d{6}0*[1-9]", Pattern.CASE_INSENSITIVE);

    void require(List<Translation> translations) throws IOException, SQLException {
        for (Translation translation : translations) {
            if (FINE_LITERAL.matcher(translation.expression().sql()).find() || roundsAColumn(translation)) {
                throw new EvenJoinException(
                        ErrorCode.BAD_CONDITION,
                        "DuckDB would round the nanoseconds in "
                                + translation.expression().sql().strip() + ".",
                        "Restate it in DuckDB's SQL, on the numbers that epoch_ns gives, with `verify "
                                + translation.option() + "`.");
            }
        }
    }

    private boolean roundsAColumn(Translation translation) throws IOException, SQLException {
        for (Side which : translation.sides()) {
            ReferenceSide side = sides.get(which);
            for (String column : translation.expression().mentioned(side.columns())) {
                if (IN_NANOSECONDS.matcher(side.types().get(column)).find()
                        && castsToACoarserTime(translation)
                        && mayHaveNanoseconds(side, column)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean castsToACoarserTime(Translation translation) throws IOException, SQLException {
        JsonNode plan = translation.plan(duckDb, sides);
        return plan.path("error").asBoolean() || hasCoarserCast(plan);
    }

    private static boolean hasCoarserCast(JsonNode node) {
        String to = node.at("/return_type/id").asText();
        boolean found = node.path("type").asText().equals("OPERATOR_CAST")
                && node.at("/children/0/return_type/id").asText().endsWith("_NS")
                && to.startsWith("TIME")
                && !to.endsWith("_NS");
        for (JsonNode child : node) {
            found |= hasCoarserCast(child);
        }
        return found;
    }

    /** pandas stores nanoseconds by default, and most such columns hold whole microseconds. */
    private boolean mayHaveNanoseconds(ReferenceSide side, String column) throws IOException, SQLException {
        if (!IN_NANOSECONDS.matcher(side.types().get(column)).matches()) {
            return true;
        }
        String query = "SELECT 1 FROM %s WHERE epoch_ns(%s) %% 1000 <> 0 LIMIT 1"
                .formatted(workers.isEmpty() ? side.view() : DistributedDuckDb.TASK_FILES, identifier(column));
        List<List<String>> found = workers.isEmpty()
                ? duckDb.query(query)
                : workers.get().query(side.table(), query).join();
        return !found.isEmpty();
    }
}
