package io.evenjoin.storage.commit;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** The inputs and options that determine a job's result. Two runs with equal descriptions are the same job. */
public record JobDescription(InputDescription left, InputDescription right, Map<String, String> options) {
    /** The option that records the condition with {@code now()} and the like replaced by their values. */
    public static final String WHERE_AS_RUN = "where-as-run";

    /** The option that holds a digest of a statement and of the versions of all that it reads. */
    public static final String STATEMENT = "statement";

    /** Whether this job is sure to give the rows that an earlier one gave. */
    boolean isRerunOf(JobDescription earlier) {
        return options.containsKey(STATEMENT)
                ? options.get(STATEMENT).equals(earlier.options.get(STATEMENT))
                : differenceFrom(earlier).isEmpty() && !conditionDiffersFrom(earlier);
    }

    /**
     * Describes how an earlier job differs from this one, or is empty if it is the same job. The result of the same job
     * may still be stale: see {@link #conditionDiffersFrom}.
     */
    public Optional<String> differenceFrom(JobDescription earlier) {
        if (!asGiven().equals(earlier.asGiven())) {
            return Optional.of("a join with other options, " + earlier.options);
        }
        if (!left.provablySameAs(earlier.left)) {
            return Optional.of("a join of other files than " + left.path() + " holds now");
        }
        if (!right.provablySameAs(earlier.right)) {
            return Optional.of("a join of other files than " + right.path() + " holds now");
        }
        return Optional.empty();
    }

    /** Whether {@code now()} and the like had other values in the earlier run, which makes its result stale. */
    public boolean conditionDiffersFrom(JobDescription earlier) {
        return !Objects.equals(options.get(WHERE_AS_RUN), earlier.options.get(WHERE_AS_RUN));
    }

    private Map<String, String> asGiven() {
        Map<String, String> given = new HashMap<>(options);
        given.remove(WHERE_AS_RUN);
        return given;
    }
}
