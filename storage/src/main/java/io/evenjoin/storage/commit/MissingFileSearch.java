package io.evenjoin.storage.commit;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.store.Location;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.FailableConsumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.GlobExpander;
import org.apache.hadoop.fs.GlobPattern;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.slf4j.LoggerFactory;

/**
 * Finds and restores the {@link MissingFiles} on a reader's way. What an overwrite sets aside leaves its {@link JobFolder} in
 * one of the folders through which the reader goes down, so this lists the same folders, level by level.
 *
 * <pre>
 *   the overwrite of    leaves                                 so the glob d/e?/y=1 finds it in
 *   d/eu                d/.eu.evenjoin-v2-JOB.staging          d
 *   some partitions     d/eu/._append.evenjoin-v2-JOB.staging  d/eu
 *   d/eu/y=1/day=1      d/eu/y=1/.day=1.evenjoin-v2-JOB...     d/eu/y=1
 * </pre>
 */
public final class MissingFileSearch {
    private record Entry(Path path, boolean isFolder) {}

    private final Configuration hadoop;
    private final FailableConsumer<MissingFiles, IOException> action;
    private final Set<Path> found = new HashSet<>();
    /** The folders that it has passed while a job was writing them, or while they were gone. */
    private final Set<Path> unsettled = new HashSet<>();

    public MissingFileSearch(Configuration hadoop) {
        this(hadoop, MissingFiles::restore);
    }

    MissingFileSearch(Configuration hadoop, FailableConsumer<MissingFiles, IOException> action) {
        this.hadoop = hadoop;
        this.action = action;
    }

    /** The folders that lacked files. An earlier listing of them may be incomplete. */
    public Set<Path> found() {
        return found;
    }

    /** Looks at the folders and their first level of partitions. For a table, that costs two listings. */
    public MissingFileSearch inTopsOf(Set<Path> folders) throws IOException {
        enter(folders, MissingFileSearch::isPartition);
        return this;
    }

    /** Looks only for the folders themselves, for a reader that looks at each of its partitions later. */
    public MissingFileSearch forWhole(Set<Path> folders) throws IOException {
        Set<Path> above = WholeListing.foldersAbove(folders);
        enter(folders, any -> false, path -> folders.contains(path) || above.contains(path));
        return this;
    }

    /** Looks at folders that seem flat. Returns those that have partitions after all, or have got them back. */
    public Set<Path> withPartitions(Set<Path> folders) throws IOException {
        return foldersAmong(enter(folders, MissingFileSearch::isPartition, path -> isIn(folders, path.getParent())))
                .stream()
                .map(Path::getParent)
                .collect(toSet());
    }

    /** Looks at the folders and all their partitions. It does not list the last level of those. */
    public MissingFileSearch inPartitionsOf(Set<Path> folders) throws IOException {
        List<Path> level = foldersAmong(enter(folders, MissingFileSearch::isPartition));
        while (!level.isEmpty() && !isLast(level)) {
            level = foldersAmong(visit(withoutLoops(level), MissingFileSearch::isPartition, any -> false, any -> true));
        }
        return this;
    }

    /** Looks at the folders and all others in them that are not hidden. Returns the files there. */
    public Set<Path> inTreesOf(Set<Path> folders) throws IOException {
        Set<Path> files = new HashSet<>();
        List<Entry> level = enter(folders, MissingFileSearch::isVisible);
        while (!level.isEmpty()) {
            level.stream().filter(entry -> !entry.isFolder()).forEach(entry -> files.add(entry.path()));
            level = visit(withoutLoops(foldersAmong(level)), MissingFileSearch::isVisible, any -> false, any -> true);
        }
        return files;
    }

