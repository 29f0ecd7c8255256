package io.evenjoin.core.progress;

import io.evenjoin.core.filter.KeysFirstPlan;
import io.evenjoin.core.stream.StreamPlan;
import java.util.Optional;

/**
 * The part of a join that some files hold, exactly. Each row is either written by its mapper or routed. The seed and the
 * plans decide which, so a run that does the rest must keep them. It may choose everything else anew.
 *
 * <pre>
 *   split --+--> rows that stay here -----> the mapper's files        finished by split
 *           +--> routed rows ---> units --> the files of attempts     finished by key, after all splits
 * </pre>
 */
public record FinishedWork(
        long seed,
        Optional<KeysFirstPlan> keysFirst,
        Optional<StreamPlan> stream,
        FinishedSplits splits,
        FinishedKeys keys) {}
