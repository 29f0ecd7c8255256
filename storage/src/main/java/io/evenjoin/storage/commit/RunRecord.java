package io.evenjoin.storage.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.store.Location;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;

/**
 * The entries of one run id for one folder on a local disk or HDFS: one for each partition that a write has named. It is
 * found by the id and the folder alone, and lies beside the folder, so that it outlives any rewrite of it. That of a
 * partition's folder lies beside its table. Each change is durable when its call returns.
 *
 * <pre>
 *   .NAME.evenjoin-runs/_RUN/_JOB.begun     an open {@link RunEntry}, written before its commit changes anything
 *                            _JOB.done      the same file, renamed once all its files are in place
 * </pre>
 *
 * <p>Readers skip all these names, even if a glob has matched them. In a folder such as /tmp, what another user has made
 * may be forged, and is not used.
 *
 * @param parent holds {@code runs}, which holds the folder {@code run}
 */
record RunRecord(Configuration hadoop, String runId, Path root, Store parent, Store runs, String run) {
    private static final String SUFFIX = ".evenjoin-runs";

    private static final Pattern ENTRY = Pattern.compile("_([0-9a-f]{16})\\.(begun|done)");

    static RunRecord of(Configuration hadoop, Path folder, String runId) {
        try {
            Path root = Location.of(folder, hadoop).path();
            Path table = tableOf(root);
            String partition = root.toString().substring(table.toString().length());
            return at(
                    hadoop,
                    runId,
                    root,
                    table.getParent(),
                    "." + table.getName(),
                    "_" + hash(partition + "//" + runId));
        } catch (IOException e) {
            throw StorageFailure.opening(folder, e);
        }
    }

    private static RunRecord at(Configuration hadoop, String runId, Path root, Path parent, String prefix, String run)
            throws IOException {
        Path runs = Location.child(parent, prefix + SUFFIX);
        return new RunRecord(
                hadoop, runId, root, Store.at(parent.toUri(), () -> hadoop), Store.at(runs.toUri(), () -> hadoop), run);
    }

    /** Whether a folder of this name holds such records. */
    static boolean isFolderOfRuns(String name) {
        return name.startsWith(".") && name.endsWith(SUFFIX);
    }

    static Path tableOf(Path folder) {
        boolean isPartition = PartitionFolders.isPartition(folder.getName())
                && !folder.getParent().isRoot();
        return isPartition ? tableOf(folder.getParent()) : folder;
    }

    static String hash(String text) {
        return HexFormat.of().formatHex(InputDescription.sha256().digest(text.getBytes(UTF_8)), 0, 16);
    }

    /** Where version 0.4 kept the record if it could not write beside the folder. */
    RunRecord insideItsFolder() throws IOException {
        return at(hadoop, runId, root, root, "", run);
    }

    /** The same record through wrapped stores, so that tests can inject faults. */
    RunRecord withStores(UnaryOperator<Store> faults) {
        return new RunRecord(hadoop, runId, root, faults.apply(parent), faults.apply(runs), run);
    }

    /** Makes its folder, or throws UNSUPPORTED_WRITE if the user may not. */
    void create() throws IOException {
        try {
            parent.makeRoot();
            if (makeIfAbsent(parent, all().getName())) {
                shareLikeParent();
            }
            if (!isTrusted()) {
                throw new AccessDeniedException(this + " is another user's");
            }
            makeIfAbsent(runs, run);
        } catch (IOException e) {
            boolean isDenied = e instanceof AccessDeniedException
                    || e instanceof AccessControlException
                    || String.valueOf(e.getMessage()).contains("Read-only file system");
            if (!isDenied) {
                throw e;
            }
            throw new EvenJoinException(
                    ErrorCode.UNSUPPORTED_WRITE,
                    "This write has a run id, but may not record it in " + all() + ". It has written nothing.",
                    "Have that folder made, with the right to write in it. Or leave the id out.",
                    e);
        }
    }