    /** Looks at the folders through which a qualified glob leads. Returns its matches, if it is where overwrites rename. */
    public Set<Path> along(Path glob) throws IOException {
        Set<Path> matches = new HashSet<>();
        for (String alternative : GlobExpander.expand(glob.toUri().getPath())) {
            List<String> names =
                    List.of(alternative.substring(1).replaceFirst("/+$", "").split("/+", -1));
            Path start = new Path(glob.toUri().getScheme(), glob.toUri().getAuthority(), "/");
            int fixed = 0;
            while (fixed < names.size() - 1 && !isGlob(names.get(fixed))) {
                start = Location.child(start, names.get(fixed++));
            }
            // What has taken that folder away is found only from above it.
            for (; fixed > 0 && isGone(start); fixed--) {
                start = start.getParent();
            }
            Predicate<Path> isRead = onTheWayOfGlob(names);
            List<Entry> level = enter(Set.of(start), matching(names.get(fixed)), isRead);
            for (String name : names.subList(fixed + 1, names.size())) {
                level = visit(foldersAmong(level), matching(name), any -> false, isRead);
            }
            level.forEach(match -> matches.add(match.path()));
        }
        return matches;
    }

    /**
     * What the glob matches, and the folders on its way that an overwrite may have set aside. Any later match that lies in none
     * of these is new. Changes nothing and waits for nobody.
     */
    public static Set<Path> presentAlong(Configuration hadoop, Path glob) throws IOException {
        MissingFileSearch search = new MissingFileSearch(hadoop, missing -> {});
        Set<Path> present = search.along(glob);
        present.addAll(search.unsettled);
        present.addAll(search.found);
        return present;
    }

    /** Whether an entry of this name can mean that files are set aside. A tree without any needs no search below its top. */
    public static boolean isOfAJob(String name) {
        return JobFolder.outputOf(name).isPresent();
    }

    /** As Spark tells a glob from a plain path. */
    public static boolean isGlob(String path) {
        return path.chars().anyMatch(character -> "{}[]*?\\".indexOf(character) >= 0);
    }

    private List<Entry> enter(Set<Path> folders, Predicate<Path> isWanted) throws IOException {
        return enter(folders, isWanted, onTheWayOf(folders));
    }

    /** A reader may begin below its table's folder, where that table's jobs have theirs. */
    private List<Entry> enter(Set<Path> folders, Predicate<Path> isWanted, Predicate<Path> isRead) throws IOException {
        List<Path> own = folders.stream().filter(this::canLackFiles).toList();
        Set<Path> parents = own.stream()
                .filter(MissingFileSearch::isPartition)
                .map(Path::getParent)
                .collect(toSet());
        if (!parents.isEmpty()) {
            enter(parents, folders::contains, isRead);
        }
        for (Path folder : displacedAmong(own)) {
            action.accept(new MissingFiles(hadoop, folder.toString()));
            found.add(folder);
        }
        // One partition may be a symbolic link, whose job lies elsewhere.
        return visit(own, isWanted, empty -> !isPartition(empty) || own.size() == 1, isRead);
    }

    /** Another program may have made a folder anew while it was set aside. Only its parent shows that. */
    private List<Path> displacedAmong(List<Path> folders) throws IOException {
        Set<Path> wanted = Set.copyOf(folders);
        List<Path> outputs = new ArrayList<>();
        for (Path parent : folders.stream()
                .map(Path::getParent)
                .filter(Objects::nonNull)
                .distinct()
                .toList()) {
            outputs.addAll(outputsOfJobs(parent, list(parent), wanted::contains));
        }
        return outputs.stream()
                .filter(output -> wanted.contains(output) && MissingFiles.isDisplaced(hadoop, output))
                .toList();
    }

    /**
     * Returns the wanted entries of the folders, those that it has restored included.
     *
     * @param isRead tells whether the reader goes through a partition at any depth, or begins in it
     */
    private List<Entry> visit(
            List<Path> folders, Predicate<Path> isWanted, Predicate<Path> mayBeAside, Predicate<Path> isRead)
            throws IOException {
        for (Path folder : folders) {
            lookAboveTheTarget(folder);
        }
        List<List<Entry>> listings =
                folders.size() == 1 ? List.of(list(folders.get(0))) : Concurrently.map(folders, this::list);
        List<Entry> wanted = new ArrayList<>();
        for (int index = 0; index < folders.size(); index++) {
            Path folder = folders.get(index);
            List<Entry> entries = listings.get(index);
            Set<Path> outputs = entries.isEmpty() && mayBeAside.test(folder)
                    ? Set.of(folder)
                    : outputsOfJobs(folder, entries, isWanted);
            for (Path output : outputs) {
                look(output, output, isRead);
            }
            unsettled.addAll(outputs);
            if (entries.isEmpty() && !isEmptyFolder(folder)) {
                unsettled.add(folder);
            }
            List<Path> links = entries.stream()
                    .filter(entry -> !entry.isFolder() && isWanted.test(entry.path()) && dangles(entry.path()))
                    .map(Entry::path)
                    .toList();
            for (Path link : links) {
                for (Path output : outputsBehind(link)) {
                    look(output, link, any -> true);
                }
            }
            (outputs.isEmpty() && links.isEmpty() ? entries : list(folder))
                    .stream().filter(entry -> isWanted.test(entry.path())).forEach(wanted::add);
        }
        return wanted;
    }

