package io.evenjoin.storage.commit;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The inputs and options that determine a job's result. Two runs with equal descriptions are the same job. */
public record JobDescription(InputDescription left, InputDescription right, Map<String, String> options) {
    /** Ends the name of an option that repeats another, with {@code now()} and the like replaced by their values. */
    public static final String AS_RUN = "-as-run";

    /** The option with which a job is the same as an earlier one, whatever its inputs hold and whenever it runs. */
    public static final String RUN_ID = "run-id";

    /**
     * Under a run id, the options that the user gave for reading the inputs. They stand for those with which the files
     * were read, which a late file may change.
     */
    public static final String GIVEN_READ_OPTIONS = "given-read-options";

    /** An earlier version stored keys as they were given, and its job must still be recognised. */
    public JobDescription {
        Map<String, String> stored = new LinkedHashMap<>(options);
        stored.replaceAll(CipherKeys::withhold);
        options = Collections.unmodifiableMap(stored);
    }

    public boolean hasRunId() {
        return options.containsKey(RUN_ID);
    }

    /**
     * Describes how an earlier job differs from this one, or is empty if it is the same job. The result of the same job
     * may still be stale: see {@link #conditionDiffersFrom}.
     */
    public Optional<String> differenceFrom(JobDescription earlier) {
        boolean byGivenOptions =
                options.containsKey(GIVEN_READ_OPTIONS) && earlier.options.containsKey(GIVEN_READ_OPTIONS);
        if (!asGiven(byGivenOptions).equals(earlier.asGiven(byGivenOptions))) {
            return Optional.of("a join with other options, " + earlier.options);
        }
        if (hasRunId()) {
            return left.table().equals(earlier.left.table()) && right.table().equals(earlier.right.table())
                    ? Optional.empty()
                    : Optional.of("a join of other tables, " + earlier.left.path() + " and " + earlier.right.path());
        }
        if (!left.provablySameAs(earlier.left)) {
            return Optional.of("a join of other files than " + left.path() + " holds now");
        }
        if (!right.provablySameAs(earlier.right)) {
            return Optional.of("a join of other files than " + right.path() + " holds now");
        }
        return Optional.empty();
    }

    /** The same for a committed result. It is empty only if that can stand for this job's. A run id takes effect once, whichever version has committed it. */
    public Optional<String> differenceFromResult(Manifest result) {
        return differenceFrom(result.job())
                .or(() -> Optional.of("this join by an older evenjoin, whose rows may be wrong")
                        .filter(any -> !hasRunId() && result.revision() < Manifest.REVISION));
    }

    /** Whether {@code now()} and the like had other values in the earlier run, which makes its result stale. */
    public boolean conditionDiffersFrom(JobDescription earlier) {
        return !hasRunId() && !asRun().equals(earlier.asRun());
    }

    /** The expressions that had such values, in the order of their options' names. */
    public List<String> asRun() {
        return options.keySet().stream()
                .filter(name -> name.endsWith(AS_RUN))
                .sorted()
                .map(options::get)
                .toList();
    }

    /** All that a job with a run id says, and nothing that it finds. */
    String command() {
        return List.of(left.table(), right.table(), asGiven(true)).toString();
    }

    /** @param byGivenOptions false for a result of version 0.3, which lacks {@link #GIVEN_READ_OPTIONS}, and kept only the last schema */
    private Map<String, String> asGiven(boolean byGivenOptions) {
        Map<String, String> given = new TreeMap<>(options);
        given.keySet().removeIf(name -> name.endsWith(AS_RUN));
        if (hasRunId()) {
            String found = byGivenOptions
                    ? "(left|right)-option\\..*"
                    : "(left|right)-option\\.(columns|schema)|" + GIVEN_READ_OPTIONS;
            given.keySet().removeIf(name -> name.matches(found));
        }
        return given;
    }
}
