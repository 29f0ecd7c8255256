package io.evenjoin.storage.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.store.Location;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;

/**
 * The writes that one run id has made to one folder. It is found by those two alone, and lies beside the folder, so
 * that it outlives any rewrite of it. That of a partition lies beside the partition's table.
 *
 * <pre>
 *   .NAME.evenjoin-runs/_RUN/_JOB.begun     a {@link RunEntry}, written before its commit changes anything
 *                            _JOB.done      the same file, renamed once all its files are in place
 *                            _JOB.cleared   marker: the run itself was about to delete those files
 *                            _JOB.trimmed-N lists those of its files that a later statement of the run has deleted
 *                            _ID.command    a {@link CommandNote}
 *                            _creation      the state of a {@link RunCreation}
 *                            _unrecorded    marker: the run's session has also written here without its id
 *                            _unrecorded-ID marker: a command has begun. It counts until _ID.command is whole
 * </pre>
 *
 * <p>If the user may not write there, the record lies inside the folder, and goes when that is replaced. Readers skip all
 * these names, even if a glob has matched them. A folder that was moved here has brought its {@link RunReceipts}.
 */
public final class RunRecord {
    private static final String SUFFIX = ".evenjoin-runs";
    private static final String BEGUN = "begun";
    private static final String DONE = "done";
    private static final String CLEARED = "cleared";
    private static final String TRIMMED = "trimmed-";
    private static final String COMMAND = "command";
    private static final String UNRECORDED = "_unrecorded";
    private static final String RUNNING = UNRECORDED + "-";
    private static final String CREATION = "_creation";
    private static final Pattern ENTRY = Pattern.compile("_([0-9a-f]{16})\\.(begun|done)");

    private final String runId;
    private final RunTarget target;
    private final RunFolder beside;
    private final RunFolder inside;
    private final RunReceipts receipts;

    public RunRecord(Configuration hadoop, Path folder, String runId) {
        this.runId = runId;
        try {
            Path root = Location.of(folder, hadoop).path();
            Path table = root;
            while (PartitionFolders.isPartition(table.getName())
                    && !table.getParent().isRoot()) {
                table = table.getParent();
            }
            String partition = root.toString().substring(table.toString().length());
            String run = "_" + hash(partition + "//" + runId);
            target = new RunTarget(hadoop, root);
            receipts = new RunReceipts(target, hash(runId));
            inside = RunFolder.at(hadoop, root, SUFFIX, run);
            beside = table.isRoot()
                    ? inside
                    : RunFolder.at(hadoop, table.getParent(), "." + table.getName() + SUFFIX, run);
        } catch (IOException e) {
            throw StorageFailure.opening(folder, e);
        }
    }

    /** Whether a folder of this name holds such records. */
    public static boolean isFolderOfRuns(String name) {
        return name.startsWith(".") && name.endsWith(SUFFIX);
    }

    static String hash(String text) {
        return HexFormat.of().formatHex(InputDescription.sha256().digest(text.getBytes(UTF_8)), 0, 16);
    }

    /**
     * Call it before a statement of the run deletes rows, as TRUNCATE does. A write that loses all its files in this way
     * runs again in a retry. One that this try has passed, and that loses only some, is still skipped.
     *
     * @param deletes gets the path of a file within the folder
     */
    public void noteDeletionOf(RunAttempt attempt, Predicate<String> deletes) {
        Predicate<String> isDeleted = attempt.noteDeletionOf(deletes);
        try {
            write(
                    name(JobFolder.newJobId(), COMMAND),
                    CommandNote.beforeDeletion(attempt).toJson());
            for (RunEntry entry : entries()) {
                boolean isWithin = entry.files().isEmpty()
                        ? entry.place().stream().allMatch(folder -> isDeleted.test(folder + "/"))
                        : entry.files().stream().allMatch(isDeleted);
                if (isWithin
                        && (entry.files().isEmpty() || entry.files().stream().anyMatch(deletes))) {
                    markCleared(entry);
                }
                List<String> lost = entry.files().stream().filter(deletes).toList();
                if (!isWithin && !lost.isEmpty() && attempt.hasClaimed(entry)) {
                    String list = String.join("\n", lost);
                    String state = TRIMMED + hash(list);
                    if (holder(entry, state).isEmpty()) {
                        write(name(entry.job(), state), list.getBytes(UTF_8));
                    }
                }
            }
        } catch (IOException e) {
            throw StorageFailure.opening(this, e);
        }
    }

    /** Call it before the run's session writes without the id. Its retry will do so again, so unknown files may be its own. */
    public void noteUnrecordedWrite() throws IOException {
        if (!namesIn(beside).isEmpty() && !namesIn(beside).contains(UNRECORDED)) {
            beside.write(UNRECORDED, new byte[0]);
        }
    }

