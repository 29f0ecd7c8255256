package io.evenjoin.storage.commit;

import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The one folder that a job owns. It lies beside the output folder, so that a rename reaches it, under a name that
 * Parquet readers skip. Its suffix is its state, and each change of state is one rename.
 *
 * <pre>
 *   .OUT.evenjoin-JOB.lease      held while the job lives
 *   .OUT.evenjoin-JOB.staging/   attempts/   what tasks write
 *              |                 result/     the winners' files and the manifest; becomes OUT
 *              |                 aside/      takes the OUT that is being overwritten, as previous/
 *              |                 gap/        empty; says that the job found no OUT, and is about to publish
 *              |                 appending/  empty; says that an append has begun to move files out of result/
 *              v
 *            .fenced/            nothing can enter or be published; previous/ goes back to OUT if result/ never left,
 *              |                 and an incomplete append is rolled back
 *              v
 *            .trash/             holds nothing of value, however far its deletion got
 * </pre>
 *
 * The job itself and whoever finds it dead take the same steps, and may take them at once or start over after a crash.
 */
record JobFolder(Store store, String out, String jobId) {
    private static final Pattern NAME =
            Pattern.compile("\\.(.+)\\.evenjoin-([0-9a-f]{16})\\.(lease|staging|fenced|trash)", Pattern.DOTALL);
    private static final String RESULT = "/result";
    private static final String ASIDE = "/aside";
    private static final String PREVIOUS = ASIDE + "/previous";
    private static final String GAP = "/gap";
    private static final String APPENDING = "/appending";

    static JobFolder forNewJob(Store store, String out) {
        return new JobFolder(
                store, out, HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits()));
    }

    static Optional<JobFolder> owning(Store store, String name) {
        Matcher parts = NAME.matcher(name);
        return parts.matches() ? Optional.of(new JobFolder(store, parts.group(1), parts.group(2))) : Optional.empty();
    }

    static boolean isReserved(String name) {
        return NAME.matcher(name).matches();
    }

    static boolean belongsToAnAppend(String name) {
        Matcher parts = NAME.matcher(name);
        return parts.matches() && parts.group(1).equals(AppendOutput.NAME);
    }

    String lease() {
        return named("lease");
    }

    String staging() {
        return named("staging");
    }

    String attempts() {
        return staging() + "/attempts";
    }

    String result() {
        return staging() + RESULT;
    }

    String previous() {
        return staging() + PREVIOUS;
    }

    /** Durably: the old result must not move into a folder that a power loss could undo. */
    void prepareToSetAside() throws IOException {
        if (!store.exists(staging() + ASIDE)) {
            store.makeFolder(staging() + ASIDE);
        }
        store.force(staging());
        store.force("");
    }

    /** Fails any rename to {@link #previous} that the job has yet to make, until it prepares again. */
    void callOffSettingAside() throws IOException {
        store.deleteIfEmpty(staging() + ASIDE);
    }

    void enterGap() throws IOException {
        store.makeFolder(staging() + GAP);
    }

    /** Whether its result or its old result may yet be renamed to OUT without another look. */
    boolean isAtGap() throws IOException {
        return (store.exists(staging() + GAP) || holdsPrevious())
                && (store.exists(result()) || store.exists(fenced() + RESULT));
    }

    Optional<ExistingOutput> setAside() throws IOException {
        Optional<ExistingOutput> staged = ExistingOutput.of(store, previous());
        return staged.isPresent() ? staged : ExistingOutput.of(store, fenced() + PREVIOUS);
    }

    boolean holdsPrevious() throws IOException {
        return store.exists(previous()) || store.exists(fenced() + PREVIOUS);
    }

    /** Durably: after a power loss, this is how files in OUT are known to need rolling back. */
    void beginAppending() throws IOException {
        store.makeFolder(staging() + APPENDING);
        store.force(staging());
        store.force("");
    }

    boolean isAppending() throws IOException {
        return store.exists(staging() + APPENDING) || store.exists(fenced() + APPENDING);
    }

    /** After this, no rename that the job has sent or will send can succeed. */
    void fence() throws IOException {
        store.rename(staging(), fenced());
    }

    /** Asked of a fenced folder whose result had been gathered. False also if the folder is gone. */
    boolean resultHasLeft() throws IOException {
        return !store.exists(fenced() + RESULT) && store.exists(fenced());
    }

    boolean resultHasStayed() throws IOException {
        return store.exists(fenced() + RESULT);
    }

    /** Removes the folder, unless it holds an old result that can neither go back nor has been succeeded. */
    void remove() throws IOException {
        fence();
        // A folder that is fenced only after this look may hold anything, and is left to whoever fenced it.
        if (store.exists(fenced()) && settle()) {
            store.rename(fenced(), named("trash"));
        }
        store.delete(named("trash"));
    }

    /** Undoes what a fenced job left half done. False if its folder must stay. */
    private boolean settle() throws IOException {
        if (store.exists(fenced() + APPENDING)) {
            AppendedFiles.rollBackIfIncomplete(store, fenced() + RESULT, jobId);
        }
        if (store.exists(fenced() + PREVIOUS)) {
            if (resultHasStayed() && !restorePrevious()) {
                return false;
            }
            // Whatever now stands at OUT must be durable before the old result is given up.
            store.force("");
        }
        return true;
    }

    private boolean restorePrevious() throws IOException {
        return store.rename(fenced() + PREVIOUS, out) || store.exists(out + "/" + Manifest.FILE_NAME);
    }

    private String fenced() {
        return named("fenced");
    }

    private String named(String state) {
        return "." + out + ".evenjoin-" + jobId + "." + state;
    }
}
