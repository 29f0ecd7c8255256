package io.evenjoin.storage.definition;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.JobDescription;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Everything that decides the result of a join on the command line. The manifest records it, as {@link #options()}.
 *
 * @param where the rest of the ON clause, in Spark SQL
 * @param select empty for all columns
 * @param neverMatch key values that match nothing
 */
public record JoinDefinition(
        String left,
        String right,
        JoinKind how,
        List<String> leftKeys,
        List<String> rightKeys,
        Optional<String> where,
        List<String> select,
        boolean nullsEqual,
        List<String> neverMatch) {
    /** The manifest's option for the time zone that the condition was evaluated in, unless that was UTC. */
    public static final String TIME_ZONE = "time-zone";

    /** The option that adds a last column, named by its value, of "both", "left_only" or "right_only". Not if packed. */
    public static final String INDICATOR = "indicator";

    public JoinDefinition {
        if (leftKeys.isEmpty() && rightKeys.isEmpty()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION, "The join has no key.", "Give --on KEY, or --left-on and --right-on.");
        }
        if (leftKeys.size() != rightKeys.size()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "--left-on " + leftKeys + " and --right-on " + rightKeys + " do not pair up.",
                    "Give both, with the same number of columns.");
        }
    }

    public static JoinDefinition of(String left, String right, Map<String, String> options) {
        return new JoinDefinition(
                left,
                right,
                JoinKind.parse(options.getOrDefault("how", "")),
                ColumnNames.split(options.getOrDefault("left-on", "")),
                ColumnNames.split(options.getOrDefault("right-on", "")),
                Optional.ofNullable(options.getOrDefault(JobDescription.WHERE_AS_RUN, options.get("where"))),
                ColumnNames.split(options.getOrDefault("select", "")),
                options.containsKey("nulls-equal"),
                ColumnNames.split(options.getOrDefault("never-match", "")));
    }

    public Map<String, String> options() {
        Map<String, String> options = new LinkedHashMap<>();
        options.put("how", how.toString());
        options.put("left-on", ColumnNames.join(leftKeys));
        options.put("right-on", ColumnNames.join(rightKeys));
        options.put("where", where.orElse(""));
        options.put("select", ColumnNames.join(select));
        options.put("nulls-equal", nullsEqual ? "true" : "");
        options.put("never-match", ColumnNames.join(neverMatch));
        options.values().removeIf(String::isEmpty);
        return options;
    }

    public String path(Side side) {
        return side.of(left, right);
    }

    public List<String> keys(Side side) {
        return side.of(leftKeys, rightKeys);
    }
}
