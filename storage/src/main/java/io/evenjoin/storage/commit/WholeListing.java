package io.evenjoin.storage.commit;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.store.Concurrently;
import java.io.File;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.commons.lang3.function.FailableSupplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;
import org.slf4j.LoggerFactory;

/**
 * Makes a reader's listing hold all the files of each of our commits, or none. Spark lists before any rule of ours runs,
 * and keeps its listings, so this checks afterwards. Each file has its job's id in its name, and each commit keeps a record
 * from before its first file arrives until after its last.
 *
 * <pre>
 *   the listing --> await the jobs that have files in it --> await partitions that are set aside --> look at the folders again
 *        ^                                                                                                  |
 *        `------- list again, if one of those jobs has more files, or a folder that it lacks has any -------'
 * </pre>
 *
 * <p>A job that is in the listing, and has no record afterwards, has finished. So the second look finds all its files,
 * unless they were replaced, and then the listing has files that are gone and the reader fails. A listing that is only old
 * is kept. One without files of ours costs a look at the folders in which it has no files, and so nothing if it is flat.
 */
public final class WholeListing {
    private static final int ATTEMPTS = 8;
    /** New folders prove nothing, and a slow listing of a busy table always lacks some. */
    private static final int ATTEMPTS_FOR_NEW_FOLDERS = 2;

    private static final String AS_IT_IS =
            "In Spark SQL, spark.evenjoin.readIncomplete=true reads the folder as it is.";
    private static final String BEHIND_A_CACHE =
            " If that write caches or checkpoints this folder, run it with that setting and with " + RerunPolicy.SETTING
                    + "=complete.";
    private static final String READ_AGAIN = "Read the paths again, after REFRESH TABLE if they are a table's.";
    private static final Pattern PARTITION = Pattern.compile("[^.].*=.*", Pattern.DOTALL);

    /** @param roots the folders, or single files, that were listed */
    public record Listing(Set<Path> roots, Set<Path> files) {
        /** The folders that have data files, and none further down. A table's root may hold a summary or a note. */
        public Set<Path> flatFolders() {
            Set<Path> flat = files.stream()
                    .filter(file -> !file.getName().startsWith("_"))
                    .map(Path::getParent)
                    .collect(toCollection(HashSet::new));
            flat.removeAll(foldersAbove(flat));
            return flat;
        }
    }

    /** Part of an interrupted commit, which no waiting mends. Only the statement that repairs it may read it. */
    public record Part(EvenJoinException error, boolean isBeingRepaired) {}

    public interface Reader {
        /** May be the same listing as last time, until {@link #refresh}. */
        Listing listing() throws IOException;

        void refresh() throws IOException;

        /** Waits for, or mends, an overwrite that has files set aside or has yet to tell the catalog. Then refreshes. */
        void restore() throws IOException;

        /** Whether it would find files in all these folders. A reader of a catalog knows only the partitions there. */
        default boolean finds(Set<Path> folders) {
            return true;
        }

        /** Whether its statement writes one of these folders, and so may be the rerun or a repair of a commit in them. */
        default boolean writes(Set<Path> folders) {
            return false;
        }

        /** Whether files among its roots may be what a glob has matched, and not what it has asked for by name. */
        default boolean hasGlobs() {
            return false;
        }

        /** The paths that its globs may match by now. A glob is expanded once, so no new listing has them. */
        default Set<Path> laterRoots() {
            return Set.of();
        }
    }

    private final Configuration hadoop;
    private final Listing listing;
    private final Set<String> jobIds;
    /** The folders in which those jobs may have their records. */
    private final Set<Path> outputs = new HashSet<>();

    private final Set<Path> aboveOurFiles = new HashSet<>();
    /** There an overwrite deletes files one by one, also in partitions that get none of its own. */
    private final Set<Path> partitionsOnStores;

    private final Set<Path> filledFolders;
    private final Set<Path> flatFolders;

