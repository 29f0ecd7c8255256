package io.evenjoin.storage.commit;

import java.util.Locale;
import java.util.Optional;

/**
 * The little that a retry must have in common with the write that its run id names. It catches an id that was given to two
 * writes by mistake. Plans and rows are not compared, so the retry may find other inputs, constants and code.
 *
 * @param partition the folder that the statement names for all its rows, or "" if it names none
 * @param tables a hash of the names of the tables that it reads
 */
public record WriteKind(String partition, Mode mode, String tables) {
    public enum Mode {
        APPEND,
        /** It creates its target, or overwrites it in whole or in part. */
        REPLACE,
        /** It writes nothing if its target exists. */
        IF_MISSING,
        /** The command line's. Its hash has its options too. */
        COMMAND
    }

    /** Ends the sentence "The run has already written to the folder,". */
    Optional<String> differenceFrom(WriteKind other) {
        if (!partition.equals(other.partition)) {
            return Optional.of(partition.isEmpty() ? "without naming a partition" : "in the partition " + partition);
        }
        if (mode != other.mode) {
            return Optional.of(
                    "in another mode (" + mode.name().toLowerCase(Locale.ROOT).replace('_', ' ') + ")");
        }
        return Optional.of(mode == Mode.COMMAND ? "with other tables or options" : "from other tables")
                .filter(any -> !tables.equals(other.tables));
    }
}
