package io.evenjoin.spark.script;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Reads what version 0.2.0 has written to a {@link Checkpoint}. The keys are the same, and one folder may have lines of
 * both formats. That version recorded no join lines and no footprints.
 *
 * <pre>
 *   KEY.begun/STATE-CONTEXT-ID/    an {@link OldLine}
 *   KEY.done/[table.sql]           the file is the text of SHOW CREATE TABLE, for an in-memory catalog
 * </pre>
 */
record OldCheckpoint(Store store) {
    static final String NOTICE = "evenjoin 0.2.0 began this checkpoint. The statements that it has done are skipped. "
            + "It did not record their settings or their tables' locations, so a change of those goes unnoticed.";

    private static final String BEGUN = ".begun";

    boolean hasLines() throws IOException {
        for (String name : store.names()) {
            if (name.endsWith(BEGUN) && lineIn(name).isPresent()) {
                return true;
            }
        }
        return false;
    }

    /** Empty unless 0.2.0 has begun the statement. */
    Optional<OldLine> line(String key) throws IOException {
        return lineIn(key + BEGUN);
    }

    /** The table that the statement made, or that it found if it has IF NOT EXISTS. */
    Optional<String> tableSql(String key) throws IOException {
        return store.read(key + ".done/table.sql").map(bytes -> new String(bytes, UTF_8));
    }

    /**
     * Throws if 0.2.0 has done this line, which the batch no longer has. Without its footprint, any line may be an edited
     * copy of it, or may have been overwritten by it. A CREATE TABLE is exempt, since it may count as a declaration now.
     */
    void requireRemovable(String key) throws IOException {
        if (line(key).isPresent() && tableSql(key).isEmpty()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "No job was started. With this checkpoint, evenjoin 0.2.0 has done a statement that the batch no longer has "
                            + "with the same text and variables. That version did not record which tables it changed, "
                            + "so this run could make the same change twice.",
                    "Give the batch as it was then, or run only what is left, with a new checkpoint.");
        }
    }

    private Optional<OldLine> lineIn(String folder) throws IOException {
        return store.list(folder).stream()
                .flatMap(List::stream)
                .map(entry -> entry.name().split("-", 3))
                .filter(parts -> parts.length == 3)
                .map(parts -> new OldLine(parts[0], parts[1], parts[2].replace("-", "")))
                .findFirst();
    }
}
