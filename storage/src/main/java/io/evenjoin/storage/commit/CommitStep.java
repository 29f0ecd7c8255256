package io.evenjoin.storage.commit;

import java.util.Locale;

/** The steps of a commit, as reported to progress listeners. See {@link FolderCommit}. */
public enum CommitStep {
    /** The winning attempts' files are where no task can change them. */
    STAGED,
    /** The files and the manifest are complete and forced to disk. */
    CHECKED,
    /** The old result has been moved out of the output folder, and can still be moved back. */
    SET_ASIDE,
    /** The result is committed; what remains is to clean up. */
    PUBLISHED;

    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