    List<String> names() throws IOException {
        List<Store.Entry> found = runs.list(run).orElse(List.of());
        return found.isEmpty() || !isTrusted()
                ? List.of()
                : found.stream().map(Store.Entry::name).toList();
    }

    /** An incomplete entry is left out, since its commit has not begun. */
    List<RunEntry> entries() throws IOException {
        List<String> jobs = names().stream()
                .map(ENTRY::matcher)
                .filter(Matcher::matches)
                .map(name -> name.group(1))
                .distinct()
                .toList();
        List<RunEntry> entries = new ArrayList<>();
        for (String job : jobs) {
            read(job).ifPresent(entries::add);
        }
        return entries;
    }

    void add(RunEntry entry) throws IOException {
        create();
        StagedResult.write(runs, begun(entry.job()), StoredRunEntry.toJson(entry));
        runs.force(begun(entry.job()));
        runs.force(run);
        runs.force("");
        parent.force("");
    }

    boolean isOpen(RunEntry entry) throws IOException {
        return runs.exists(begun(entry.job()));
    }

    void markDone(RunEntry entry) throws IOException {
        if (runs.rename(begun(entry.job()), done(entry.job()))) {
            runs.force(run);
        }
    }

    void remove(RunEntry entry) throws IOException {
        String file = entry.isDone() ? done(entry.job()) : begun(entry.job());
        if (runs.exists(file)) {
            runs.delete(file);
            runs.force(run);
        }
    }

    EvenJoinException ambiguous(String how, String remedy) {
        return new EvenJoinException(
                ErrorCode.AMBIGUOUS_RERUN,
                "The run '%s' has already written to %s, %s. This statement has written nothing."
                        .formatted(runId, root, how),
                remedy);
    }

    @Override
    public String toString() {
        return Location.child(all(), run).toString();
    }

    /** Reads the two states in the order in which an entry has them, since it may be renamed meanwhile. */
    private Optional<RunEntry> read(String job) throws IOException {
        Optional<byte[]> begun = runs.read(begun(job));
        Optional<byte[]> done = runs.read(done(job));
        Optional<StoredRunEntry> stored =
                StoredRunEntry.parse(done.or(() -> begun).orElse(new byte[0]));
        if (stored.isEmpty() && done.isPresent()) {
            throw ambiguous(
                    "and its record " + Location.child(all(), done(job)) + " is damaged",
                    "If the rows are there, leave the statement out. Otherwise delete that file.");
        }
        return stored.map(entry -> entry.live(job, done.isPresent()));
    }

    private Path all() {
        return new Path(runs.root());
    }

    private String begun(String job) {
        return run + "/_" + job + ".begun";
    }

    private String done(String job) {
        return run + "/_" + job + ".done";
    }

    private boolean isTrusted() throws IOException {
        return parent.isTrusted(all().getName()) && runs.isTrusted(run);
    }

    /** Whoever may write beside the target may record a run. */
    private void shareLikeParent() throws IOException {
        if (Store.isLocal(parent.root())) {
            Object mode = Files.getAttribute(java.nio.file.Path.of(parent.root()), "unix:mode");
            java.nio.file.Path made = java.nio.file.Path.of(runs.root());
            if (!mode.equals(Files.getAttribute(made, "unix:mode"))) {
                Files.setAttribute(made, "unix:mode", mode, LinkOption.NOFOLLOW_LINKS);
            }
        } else {
            FileSystem files = all().getFileSystem(hadoop);
            files.setPermission(all(), files.getFileStatus(all().getParent()).getPermission());
        }
    }

    private static boolean makeIfAbsent(Store store, String folder) throws IOException {
        try {
            if (store.exists(folder)) {
                return false;
            }
            store.makeFolder(folder);
            return true;
        } catch (FileAlreadyExistsException byAnotherJob) {
            return false;
        }
    }
}
