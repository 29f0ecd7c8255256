package io.evenjoin.storage.commit;

import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Store;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A job's staging directory and lease. They lie beside the output folder, so that a rename can move the result there,
 * under names that Parquet readers skip. The directory's suffix is its state, and each change of state is one rename.
 * {@link FolderCommit} describes the protocol.
 *
 * <pre>
 *   .OUT.evenjoin-v2-JOB.lease   held while the job is alive
 *   .OUT.evenjoin-v2-JOB.staging/_job/_files/
 *              |                 attempts/   the files that task attempts write
 *              |                 progress/   the {@link ProgressLog} of a long job, until result/ is complete
 *              |                 result/     the winning attempts' files and the manifest; becomes OUT
 *              |                 aside/      receives what an overwrite replaces: OUT as previous/, or partitions
 *              |                 gap/        marker: the job found no OUT, and is in a swap window
 *              |                 moves.json  an {@link InPlaceCommit} has begun to move files out of result/
 *              |                 discarded/  marker: a statement was about to delete the rows that have moved
 *              v
 *            .fenced/            no rename of the job can succeed any more. If result/ is still here, previous/
 *              |                 goes back to OUT. An interrupted commit, or unfinished work, stays in this state
 *              v
 *            .trash/             holds nothing that is needed, however far its deletion got
 * </pre>
 *
 * <p>The job itself and any job that finds it dead call {@link #remove}. They may do so concurrently, and start again
 * after a crash.
 *
 * @param nested whether the content lies two hidden folders down, as deep as that of Spark's {@code _temporary}: readers skip
 *     a hidden folder only if no glob has matched it. Version 0.2 had neither those folders nor "v2", which keeps it from
 *     cleaning up a folder that it would misread.
 */
record JobFolder(Store store, String out, String jobId, boolean nested) {
    private static final Pattern NAME =
            Pattern.compile("\\.(.+)\\.evenjoin-(v2-)?([0-9a-f]{16})\\.(lease|staging|fenced|trash)", Pattern.DOTALL);
    private static final List<String> NESTING = List.of("", "/_job", "/_job/_files");
    static final String RESULT = "/result";
    static final String ASIDE = "/aside";
    private static final String PREVIOUS = ASIDE + "/previous";
    private static final String SWAP_WINDOW = "/gap";
    private static final String MOVES = "/moves.json";
    private static final String DISCARDED = "/discarded";

    JobFolder(Store store, String out, String jobId) {
        this(store, out, jobId, true);
    }

    static JobFolder forNewJob(Store store, String out) {
        return new JobFolder(store, out, newJobId());
    }

    static String newJobId() {
        return HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits());
    }

    static Optional<JobFolder> owning(Store store, String name) {
        Matcher parts = NAME.matcher(name);
        return parts.matches()
                ? Optional.of(new JobFolder(store, parts.group(1), parts.group(3), parts.group(2) != null))
                : Optional.empty();
    }

    static boolean isReserved(String name) {
        return NAME.matcher(name).matches();
    }

    /** The output of the job whose folder or lease has this name. */
    static Optional<String> outputOf(String name) {
        return Optional.of(NAME.matcher(name)).filter(Matcher::matches).map(parts -> parts.group(1));
    }

    static boolean belongsToAnInPlaceCommit(String name) {
        return outputOf(name).filter(InPlaceOutput.NAME::equals).isPresent();
    }

    String lease() {
        return named("lease");
    }

    /** The staging directory's own name. */
    String directory() {
        return named("staging");
    }

    String staging() {
        return contentOf("staging");
    }

    void create() throws IOException {
        for (String level : levels()) {
            store.makeFolder(named("staging") + level);
        }
    }

    /** Makes the staging directory and its entries survive a power loss. */
    void force() throws IOException {
        for (String level : levels()) {
            store.force(named("staging") + level);
        }
        store.force("");
    }

    /** The folder of a new job that is to {@link #takeOver} this one. */
    JobFolder forSuccessor() {
        return new JobFolder(store, out, newJobId(), nested);
    }

    /** Makes a fenced job's folder this job's staging directory. Of several jobs that try, one succeeds. */
    boolean takeOver(JobFolder dead) throws IOException {
        return store.rename(dead.named("fenced"), named("staging"));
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

    /** Creates aside/ durably: the old result must not move into a folder that a power loss could undo. */
    void prepareToSetAside() throws IOException {
        if (!store.exists(staging() + ASIDE)) {
            store.makeFolder(staging() + ASIDE);
        }
        force();
    }

    /** Fails the job's pending rename to {@link #previous}, until it calls {@link #prepareToSetAside} again. */
    void fenceSetAside() throws IOException {
        store.deleteIfEmpty(staging() + ASIDE);
    }

    void enterSwapWindow() throws IOException {
        store.makeFolder(staging() + SWAP_WINDOW);
    }

    /** Whether the job's result or the old one may still be renamed to OUT without a further check of OUT. */
    boolean isInSwapWindow() throws IOException {
        return (store.exists(staging() + SWAP_WINDOW) || holdsPrevious())
                && (store.exists(result()) || store.exists(fenced() + RESULT));
    }

    Optional<ExistingOutput> setAside() throws IOException {
        Optional<ExistingOutput> staged = ExistingOutput.of(store, previous());
        return staged.isPresent() ? staged : ExistingOutput.of(store, fenced() + PREVIOUS);
    }

    boolean holdsPrevious() throws IOException {
        return store.exists(previous()) || store.exists(fenced() + PREVIOUS);
    }

    /**
     * Returns the path of an old result or partition that this job has set aside, if another program has since written
     * in its place, or the record of that place is damaged. It looks in both states of the folder, because on HDFS a dead
     * job is not fenced for a minute. It checks for the old files again last, because a live job may have put them back
     * meanwhile.
     */
    Optional<String> displaced() throws IOException {
        for (String job : List.of(staging(), fenced())) {
            if (store.exists(job + PREVIOUS)
                    && store.exists(out)
                    && !isReplaced(job)
                    && store.exists(job + RESULT)
                    && store.exists(job + PREVIOUS)) {
                return Optional.of(job + PREVIOUS);
            }
        }
        Optional<Moves> moves = Moves.read(store, fenced() + MOVES);
        if (moves.isEmpty() && hasSetAsideInPlace()) {
            return Optional.of(fenced() + ASIDE);
        }
        return moves.isEmpty()
                ? Optional.empty()
                : new ReplacedPartitions(store, fenced(), moves.get().replaced()).displaced();
    }

    /** Whether a fenced job holds old partitions, and has not ended its moves. Only its record says where they belong. */
    private boolean hasSetAsideInPlace() throws IOException {
        return store.exists(fenced() + MOVES)
                && !store.list(fenced() + ASIDE).orElse(List.of()).isEmpty();
    }

    String movesFile() {
        return staging() + MOVES;
    }

    /** The moves that the job has begun, whether or not it is fenced. */
    Optional<Moves> moves() throws IOException {
        Optional<Moves> running = runningMoves();
        return running.isPresent() ? running : Moves.read(store, fenced() + MOVES);
    }

    Optional<Moves> runningMoves() throws IOException {
        return Moves.read(store, movesFile());
    }

    /** Marks the moves as complete, durably: a rerun of the statement is a new write from now on. */
    void endMoves() throws IOException {
        store.delete(movesFile());
        if (!store.exists(staging())) {
            throw new IOException("another job took this one for dead");
        }
        store.force(staging());
    }

    /**
     * Whether the job is fenced, has moved files into OUT, and has not completed its commit. Those files may be gone while
     * their rows are not, as after a compaction. So their absence ends only a commit whose rerun need not be recognised.
     */
    boolean isInterrupted() throws IOException {
        Optional<Moves> moves = Moves.read(store, fenced() + MOVES);
        Optional<Manifest> manifest = moves.isPresent() ? manifest() : Optional.empty();
        if (manifest.isEmpty()) {
            return false;
        }
        List<DataFile> files = manifest.get().files();
        return new AppendedFiles(store, files).anyIsInPlace()
                || (!moves.get().statement().isEmpty()
                        && !store.exists(fenced() + DISCARDED)
                        && stillStaged(files).size() < files.size());
    }

    /** Lets this interrupted commit end once none of its files is in place, because their rows are about to be deleted. */
    void noteDiscarded() throws IOException {
        try {
            store.makeFolder(fenced() + DISCARDED);
            store.force(fenced());
        } catch (NoSuchFileException | FileNotFoundException | FileAlreadyExistsException needless) {
            // Another job has taken it over, or has noted the same.
        }
    }

    /** Those of the files that a fenced job has not moved. */
    List<DataFile> stillStaged(List<DataFile> files) throws IOException {
        Set<String> staged = stagedFiles();
        return files.stream().filter(file -> staged.contains(file.name())).toList();
    }

    /** Those of a fenced job's files that are neither staged nor in place. */
    List<DataFile> lost(List<DataFile> files) throws IOException {
        Set<String> staged = stagedFiles();
        List<DataFile> lost = new ArrayList<>();
        for (DataFile file : files) {
            if (!staged.contains(file.name()) && !store.exists(file.name())) {
                lost.add(file);
            }
        }
        return lost;
    }

    /**
     * Whether the files that this interrupted commit has moved in are there, and those that it replaces are unchanged.
     */
    boolean isAsItWasLeft(Moves moves, Manifest manifest) throws IOException {
        if (!lost(manifest.files()).isEmpty()) {
            return false;
        }
        ReplacedPartitions partitions = new ReplacedPartitions(store, fenced(), moves.replaced());
        return partitions.areAllReplaced() || partitions.oldContent().equals(moves.replacedContent());
    }

    private Set<String> stagedFiles() throws IOException {
        return PartitionFolders.list(store, fenced() + RESULT).orElse(List.of()).stream()
                .map(Store.Entry::name)
                .collect(Collectors.toSet());
    }

    /** The manifest of the staged result, as long as that is in this folder. */
    Optional<Manifest> manifest() throws IOException {
        Optional<Manifest> staged = Manifest.in(store, result());
        return staged.isPresent() ? staged : Manifest.in(store, fenced() + RESULT);
    }

    /** The path of a fenced job's manifest. Once that is deleted, the job no longer counts as interrupted. */
    String manifestFile() {
        return fenced() + RESULT + "/" + Manifest.FILE_NAME;
    }

    /** Whether no part of the folder can be another user's forgery. */
    boolean isTrusted() throws IOException {
        for (String name : List.of(lease(), named("staging"), named("fenced"), named("trash"))) {
            if (!store.isTrusted(name)) {
                return false;
            }
        }
        return true;
    }

    /** Renames the staging directory, so that no rename that the job has sent or will send can succeed. */
    void fence() throws IOException {
        store.rename(named("staging"), named("fenced"));
    }

    /** Whether result/ was renamed to OUT. Valid once the folder is staged and fenced; false if the folder is gone. */
    boolean resultHasLeft() throws IOException {
        return !store.exists(fenced() + RESULT) && store.exists(fenced());
    }

    boolean resultHasStayed() throws IOException {
        return store.exists(fenced() + RESULT);
    }

    /**
     * Fences the folder, rolls back what its job left half done, and deletes it. The folder stays if it is the
     * record of an interrupted commit, has work that a rerun can use, or holds an old result that can neither be moved
     * back nor has been replaced by a newer one.
     */
    void remove() throws IOException {
        fence();
        // A folder that is fenced after this check has not been rolled back, and is left to the job that fenced it.
        if (store.exists(named("fenced")) && rollBack()) {
            noteIfVoid();
            if (!hasUnfinishedWork()) {
                store.rename(named("fenced"), named("trash"));
            }
        }
        store.delete(named("trash"));
    }

    /** Deletes the record of an interrupted commit, and leaves the files that it has moved. */
    void forget() throws IOException {
        store.delete(manifestFile());
        remove();
    }

    /** Whether the job is fenced, and has recorded work that is still worth keeping. */
    boolean hasUnfinishedWork() throws IOException {
        if (!nested || ProgressEntry.in(store, fenced()).stream().noneMatch(ProgressEntry::isRecent)) {
            return false;
        }
        // A store looks for a symbolic link only in a path's parent.
        for (String level : levels()) {
            if (!store.exists(named("fenced") + level)) {
                return false;
            }
        }
        return store.exists(fenced() + ProgressEntry.FOLDER);
    }

    /** Leaves a {@link VoidJob} if this fenced job has a run id, and its whole result is still staged. */
    private void noteIfVoid() throws IOException {
        Optional<Manifest> staged =
                resultHasStayed() ? Manifest.ofCommitIn(store, fenced() + RESULT) : Optional.empty();
        if (staged.isEmpty() || !staged.get().job().hasRunId()) {
            return;
        }
        List<String> replaced =
                Moves.read(store, fenced() + MOVES).map(Moves::replaced).orElse(List.of());
        List<DataFile> files = staged.get().files();
        // The last check shows that no other job has taken the folder away during the others.
        if (stillStaged(files).size() == files.size()
                && !new ReplacedPartitions(store, fenced(), replaced).haveChanged()
                && resultHasStayed()) {
            VoidJob.of(this, staged.get()).create();
        }
    }

    /** Undoes what a fenced job left half done. Returns false if its folder must stay. */
    private boolean rollBack() throws IOException {
        Optional<Moves> moves = Moves.read(store, fenced() + MOVES);
        if (moves.isPresent()) {
            return new ReplacedPartitions(store, fenced(), moves.get().replaced()).putBack() && !isInterrupted();
        }
        if (hasSetAsideInPlace()) {
            return false;
        }
        if (store.exists(fenced() + PREVIOUS)) {
            if (resultHasStayed() && !restorePrevious()) {
                return false;
            }
            // The content of OUT must be durable before the old result is deleted.
            store.force("");
        }
        return true;
    }

    private boolean restorePrevious() throws IOException {
        // Even an empty folder is in the way: it may be that of a table which was truncated, or dropped and created
        // again.
        return (!store.exists(out) && store.rename(fenced() + PREVIOUS, out)) || isReplaced(fenced());
    }

    /**
     * Whether OUT holds a result that was committed after the one that this job has set aside, and not a copy of an older one.
     * If that has no manifest, a rival's result is about as young as this job's own.
     */
    private boolean isReplaced(String job) throws IOException {
        Optional<Instant> present = commitTimeOf(out);
        Optional<Instant> old = present.isEmpty() ? present : commitTimeOf(job + PREVIOUS);
        if (present.isPresent() && old.isEmpty()) {
            old = commitTimeOf(job + RESULT).map(own -> own.minus(Store.LEASE_TIMEOUT));
        }
        return old.isPresent() && present.get().isAfter(old.get());
    }

    private Optional<Instant> commitTimeOf(String folder) throws IOException {
        return store.list(folder).isEmpty()
                ? Optional.empty()
                : Manifest.ofCommitIn(store, folder).map(result -> Instant.parse(result.committedAt()));
    }

    String fenced() {
        return contentOf("fenced");
    }

    private List<String> levels() {
        return nested ? NESTING : List.of("");
    }

    private String contentOf(String state) {
        return named(state) + levels().get(levels().size() - 1);
    }

    private String named(String state) {
        return "." + out + ".evenjoin-" + (nested ? "v2-" : "") + jobId + "." + state;
    }
}