    /** If the folder is a link to a partition, the jobs of that partition's table may have set deeper ones aside. */
    private void lookAboveTheTarget(Path folder) throws IOException {
        Optional<Path> target = WholeListing.linkedPartition(folder);
        if (target.isPresent()) {
            unsettled.add(folder);
            for (Path below = target.get(); isPartition(below); below = below.getParent()) {
                look(below.getParent(), folder, onTheWayOf(Set.of(target.get())));
            }
        }
    }

    private void look(Path output, Path readAs, Predicate<Path> isRead) throws IOException {
        Optional<MissingFiles> missing =
                MissingFiles.find(hadoop, output, partition -> isRead.test(Location.child(output, partition)));
        if (missing.isPresent()) {
            action.accept(missing.get());
            found.add(readAs);
        }
    }

    private static boolean isIn(Set<Path> folders, Path path) {
        return path != null && (folders.contains(path) || isIn(folders, path.getParent()));
    }

    /** Whether a path leads to one of the folders, or lies in one. */
    private static Predicate<Path> onTheWayOf(Set<Path> folders) {
        Set<Path> above = WholeListing.foldersAbove(folders);
        return path -> above.contains(path) || isIn(folders, path);
    }

    /** Whether a path's names match those of a glob, as far as both go. */
    private static Predicate<Path> onTheWayOfGlob(List<String> glob) {
        List<Predicate<Path>> levels =
                glob.stream().map(MissingFileSearch::matching).toList();
        return path -> Stream.iterate(path, above -> !above.isRoot(), Path::getParent)
                .filter(above -> above.depth() <= levels.size())
                .allMatch(above -> levels.get(above.depth() - 1).test(above));
    }

    private boolean isGone(Path folder) {
        try {
            return canLackFiles(folder) && !folder.getFileSystem(hadoop).exists(folder);
        } catch (IOException | RuntimeException unknown) {
            return false;
        }
    }

    private boolean isEmptyFolder(Path folder) {
        try {
            return folder.getFileSystem(hadoop).listStatus(folder).length == 0;
        } catch (IOException | RuntimeException gone) {
            return false;
        }
    }

    private static boolean dangles(Path path) {
        return local(path)
                .filter(file -> Files.isSymbolicLink(file) && !Files.exists(file))
                .isPresent();
    }

    /** The folders whose overwrite may have taken a link's target away, from the top down. */
    private static List<Path> outputsBehind(Path link) {
        List<Path> outputs = new ArrayList<>();
        try {
            java.nio.file.Path file = local(link).orElseThrow();
            java.nio.file.Path target = file.getParent().toRealPath().resolve(Files.readSymbolicLink(file));
            for (Path above = new Path("file", null, target.toString()); above != null; above = above.getParent()) {
                outputs.add(0, above);
                if (!isPartition(above) && local(above).filter(Files::exists).isPresent()) {
                    break;
                }
            }
        } catch (IOException | RuntimeException failure) {
            LoggerFactory.getLogger(MissingFileSearch.class).debug("Could not follow {}", link, failure);
        }
        return outputs;
    }

    /** A link to a folder above it leads to nothing new, and two of them would double each level. */
    private static List<Path> withoutLoops(List<Path> folders) {
        return folders.stream()
                .filter(folder ->
                        local(folder).filter(MissingFileSearch::isLoop).isEmpty())
                .toList();
    }