    /** The same until the command with this id is noted or has failed, since its driver may die before it can note its files. */
    public Closeable noteRunningWrite(String id) throws IOException {
        String name = RUNNING + id;
        beside.write(name, new byte[0]);
        return () -> beside.delete(name);
    }

    /** Whether an earlier try has finished a write that this one has yet to reach. */
    public boolean isAheadOf(RunAttempt attempt) {
        try {
            return entries().stream().anyMatch(entry -> entry.isDone() && !attempt.hasClaimed(entry));
        } catch (IOException e) {
            throw StorageFailure.opening(this, e);
        }
    }

    /** Equal for all names of one folder under one run id. */
    @Override
    public String toString() {
        return beside.path().toString();
    }

    RunTarget target() {
        return target;
    }

    /** The entries, oldest first. An incomplete one is left out, since its commit has not begun. */
    List<RunEntry> entries() throws IOException {
        Map<String, RunEntry> found = new LinkedHashMap<>();
        Set<String> markers = new HashSet<>();
        for (RunFolder folder : folders()) {
            for (String name : namesIn(folder)) {
                Matcher entry = ENTRY.matcher(name);
                if (!entry.matches()) {
                    markers.add(name);
                } else if (!found.containsKey(entry.group(1))) {
                    read(folder, entry.group(1)).ifPresent(whole -> found.put(whole.job(), whole));
                }
            }
        }
        receipts.of(job -> !found.containsKey(job)).forEach(moved -> found.put(moved.job(), moved));
        return found.values().stream()
                .map(entry -> markers.contains(name(entry.job(), CLEARED)) ? entry.cleared() : entry)
                .sorted(Comparator.comparingInt(RunEntry::sequence))
                .toList();
    }

    /** The same run's record of another folder. */
    RunRecord ofFolder(String folder) {
        return new RunRecord(target.hadoop(), new Path(folder), runId);
    }

    List<CommandNote> notes() throws IOException {
        List<CommandNote> notes = new ArrayList<>();
        for (RunFolder folder : folders()) {
            for (String name : namesIn(folder)) {
                if (name.endsWith("." + COMMAND)) {
                    noteIn(folder, name).ifPresent(notes::add);
                }
            }
        }
        return notes;
    }

    /** Never inside, since that would make the folder of a dropped table again. */
    void add(String id, CommandNote note) throws IOException {
        beside.write(name(id, COMMAND), note.toJson());
    }

    void noteCreation(byte[] state) throws IOException {
        if (creation().isPresent()) {
            beside.delete(CREATION);
        }
        beside.write(CREATION, state);
    }

    Optional<byte[]> creation() throws IOException {
        return namesIn(beside).contains(CREATION) ? beside.read(CREATION) : Optional.empty();
    }

    boolean hasUnrecordedWrite() throws IOException {
        List<String> names = namesIn(beside);
        for (String name : names) {
            if (name.startsWith(RUNNING)
                    && noteIn(beside, name(name.substring(RUNNING.length()), COMMAND))
                            .isEmpty()) {
                return true;
            }
        }
        return names.contains(UNRECORDED);
    }

    RunReceipts receipts() {
        return receipts;
    }

    /** Those of the entry's files that a later statement of the run has deleted. */
    Set<String> trimmedFiles(RunEntry entry) throws IOException {
        Set<String> files = new HashSet<>();
        for (RunFolder folder : folders()) {
            for (String name : namesIn(folder)) {
                if (name.startsWith(name(entry.job(), TRIMMED))) {
                    folder.read(name)
                            .ifPresent(list -> new String(list, UTF_8).lines().forEach(files::add));
                }
            }
        }
        return files;
    }

    /** Whether overwrites of other runs stand where these files of a finished overwrite were, and have come later. A backup brings back earlier ones. */
    boolean hasAnotherRunReplaced(RunEntry entry, List<String> files) throws IOException {
        return wentWithOverwrites(entry, files, other -> other.files().stream().anyMatch(entry::replaces));
    }

    /** The same, or whether such overwrites have found files and put nothing in the place of these. */
    boolean hasAnotherRunRemoved(RunEntry entry, List<String> files) throws IOException {
        return wentWithOverwrites(
                entry,
                files,
                other -> !other.witness().isEmpty() || other.files().stream().anyMatch(entry::replaces));
    }

    private boolean wentWithOverwrites(RunEntry entry, List<String> files, Predicate<RunEntry> counts)
            throws IOException {
        List<String> left = new ArrayList<>(files);
        for (RunEntry other : entry.isDone() && entry.isOverwrite() ? receipts.ofOtherRuns() : List.<RunEntry>of()) {
            if (!other.isRefill()
                    && entry.sources().isBefore(other.sources())
                    && left.stream().anyMatch(other::replaces)
                    && counts.test(other)
                    && target.missingFiles(other).isEmpty()) {
                left.removeIf(other::replaces);
            }
        }
        return left.isEmpty();
    }

