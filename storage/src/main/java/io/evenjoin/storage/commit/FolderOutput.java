package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Location;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.InvalidPathException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.security.AccessControlException;

/** An output folder. It decides whether a job may write there, and starts its {@link FolderCommit}. */
public final class FolderOutput implements Output {
    private static final String CHOOSE_ANOTHER = "Choose another --out.";

    private final Configuration hadoop;
    private final Location location;
    private final Store store;
    private final boolean asInSpark;
    private final Optional<String> table;
    private final String manifestName;

    private FolderOutput(
            Configuration hadoop,
            Location location,
            Store store,
            boolean asInSpark,
            Optional<String> table,
            String manifestName) {
        this.hadoop = hadoop;
        this.location = location;
        this.store = store;
        this.asInSpark = asInSpark;
        this.table = table;
        this.manifestName = manifestName;
    }

    /** Validates the path, and throws if no result can be committed to it. Writes nothing. */
    public static FolderOutput of(Configuration hadoop, String out) {
        try {
            Location location = Location.of(new Path(out), hadoop);
            location.requireAtomicRename();
            requireNotReserved(location);
            return new FolderOutput(
                    hadoop,
                    location,
                    Store.at(location.parent(), () -> hadoop),
                    false,
                    Optional.empty(),
                    Manifest.FILE_NAME);
        } catch (IllegalArgumentException e) {
            throw unusable(out, e);
        } catch (IOException e) {
            throw StorageFailure.opening(out, e);
        }
    }

    /** Whether the path is on a file system with an atomic rename. */
    public static boolean supports(Configuration hadoop, Path out) throws IOException {
        try {
            Location location = Location.of(out, hadoop);
            // A site may serve hdfs:// by another class, such as a mount table over several stores.
            return !out.isRoot()
                    && location.hasAtomicRename()
                    && (Store.isLocal(location.path().toUri())
                            || location.path().getFileSystem(hadoop) instanceof DistributedFileSystem);
        } catch (InvalidPathException e) {
            throw unusable(out, e);
        }
    }

    private static EvenJoinException unusable(Object out, IllegalArgumentException cause) {
        return new EvenJoinException(
                ErrorCode.BAD_OPTION,
                "'" + out + "' is not a usable path: " + cause.getMessage(),
                CHOOSE_ANOTHER,
                cause);
    }

    /** The same folder under Spark's rules: an overwrite replaces whatever it holds, even an input of the join. */
    public FolderOutput asInSpark() {
        return new FolderOutput(hadoop, location, store, true, table, manifestName);
    }

    /** The same folder for a result that has no report, and may be of any format. */
    public FolderOutput withHiddenManifest() {
        return new FolderOutput(hadoop, location, store, asInSpark, table, Manifest.HIDDEN_NAME);
    }

    /**
     * The same folder as that of a table whose partitions a catalog lists. Its commit records a {@link PendingCatalog}.
     *
     * @param table tells it from other tables in the same folder
     */
    public FolderOutput withCatalog(String table) {
        return new FolderOutput(hadoop, location, store, asInSpark, Optional.of(table), manifestName);
    }

    /** Throws if the output contains an input or lies inside one. */
    @Override
    public void requireNoOverlap(Collection<Path> inputs) {
        if (asInSpark) {
            return;
        }
        try {
            for (Path path : inputs) {
                Location input = Location.of(path, hadoop);
                if (input.contains(location) || location.contains(input)) {
                    throw overlap(location, input);
                }
            }
        } catch (IOException e) {
            throw StorageFailure.opening(location, e);
        }
    }

    static EvenJoinException overlap(Object output, Object input) {
        return new EvenJoinException(
                ErrorCode.BAD_OPTION,
                "The output " + output + " overlaps the input " + input + ".",
                "Choose an --out that neither holds an input nor lies inside one.");
    }

    /** Recovers from earlier jobs' crashes, then returns the job's existing result or starts a commit. */
    @Override
    public BeginResult begin(JobDescription job, IfExists ifExists) {
        FoldersAbove.restore(hadoop, path());
        try {
            new DeadJobCleaner(store).recover(name());
            Optional<ExistingOutput> existing = existingOutput();
            Optional<Committed> earlier = check(job, existing, ifExists);
            if (earlier.isEmpty()) {
                return new FolderCommit(this, job, existing);
            }
            new UnfinishedJobs(JobFolder.forNewJob(store, name())).discard(any -> true);
            return earlier.get();
        } catch (IOException e) {
            throw StorageFailure.opening(location, e);
        }
    }

    /** A result that another overwrite has set aside still counts, since it comes back if that job fails. */
    @Override
    public Baseline baseline() {
        FoldersAbove.restore(hadoop, path());
        return new SeenFiles(hadoop, path()).addTo(names());
    }

    @Override
    public boolean mayReplace(Baseline submitted) {
        return submitted.mayReplace(names());
    }

    @Override
    public void requireReplaceable(Baseline submitted, List<DataFile> written) {
        new SeenFiles(hadoop, path()).requireNoneRewritten(submitted);
    }

    private Baseline names() {
        try {
            Optional<ExistingOutput> aside = isMissingOrEmpty() ? writers().setAside() : Optional.empty();
            return (aside.isPresent() ? aside : existingOutput())
                    .map(Baseline::of)
                    .orElse(Baseline.NOTHING);
        } catch (IOException e) {
            throw StorageFailure.opening(location, e);
        }
    }

