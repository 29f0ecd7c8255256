package io.evenjoin.storage.commit;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** All that decides a result. */
public record JobDescription(InputDescription left, InputDescription right, Map<String, String> options) {
    /** The option that holds a condition with the values that {@code now()} and the like had. */
    public static final String WHERE_AS_RUN = "where-as-run";

    /** Why the earlier job is another one, if it is. The result of the same one may still be {@linkplain #conditionDiffersFrom stale}. */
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

    /** Whether the same condition means something else now. */
    public boolean conditionDiffersFrom(JobDescription earlier) {
        return !Objects.equals(options.get(WHERE_AS_RUN), earlier.options.get(WHERE_AS_RUN));
    }

    private Map<String, String> asGiven() {
        Map<String, String> given = new HashMap<>(options);
        given.remove(WHERE_AS_RUN);
        return given;
    }
}