    private static boolean isLoop(java.nio.file.Path folder) {
        if (!Files.isSymbolicLink(folder)) {
            return false;
        }
        try {
            for (java.nio.file.Path above = folder.getParent(); above != null; above = above.getParent()) {
                if (Files.isSameFile(above, folder)) {
                    return true;
                }
            }
        } catch (IOException failure) {
            LoggerFactory.getLogger(MissingFileSearch.class).debug("Could not follow {}", folder, failure);
        }
        return false;
    }

    private static Optional<java.nio.file.Path> local(Path path) {
        try {
            return "file".equals(path.toUri().getScheme())
                    ? Optional.of(java.nio.file.Path.of(path.toUri().getPath()))
                    : Optional.empty();
        } catch (InvalidPathException unusable) {
            return Optional.empty();
        }
    }

    private static Set<Path> outputsOfJobs(Path folder, List<Entry> entries, Predicate<Path> isWanted) {
        return entries.stream()
                .flatMap(entry -> JobFolder.outputOf(entry.path().getName()).stream())
                .map(name -> name.equals(InPlaceOutput.NAME) ? folder : Location.child(folder, name))
                .filter(output -> output.equals(folder) || isWanted.test(output))
                .collect(toSet());
    }

    /** All of a table's files lie equally deep, so the first folder that is not empty tells. */
    private boolean isLast(List<Path> level) throws IOException {
        for (Path folder : level) {
            List<Entry> visible = list(folder).stream()
                    .filter(entry -> isVisible(entry.path()))
                    .toList();
            if (!visible.isEmpty()) {
                return visible.stream().noneMatch(entry -> isPartition(entry.path()));
            }
        }
        return false;
    }

    /** A folder that is unusable or denied is for the caller's own use of it to fail on. */
    private List<Entry> list(Path folder) throws IOException {
        try {
            if ("file".equals(folder.toUri().getScheme())) {
                // Hadoop would skip the folder of a job that is being fenced.
                return Stream.ofNullable(new File(folder.toUri().getPath()).listFiles())
                        .flatMap(Stream::of)
                        .map(file -> new Entry(Location.child(folder, file.getName()), file.isDirectory()))
                        .toList();
            }
            return new CommitterFolder(folder.getFileSystem(hadoop), folder)
                    .list(folder).stream()
                            .filter(file -> file.getPath().depth() > folder.depth())
                            .map(file -> new Entry(
                                    Location.child(folder, file.getPath().getName()), file.isDirectory()))
                            .toList();
        } catch (IOException | RuntimeException failure) {
            if (StorageFailure.isFault(failure)) {
                throw failure;
            }
            LoggerFactory.getLogger(MissingFileSearch.class).debug("Could not list {}", folder, failure);
            return List.of();
        }
    }

    private boolean canLackFiles(Path folder) {
        String scheme = Objects.requireNonNullElseGet(
                folder.toUri().getScheme(),
                () -> FileSystem.getDefaultUri(hadoop).getScheme());
        try {
            return scheme.equals("file")
                    || (scheme.equals("hdfs") && folder.getFileSystem(hadoop) instanceof DistributedFileSystem);
        } catch (IOException | RuntimeException unreachable) {
            return false;
        }
    }

    private static List<Path> foldersAmong(List<Entry> entries) {
        return entries.stream().filter(Entry::isFolder).map(Entry::path).toList();
    }

    private static Predicate<Path> matching(String glob) {
        GlobPattern pattern = new GlobPattern(glob);
        // As in Hadoop, a name without a wildcard only loses its escapes.
        String plain = glob.replaceAll("\\\\(.)", "$1");
        return path -> pattern.hasWildcard() ? pattern.matches(path.getName()) : plain.equals(path.getName());
    }

    private static boolean isPartition(Path path) {
        return isVisible(path) && PartitionFolders.isPartition(path.getName());
    }

    /** Whether readers do not skip this name. */
    public static boolean isVisible(Path path) {
        String name = path.getName();
        return !name.startsWith(".") && (!name.startsWith("_") || name.contains("="));
    }
}
