package io.evenjoin.storage.commit;

import java.util.Map;
import java.util.Optional;

/** All that decides a result. */
public record Job(Input left, Input right, Map<String, String> options) {
    /** Why the earlier job's result cannot stand for this one's, if it cannot. */
    public Optional<String> differenceFrom(Job earlier) {
        if (!options.equals(earlier.options)) {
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
}