    void add(RunEntry entry) throws IOException {
        write(name(entry.job(), BEGUN), StoredRunEntry.toJson(entry));
    }

    /** Adds the entry first if the record lacks it. */
    void markDone(RunEntry entry) throws IOException {
        if (holder(entry, BEGUN).isEmpty() && holder(entry, DONE).isEmpty()) {
            add(entry);
        }
        Optional<RunFolder> folder = holder(entry, BEGUN);
        if (folder.isPresent()) {
            folder.get().rename(name(entry.job(), BEGUN), name(entry.job(), DONE));
        }
    }

    void markCleared(RunEntry entry) throws IOException {
        if (holder(entry, CLEARED).isEmpty()) {
            write(name(entry.job(), CLEARED), new byte[0]);
        }
    }

    void remove(RunEntry entry) throws IOException {
        receipts.remove(entry);
        for (String state : List.of(BEGUN, DONE, CLEARED)) {
            Optional<RunFolder> folder = holder(entry, state);
            if (folder.isPresent()) {
                folder.get().delete(name(entry.job(), state));
            }
        }
    }

    /** The entry's file, unless its state has changed. */
    Optional<Path> fileOf(RunEntry entry) throws IOException {
        String state = entry.isDone() ? DONE : BEGUN;
        return holder(entry, state).map(folder -> Location.child(folder.path(), name(entry.job(), state)));
    }

    /** Names the files that hold the entry. One of version 0.3 has its file's name in place of a job. */
    String placesOf(RunEntry entry) throws IOException {
        List<String> files = Stream.concat(fileOf(entry).stream(), receipts.fileOf(entry).stream())
                .map(Path::toString)
                .toList();
        return files.isEmpty() ? Location.child(target.root(), entry.job()).toString() : String.join(" and ", files);
    }

    EvenJoinException ambiguous(String how, String remedy) {
        return new EvenJoinException(
                ErrorCode.AMBIGUOUS_RERUN,
                "The run '%s' has already written to %s, %s. This statement has written nothing."
                        .formatted(runId, target.root(), how),
                remedy);
    }

    /** Reads the two states in the order in which an entry has them, since it may be renamed meanwhile. */
    private Optional<RunEntry> read(RunFolder folder, String job) throws IOException {
        Optional<byte[]> begun = folder.read(name(job, BEGUN));
        Optional<byte[]> done = folder.read(name(job, DONE));
        Optional<StoredRunEntry> stored =
                StoredRunEntry.parse(begun.or(() -> done).orElse(new byte[0]));
        if (stored.isEmpty() && done.isPresent()) {
            stored = StoredRunEntry.parse(done.get());
            if (stored.isEmpty()) {
                throw ambiguous(
                        "and its record " + Location.child(folder.path(), name(job, DONE)) + " is damaged",
                        "Delete that file, and leave out the statements whose rows are there.");
            }
        }
        return stored.map(entry -> entry.live(job, done.isPresent(), false));
    }

    private static Optional<CommandNote> noteIn(RunFolder folder, String name) throws IOException {
        return CommandNote.parse(folder.read(name).orElse(new byte[0]));
    }

    private void write(String name, byte[] content) throws IOException {
        try {
            beside.write(name, content);
        } catch (IOException e) {
            if (!isDenied(e) && !String.valueOf(e.getMessage()).contains("Read-only file system")) {
                throw e;
            }
            inside.write(name, content);
        }
    }

    private Optional<RunFolder> holder(RunEntry entry, String state) throws IOException {
        for (RunFolder folder : folders()) {
            if (namesIn(folder).contains(name(entry.job(), state))) {
                return Optional.of(folder);
            }
        }
        return Optional.empty();
    }

    /** A bucket's policy may deny all outside the target, whether it exists or not. A file system denies only what exists. */
    private List<String> namesIn(RunFolder folder) throws IOException {
        try {
            return folder.names();
        } catch (IOException e) {
            if (isDenied(e) && folder instanceof RunFolder.OnObjectStore && !folder.equals(inside)) {
                return List.of();
            }
            throw e;
        }
    }

    private List<RunFolder> folders() {
        return beside.equals(inside) ? List.of(inside) : List.of(beside, inside);
    }

    private static String name(String job, String state) {
        return "_" + job + "." + state;
    }

    private static boolean isDenied(IOException failure) {
        return failure instanceof AccessDeniedException || failure instanceof AccessControlException;
    }
}