    private WholeListing(Configuration hadoop, Listing listing, boolean hasGlobs) {
        this.hadoop = hadoop;
        this.listing = listing;
        this.filledFolders = listing.files().stream().map(Path::getParent).collect(toSet());
        this.flatFolders = listing.flatFolders();
        Map<String, Path> folderOfJob = new HashMap<>();
        for (Path file : listing.files()) {
            Optional<String> jobId = CommitterFolder.writerOf(file);
            // A reader that names a file gets what it asked for.
            if (jobId.isPresent() && (hasGlobs || !listing.roots().contains(file))) {
                folderOfJob.merge(jobId.get(), file.getParent(), WholeListing::commonTable);
                Path above = file.getParent();
                while (above != null && aboveOurFiles.add(above)) {
                    above = above.getParent();
                }
            }
        }
        this.jobIds = folderOfJob.keySet();
        folderOfJob.values().forEach(folder -> addUpToTable(folder, outputs));
        for (Path folder : List.copyOf(outputs)) {
            linkedPartition(folder).ifPresent(partition -> addUpToTable(partition.getParent(), outputs));
        }
        this.partitionsOnStores = listing.roots().stream()
                .filter(root -> isPartition(root)
                        && !listing.files().contains(root)
                        && !String.valueOf(root.toUri().getScheme()).matches("file|hdfs|null"))
                .collect(toSet());
        partitionsOnStores.forEach(partition -> addUpToTable(partition.getParent(), outputs));
    }

    static Set<Path> foldersAbove(Set<Path> paths) {
        Set<Path> folders = new HashSet<>();
        for (Path path : paths) {
            Path above = path.getParent();
            while (above != null && folders.add(above)) {
                above = above.getParent();
            }
        }
        return folders;
    }

    private static void addUpToTable(Path folder, Set<Path> folders) {
        for (Path above = folder; folders.add(above) && isPartition(above); ) {
            above = above.getParent();
        }
    }

    /** The records for a link to a partition are above its target. */
    static Optional<Path> linkedPartition(Path folder) {
        try {
            File link = new File(folder.toUri().getPath());
            return "file".equals(folder.toUri().getScheme()) && Files.isSymbolicLink(link.toPath())
                    ? Optional.of(new Path("file", null, link.getCanonicalPath()))
                            .filter(WholeListing::isPartition)
                    : Optional.empty();
        } catch (IOException | InvalidPathException unreadable) {
            return Optional.empty();
        }
    }

    /** A job that has files in two partitions has its record above both. */
    private static Path commonTable(Path one, Path other) {
        Path common = one;
        while (isPartition(common) && !(other + "/").startsWith(common + "/")) {
            common = common.getParent();
        }
        return common;
    }

    /** Has the reader list again until its listing is whole, unless it has part of an interrupted commit. */
    public static Optional<Part> settle(Configuration hadoop, Listing first, Reader reader) throws IOException {
        Listing listing = first;
        Optional<Path> outwaited = Optional.empty();
        // A file that was there before a listing, and is not in it, is one that the reader filters out.
        Set<Path> filtered = new HashSet<>();
        for (int attempt = 1; attempt <= ATTEMPTS; attempt++) {
            requireFilesAmongRoots(first, listing);
            WholeListing check = new WholeListing(hadoop, listing, reader.hasGlobs());
            if (check.outputs.isEmpty() && check.rootsToLookAt().isEmpty()) {
                return Optional.empty();
            }
            Optional<UnfinishedCommit> partial = check.partialCommit(reader);
            if (partial.isPresent()) {
                if (partial.map(UnfinishedCommit::list).equals(outwaited)) {
                    return partial.map(commit -> new Part(interrupted(commit), isRepaired(commit, reader)));
                }
                outwaited = partial.get().awaitEnd() ? Optional.empty() : partial.map(UnfinishedCommit::list);
            }
            reader.restore();
            Listing next = reader.listing();
            if (partial.isPresent() || next.equals(listing)) {
                boolean hasNews = partial.isPresent()
                        || filtered.addAll(check.lackingFiles(
                                check.rootsToLookAt(),
                                attempt <= ATTEMPTS_FOR_NEW_FOLDERS ? MissingFileSearch::isVisible : file -> false));
                if (!hasNews) {
                    check.requireAllRoots(reader::laterRoots, false);
                    return Optional.empty();
                }
                reader.refresh();
                next = reader.listing();
            }
            listing = next;
        }
        throw new EvenJoinException(
                ErrorCode.INPUT_CHANGED,
                "Other jobs kept committing while "
                        + first.roots().stream().findAny().orElse(null) + " was listed.",
                "Read it again when fewer write to it, or keep it in Iceberg or Delta. " + AS_IT_IS);
    }

