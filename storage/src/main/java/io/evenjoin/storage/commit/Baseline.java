package io.evenjoin.storage.commit;

import io.evenjoin.storage.version.FileVersion;
import java.util.Map;

/**
 * What an output held when a command was submitted, which is all that the command may replace. The command keeps it
 * through every attempt: a later one may begin long after another job has committed there.
 *
 * @param content equal only for the same rows, unless a file was rewritten under its name
 * @param files the versions of a folder's files, by their paths
 */
public record Baseline(Object content, Map<String, FileVersion> files) {
    /** That of a folder without files, and of a table format's files, whose commit is not ours. */
    public static final Baseline NOTHING = new Baseline("nothing");

    public Baseline(Object content) {
        this(content, Map.of());
    }

    public boolean mayReplace(Baseline now) {
        return now.equals(NOTHING) || now.content.equals(content);
    }

    static Baseline of(ExistingOutput folder) {
        return folder.entries().isEmpty() ? NOTHING : new Baseline(folder);
    }
}
