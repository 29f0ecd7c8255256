package io.evenjoin.storage.commit;

import java.util.Locale;

/** How far a commit has come. */
public enum CommitStep {
    /** The winners' files are out of every task's reach. */
    STAGED,
    /** They and the manifest are complete and forced to disk. */
    CHECKED,
    /** The result that is being overwritten has left the output folder, and can still return. */
    SET_ASIDE,
    /** The result is committed; what remains is to clean up. */
    PUBLISHED;

    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