    /**
     * Whether these files or folders have files of ours where the listing has none. Such a folder may be new, but it may as
     * well have been set aside for a moment while the reader went by.
     */
    public static boolean lacksAFolder(Configuration hadoop, Listing listing, List<Path> paths) throws IOException {
        WholeListing check = new WholeListing(hadoop, listing, false);
        return check.lackingFiles(paths, WholeListing::isOurs).stream()
                .anyMatch(file -> !check.filledFolders.contains(file.getParent()));
    }

    /** A new listing passes over a root that has gone, where reading the old one would have failed. */
    private static void requireFilesAmongRoots(Listing first, Listing now) {
        for (Path root : first.roots()) {
            if (first.files().contains(root) && !now.files().contains(root)) {
                throw new EvenJoinException(
                        ErrorCode.INPUT_CHANGED, root + " was deleted while it was listed.", READ_AGAIN);
            }
        }
    }

    private static EvenJoinException interrupted(UnfinishedCommit commit) {
        return new EvenJoinException(
                ErrorCode.INCOMPLETE_INPUT,
                "Only a part of a write is there, because it was interrupted or is still committing. " + commit.list()
                        + " lists its files.",
                "Wait for that write, or run it again. If you have mended the folder yourself, delete that list. "
                        + AS_IT_IS + (commit instanceof UnfinishedCommit.InPlace ? BEHIND_A_CACHE : ""));
    }

    /** A write to a folder above or below would not find the commit's record. */
    private static boolean isRepaired(UnfinishedCommit commit, Reader reader) {
        return reader.writes(Set.of(commit.root()));
    }

    /** One that the reader repairs must not hide another. */
    private Optional<UnfinishedCommit> partialCommit(Reader reader) throws IOException {
        Optional<UnfinishedCommit> repaired = Optional.empty();
        for (List<UnfinishedCommit> commits : Concurrently.map(List.copyOf(outputs), this::unfinishedIn)) {
            for (UnfinishedCommit commit : commits) {
                Set<Path> folders = commit.files().stream().map(Path::getParent).collect(toSet());
                if (commit.isHalfDone(listing.files()) || !reader.finds(folders)) {
                    if (!isRepaired(commit, reader)) {
                        return Optional.of(commit);
                    }
                    repaired = repaired.or(() -> Optional.of(commit));
                }
            }
        }
        return repaired;
    }

    private List<UnfinishedCommit> unfinishedIn(Path folder) throws IOException {
        return unlessRefused(folder, () -> UnfinishedCommit.in(hadoop, folder, jobIds, partitionsOnStores), List.of());
    }

    /**
     * Throws if a job of the listing has more files in the paths that the reader's globs now match, or if any job has files
     * there and may have replaced a root. Waits for nobody.
     */
    public static void requireAllRoots(Configuration hadoop, Listing listing, Supplier<Set<Path>> matches)
            throws IOException {
        WholeListing check = new WholeListing(hadoop, listing, true);
        check.requireAllRoots(matches, check.hasLostARoot());
    }