    @Override
    public boolean recover() {
        FoldersAbove.restore(hadoop, path());
        try {
            boolean missing = isMissingOrEmpty();
            if (missing) {
                new DeadJobCleaner(store).recover(name());
            }
            return missing && !isMissingOrEmpty();
        } catch (AccessDeniedException | AccessControlException denied) {
            // No job of this user's has set anything aside where it may not look.
            return false;
        } catch (IOException e) {
            throw StorageFailure.opening(location, e);
        }
    }

    @Override
    public boolean isReachable() {
        try {
            store.exists(name());
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    @Override
    public Optional<Committed> preview(JobDescription job, IfExists ifExists) {
        try {
            return check(job, existingOutput(), ifExists);
        } catch (IOException e) {
            throw StorageFailure.opening(location, e);
        }
    }

    @Override
    public long freeBytes(long wantedBytes) {
        try {
            return store.freeBytes(wantedBytes);
        } catch (IOException e) {
            throw StorageFailure.opening(location, e);
        }
    }

    @Override
    public String toString() {
        return location.toString();
    }

    private boolean isMissingOrEmpty() throws IOException {
        return store.list(name()).orElse(List.of()).isEmpty();
    }

    Configuration hadoop() {
        return hadoop;
    }

    Path path() {
        return location.path();
    }

    Optional<String> table() {
        return table;
    }

    String manifestName() {
        return manifestName;
    }

    Store store() {
        return store;
    }

    /** All the jobs that write this folder, as one that has not begun sees them. */
    ConcurrentWriters writers() {
        return new ConcurrentWriters(JobFolder.forNewJob(store, name()));
    }

    String name() {
        return location.path().getName();
    }

    /** The same folder through a wrapped store, so that tests can inject faults. */
    FolderOutput withStore(UnaryOperator<Store> faults) {
        return new FolderOutput(hadoop, location, faults.apply(store), asInSpark, table, manifestName);
    }

    Optional<ExistingOutput> existingOutput() throws IOException {
        Optional<ExistingOutput> existing = ExistingOutput.of(store, name());
        if (existing.isPresent() || !store.exists(name())) {
            return existing;
        }
        // The path is a file, or a result was published between the two calls.
        return Optional.of(
                ExistingOutput.of(store, name()).orElseThrow(() -> outputExists("is not a folder", CHOOSE_ANOTHER)));
    }

    /** Returns the existing output if it is the complete result of the same job, and otherwise throws. */
    Committed earlierResult(JobDescription job, ExistingOutput existing, String holds) throws IOException {
        String remedy = asInSpark
                ? "Write to another folder, or run the write again in the mode overwrite."
                : "Choose another --out, or pass --overwrite to replace it.";
        Manifest manifest = readManifest().orElseThrow(() -> outputExists("exists and is not a join's result", remedy));
        Optional<String> difference = job.differenceFromResult(manifest);
        if (difference.isPresent()) {
            throw outputExists(holds + " the result of " + difference.get(), remedy);
        }
        if (!existing.isExactly(manifest.files())) {
            throw outputExists(holds + " other files than its manifest lists", remedy);
        }
        // The earlier job may have died after its rename and before it forced that to disk.
        store.force("");
        return new Committed(manifest, true);
    }

    /** The folder's manifest, for a caller that will rely on it. Its job may have died before it forced its rename. */
    public Optional<Manifest> durableManifest() throws IOException {
        Optional<Manifest> found = store.list(name()).isPresent() ? readManifest() : Optional.empty();
        if (found.isPresent()) {
            store.force("");
        }
        return found;
    }

    Optional<Manifest> manifest() {
        try {
            return store.list(name()).isPresent() ? Manifest.in(store, name()) : Optional.empty();
        } catch (IOException e) {
            throw StorageFailure.opening(location, e);
        }
    }

    Optional<Manifest> readManifest() throws IOException {
        return Manifest.ofCommitIn(store, name());
    }

    /** Returns the job's existing result, or empty if the job may write. Throws if it may not. */
    private Optional<Committed> check(JobDescription job, Optional<ExistingOutput> existing, IfExists ifExists)
            throws IOException {
        if (existing.isPresent() && ifExists == IfExists.KEEP) {
            return Optional.of(earlierResult(job, existing.get(), "already holds"));
        }
        existing.filter(any -> !asInSpark).ifPresent(this::requireReplaceable);
        return Optional.empty();
    }

    private void requireReplaceable(ExistingOutput existing) {
        Optional<String> foreignFile = existing.partition().or(existing::foreignFile);
        if (foreignFile.isPresent()) {
            throw outputExists(
                    "holds " + foreignFile.get() + ", and --overwrite replaces only a folder of Parquet files",
                    "Choose another --out, or remove the folder yourself.");
        }
    }

    private EvenJoinException outputExists(String problem, String remedy) {
        return new EvenJoinException(ErrorCode.OUTPUT_EXISTS, location + " " + problem + ".", remedy);
    }

    private static void requireNotReserved(Location location) {
        for (Path path = location.path(); path != null; path = path.getParent()) {
            if (location.path().isRoot() || JobFolder.isReserved(path.getName())) {
                throw new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        location + " is a file system's root, or a job's staging directory.",
                        CHOOSE_ANOTHER);
            }
        }
    }
}
