package io.evenjoin.reference.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.reference.verify.ReferenceQuery.Translation;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Refuses an expression that DuckDB would compute as a float and Spark as a double. Spark widens a float that it
 * divides, or that meets a number of another type. DuckDB narrows the other number instead. It also refuses a column
 * that divides decimals, which DuckDB does in doubles.
 */
record FloatCheck(DuckDb duckDb, Map<Side, ReferenceSide> sides) {
    private static final Pattern WRITTEN_CAST = Pattern.compile("(?is).*(\\bAS\\s+|::\\s*)(FLOAT|REAL|DOUBLE)\\s*\\)?");

    void require(List<Translation> translations) throws IOException, SQLException {
        for (Translation translation : translations) {
            byte[] query = translation.query(sides).getBytes(UTF_8);
            JsonNode plan = translation.plan(duckDb, sides);
            if (narrows(plan, query, false)) {
                throw refusal(translation, "a FLOAT, where Spark may compute a DOUBLE", "a cast to DOUBLE");
            }
            if (translation.option().startsWith("--select") && dividesDecimals(plan, query)) {
                throw refusal(translation, "a DOUBLE, where Spark rounds to a DECIMAL", "round()");
            }
        }
    }

    private static EvenJoinException refusal(Translation translation, String types, String means) {
        return new EvenJoinException(
                ErrorCode.BAD_CONDITION,
                "DuckDB would compute " + translation.expression().sql().strip() + " as " + types + ".",
                "Restate it in DuckDB's SQL, using " + means + ", with `verify " + translation.option() + "`.");
    }

    /** DuckDB casts both operands to doubles first. Spark does so only if one of them is floating, or none is a decimal. */
    private static boolean dividesDecimals(JsonNode node, byte[] query) {
        List<String> sources = Stream.of(node.at("/children/0"), node.at("/children/1"))
                .map(operand -> isCast(operand) && !isWritten(operand, query) ? operand.at("/children/0") : operand)
                .map(source -> source.at(source.has("value") ? "/value/type/id" : "/return_type/id")
                        .asText())
                .toList();
        boolean found = isDivision(node)
                && sources.contains("DECIMAL")
                && Collections.disjoint(sources, List.of("FLOAT", "DOUBLE"));
        for (JsonNode child : node) {
            found |= dividesDecimals(child, query);
        }
        return found;
    }

    private static boolean isDivision(JsonNode node) {
        return node.at("/qname/path/2").asText().equals("/");
    }

    private static boolean isCast(JsonNode node) {
        return node.path("type").asText().equals("OPERATOR_CAST");
    }

    /** @param isOperand whether arithmetic on floats takes the node's value, so that its very type matters */
    private static boolean narrows(JsonNode node, byte[] query, boolean isOperand) {
        boolean isFloat = node.at("/return_type/id").asText().equals("FLOAT");
        boolean isCast = isCast(node);
        boolean found = isFloat
                && (isCast
                        ? !isWritten(node, query) && !isHarmless(node.at("/children/0"), isOperand)
                        : isDivision(node));
        boolean keepsType = isFloat || !node.has("return_type");
        boolean computes = isFloat && node.path("is_operator").asBoolean();
        for (JsonNode child : node) {
            found |= narrows(child, query, !isCast && (computes || (isOperand && keepsType)));
        }
        return found;
    }

    /** A cast that the user wrote is the same in Spark. */
    private static boolean isWritten(JsonNode cast, byte[] query) {
        long start = cast.path("query_location").asLong(-1);
        int length = cast.path("query_location_length").asInt();
        return start >= 0
                && start + length <= query.length
                && WRITTEN_CAST
                        .matcher(new String(query, (int) start, length, UTF_8))
                        .matches();
    }

    /** Null, or a constant that a float holds exactly. */
    private static boolean isHarmless(JsonNode source, boolean isOperand) {
        JsonNode value = source.at("/value/value");
        if (!value.isIntegralNumber()) {
            return source.at("/value/is_null").asBoolean();
        }
        BigDecimal number = new BigDecimal(
                value.bigIntegerValue(),
                source.at("/value/type/type_info/scale").asInt());
        return !isOperand && new BigDecimal(number.floatValue()).compareTo(number) == 0;
    }
}
