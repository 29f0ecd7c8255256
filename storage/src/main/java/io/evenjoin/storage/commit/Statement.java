package io.evenjoin.storage.commit;

import io.evenjoin.storage.parquet.DataFile;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What a SQL statement does to its folder, for the commits that take many steps: {@link InPlaceCommit} and
 * {@link CommitterCommit}.
 *
 * @param replaced gives the partition folders that the result's files replace; none for an append
 * @param digest gets such folders, whose files it leaves out. Empty if a rerun need not be recognised.
 * @param catalog tells the table's catalog and caches of the files, once they are in place. It may be called twice.
 */
public record Statement(
        Function<List<DataFile>, List<String>> replaced,
        Function<List<String>, Optional<Digest>> digest,
        Optional<Consumer<List<DataFile>>> catalog,
        RerunPolicy reruns) {

    Statement(
            Function<List<DataFile>, List<String>> replaced,
            Function<List<String>, Optional<Digest>> digest,
            Optional<Consumer<List<DataFile>>> catalog) {
        this(replaced, digest, catalog, RerunPolicy.of(RerunPolicy.Choice.FAIL));
    }

    /**
     * What an interrupted commit keeps of its statement. Only equal texts prove a rerun, and different ones prove nothing.
     *
     * @param text equal for writes of which one may be completed in place of the other
     * @param identity equal for overwrites that do not read their folder, and may simply run again
     * @param isName whether the user has named the write, by a run id or as a line of a batch
     */
    public record Digest(String text, String identity, boolean isName) {
        public static Digest ofName(String name) {
            return new Digest(name, "", true);
        }

        /** @param text equal only for the same plan over the same versions of the same files */
        public static Digest ofRows(String text) {
            return new Digest(text, "", false);
        }

        public static Digest ofRepeatableOverwrite(String identity) {
            return new Digest("", identity, false);
        }

        boolean hasText(String other) {
            return !text.isEmpty() && text.equals(other);
        }

        boolean hasIdentity(String other) {
            return !identity.isEmpty() && identity.equals(other);
        }
    }
}