    private boolean hasLostARoot() throws IOException {
        Set<Path> filled = foldersAbove(listing.files());
        for (Path root : listing.roots()) {
            if (!filled.contains(root) && !listing.files().contains(root) && isGone(root)) {
                return true;
            }
        }
        return false;
    }

    private boolean isGone(Path root) throws IOException {
        return unlessRefused(root, () -> !root.getFileSystem(hadoop).exists(root), false);
    }

    private void requireAllRoots(Supplier<Set<Path>> laterRoots, boolean ofAnyJob) throws IOException {
        if (jobIds.isEmpty() && !ofAnyJob) {
            return;
        }
        List<Path> missed = laterRoots.get().stream()
                .filter(folder -> !isUnderARoot(folder))
                .toList();
        List<Path> lacking = lackingFiles(missed, file -> ofAnyJob && isOurs(file));
        if (!lacking.isEmpty()) {
            throw new EvenJoinException(
                    ErrorCode.INPUT_CHANGED,
                    "A write has committed since the paths to read were matched. They have some of its files, or had some that it replaced, but lack "
                            + lacking.get(0) + ".",
                    READ_AGAIN);
        }
    }

    private boolean isUnderARoot(Path folder) {
        return folder != null && (listing.roots().contains(folder) || isUnderARoot(folder.getParent()));
    }

    /** The other files of the listing's jobs, and the chosen files of the folders in which it has none. */
    private List<Path> lackingFiles(List<Path> roots, Predicate<Path> inNewFolders) throws IOException {
        List<Path> lacking = new ArrayList<>();
        for (List<Path> level = roots; !level.isEmpty(); ) {
            List<Path> next = new ArrayList<>();
            for (List<FileStatus> entries : Concurrently.map(level, this::list)) {
                for (FileStatus entry : entries) {
                    Path path = entry.getPath();
                    if (entry.isFile() && entry.getLen() > 0 && isLacking(path, inNewFolders)) {
                        lacking.add(path);
                    }
                    if (entry.isDirectory()
                            && (isPartition(path) || aboveOurFiles.contains(path))
                            && needsALook(path)) {
                        next.add(path);
                    }
                }
            }
            level = next;
        }
        return lacking;
    }

    private boolean isLacking(Path file, Predicate<Path> inNewFolders) {
        return !listing.files().contains(file)
                && (CommitterFolder.writerOf(file).filter(jobIds::contains).isPresent()
                        || (inNewFolders.test(file) && !filledFolders.contains(file.getParent())));
    }

    private static boolean isOurs(Path file) {
        return CommitterFolder.writerOf(file).isPresent();
    }

    private List<Path> rootsToLookAt() {
        return listing.roots().stream()
                .filter(root -> !listing.files().contains(root) && needsALook(root))
                .toList();
    }

    private boolean needsALook(Path folder) {
        return !jobIds.isEmpty() || !flatFolders.contains(folder);
    }

    private List<FileStatus> list(Path folder) throws IOException {
        return unlessRefused(
                folder, () -> new CommitterFolder(folder.getFileSystem(hadoop), folder).list(folder), List.of());
    }

    /**
     * The reader may be allowed only a partition, or have a file system that cannot list or name the folder. It then reads as
     * it would without us. Any other failure may hide a commit.
     */
    private static <T> T unlessRefused(Path folder, FailableSupplier<T, IOException> look, T nothing)
            throws IOException {
        try {
            return look.get();
        } catch (AccessDeniedException
                | AccessControlException
                | UnsupportedOperationException
                | IllegalArgumentException refusal) {
            LoggerFactory.getLogger(WholeListing.class).debug("Could not look for commits in {}", folder, refusal);
            return nothing;
        } catch (IOException failure) {
            // Google's connector has no class for a denial.
            if (StorageFailure.rootCause(failure).contains("403 Forbidden")) {
                return nothing;
            }
            throw failure;
        }
    }

    private static boolean isPartition(Path folder) {
        return PARTITION.matcher(folder.getName()).matches();
    }
}
