package io.evenjoin.storage.definition;

import io.evenjoin.core.batch.Both;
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
 * @param asOf if present, a left row gets only the partner that is nearest in this comparison
 * @param where the rest of the ON clause, in Spark SQL
 * @param filters which rows of each input take part, in Spark SQL
 * @param select the items that {@link OutputColumn#of} takes; empty for all columns
 * @param neverMatch key values that match nothing
 */
public record JoinDefinition(
        String left,
        String right,
        JoinKind how,
        List<String> leftKeys,
        List<String> rightKeys,
        Optional<AsOfCondition> asOf,
        Optional<String> where,
        Both<Optional<String>> filters,
        List<String> select,
        boolean nullsEqual,
        List<String> neverMatch) {
    /** The manifest's option for the time zone that the condition was evaluated in, unless that was UTC. */
    public static final String TIME_ZONE = "time-zone";

    /**
     * The option that adds a last column, named by its value, of "both", "left_only" or "right_only". Not if packed.
     */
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
        if (asOf.isPresent() && how != JoinKind.INNER && how != JoinKind.LEFT) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "--asof cannot be used with --how " + how + ".",
                    "Use inner or left. To find a partner for each right row, swap the tables.");
        }
    }

    public static JoinDefinition of(String left, String right, Map<String, String> options) {
        return new JoinDefinition(
                left,
                right,
                JoinKind.parse(options.getOrDefault("how", "")),
                ColumnNames.split(options.getOrDefault("left-on", "")),
                ColumnNames.split(options.getOrDefault("right-on", "")),
                Optional.ofNullable(options.get("asof")).map(AsOfCondition::parse),
                asRun("where", options),
                Both.of(side -> asRun(filterOption(side), options)),
                ColumnNames.split(asRun("select", options).orElse("")),
                options.containsKey("nulls-equal"),
                ColumnNames.split(options.getOrDefault("never-match", "")));
    }

    public Map<String, String> options() {
        Map<String, String> options = new LinkedHashMap<>();
        options.put("how", how.toString());
        options.put("left-on", ColumnNames.join(leftKeys));
        options.put("right-on", ColumnNames.join(rightKeys));
        options.put("asof", asOf.map(AsOfCondition::toString).orElse(""));
        options.put("where", where.orElse(""));
        for (Side side : Side.values()) {
            options.put(filterOption(side), filters.on(side).orElse(""));
        }
        options.put("select", ColumnNames.join(select));
        options.put("nulls-equal", nullsEqual ? "true" : "");
        options.put("never-match", ColumnNames.join(neverMatch));
        options.values().removeIf(String::isEmpty);
        return options;
    }

    /** The options of the same join as it was run, where they differ: with the values of {@code now()} and the like. */
    public Map<String, String> optionsAsRun(
            Optional<String> whereAsRun, Both<Optional<String>> filtersAsRun, List<String> selectAsRun) {
        Map<String, String> given = options();
        Map<String, String> changed = new LinkedHashMap<>();
        new JoinDefinition(
                        left,
                        right,
                        how,
                        leftKeys,
                        rightKeys,
                        asOf,
                        whereAsRun,
                        filtersAsRun,
                        selectAsRun,
                        nullsEqual,
                        neverMatch)
                .options()
                .forEach((name, value) -> {
                    if (!value.equals(given.get(name))) {
                        changed.put(name + JobDescription.AS_RUN, value);
                    }
                });
        return changed;
    }

    public boolean hasExpressions() {
        return asOf.isPresent()
                || where.or(filters::left).or(filters::right).isPresent()
                || select.stream().anyMatch(OutputColumn.Computed::isOne);
    }

    public static String filterOption(Side side) {
        return ColumnNames.qualifier(side) + "-filter";
    }

    public String path(Side side) {
        return side.of(left, right);
    }

    public List<String> keys(Side side) {
        return side.of(leftKeys, rightKeys);
    }

    private static Optional<String> asRun(String option, Map<String, String> options) {
        return Optional.ofNullable(options.getOrDefault(option + JobDescription.AS_RUN, options.get(option)));
    }
}
