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
 * @param digest identifies the statement and the versions of all that it reads outside the given partition folders.
 *     Empty if a rerun need not be recognised.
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
        this(replaced, digest, catalog, RerunPolicy.BY_PLAN);
    }

    /** Returns this statement's digest if the moves may have been recorded by a run of it, and otherwise nothing. */
    Optional<Digest> digestIfSame(Moves moves) {
        return digest.apply(moves.replaced())
                .filter(own -> own.shape().equals(moves.shape())
                        || own.form().equals(moves.form())
                        || own.hasIdentity(moves.identity())
                        || (!own.text().isEmpty() && own.text().equals(moves.statement())));
    }

    /** The same for moves of which the digests cannot tell; see {@link RerunPolicy#cannotTellFrom}. */
    Optional<Digest> digestIfUnclear(Moves moves) {
        return digest.apply(moves.replaced())
                .filter(own -> !own.text().isEmpty())
                .filter(own -> reruns.cannotTellFrom(own, moves.shape(), moves.statement(), moves.replaced()))
                .filter(own -> digestIfSame(moves).isEmpty());
    }

    /**
     * The hashes of a statement, by which a run recognises an interrupted one.
     *
     * @param shape equal for statements that differ only in constants. A scheduler's rerun may have another id or time.
     * @param form equal for all runs of one statement, whenever they run and whatever its inputs hold
     * @param inputs equal for runs that read the same versions of the same files
     * @param text equal only for runs whose rows can differ in nothing but what {@code reads} allows
     * @param identity equal for statements that say the same, even if their tables have gained columns. Empty if unknown.
     */
    public record Digest(String shape, String form, String inputs, String text, Reads reads, String identity) {
        private static final String LINE = "line";

        /** For a line of a batch, which is known by its checkpoint and its text, and not by its plan. */
        public static Digest ofLine(String id) {
            return new Digest(LINE + id, id, id, id, Reads.FILES);
        }

        /** Version 0.2 recorded no shape. */
        static boolean describesAPlan(String shape) {
            return shape != null && !shape.startsWith(LINE);
        }

        public Digest(String shape, String form, String inputs, String text, Reads reads) {
            this(shape, form, inputs, text, reads, "");
        }

        /** For a statement that has the same constants in every run. */
        public Digest(String form, String inputs, String text, Reads reads) {
            this(form, form, inputs, text, reads);
        }

        public Digest withIdentity(String known) {
            return new Digest(shape, form, inputs, text, reads, known);
        }

        /**
         * For an overwrite whose plan does not read its folder. It is never completed unasked, but runs again if it has
         * the same identity. Other constants may have been computed from the half-replaced folder.
         */
        public Digest withoutText() {
            return new Digest(shape, form, inputs, "", reads, identity);
        }

        boolean hasIdentity(String other) {
            return !identity.isEmpty() && identity.equals(other);
        }
    }

    /** What a statement's rows come from. Each constant allows those before it. */
    public enum Reads {
        /** Every run gives the same rows. */
        FILES,
        /** Random values. Any run's rows could have been another's. */
        CHANCE,
        /** The time of the run, which is only recorded in columns. */
        TIME,
        /** A user's function, or the time in a filter or a computation. Only the rows show whether two runs differ. */
        FUNCTIONS,
        /** Something without versions, such as a database. */
        UNVERSIONED
    }
}
