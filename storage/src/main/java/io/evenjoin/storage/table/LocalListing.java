package io.evenjoin.storage.table;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toCollection;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;

/**
 * Hadoop lists a local folder by reading its names, and skips those that it then cannot find. So if an overwrite moves the
 * folder aside meanwhile, and then fails and moves it back, the listing has only some of the files, and they can be read.
 * It also skips a name that it cannot look at, as on a failing disk or in a folder that may not be entered.
 */
public final class LocalListing {
    /** How often to list a folder. One that keeps lacking files is being added to. */
    public static final int ATTEMPTS = 3;

    private LocalListing() {}

    /**
     * Whether the local trees have a visible file with data that is not among the listed ones. Throws if
     * a name that is not listed cannot be looked at.
     *
     * @param isRead which names of files the reader wants
     */
    public static boolean lacksFiles(Set<Path> roots, Set<Path> listed, PathFilter isRead) {
        Set<File> known = localFiles(listed).collect(Collectors.toSet());
        Deque<File> folders = localFiles(roots).filter(not(known::contains)).collect(toCollection(ArrayDeque::new));
        boolean lacks = false;
        while (!folders.isEmpty()) {
            for (File entry : Objects.requireNonNullElse(folders.pop().listFiles(), new File[0])) {
                if (TableFiles.isVisible(entry.getName())
                        && !known.contains(entry)
                        && (entry.isDirectory() || isRead.accept(new Path(entry.toURI())))) {
                    Optional<BasicFileAttributes> found = lookAt(entry);
                    found.filter(BasicFileAttributes::isDirectory).ifPresent(folder -> folders.add(entry));
                    lacks |= found.filter(file -> file.isRegularFile() && file.size() > 0)
                            .isPresent();
                }
            }
        }
        return lacks;
    }

    /** Whether a visible local file was listed as empty, and has data. Hadoop gives a file the length 0 if its disk fails to tell. */
    public static boolean hidesData(FileStatus listed) {
        return listed.getLen() == 0
                && TableFiles.isVisible(listed.getPath().getName())
                && localFiles(Set.of(listed.getPath()))
                        .flatMap(file -> lookAt(file).stream())
                        .anyMatch(file -> file.isRegularFile() && file.size() > 0);
    }

    /** Empty only if the system says that the entry does not exist. */
    static Optional<BasicFileAttributes> lookAt(File entry) {
        try {
            return Optional.of(Files.readAttributes(entry.toPath(), BasicFileAttributes.class));
        } catch (NoSuchFileException gone) {
            if (Files.isSymbolicLink(entry.toPath()) && !entry.exists()) {
                throw SymbolicLinks.invalid(entry.toPath(), "nothing");
            }
            return Optional.empty();
        } catch (IOException | InvalidPathException failure) {
            throw new EvenJoinException(
                    ErrorCode.MISSING_INPUT,
                    entry + " is in an input's folder, but cannot be looked at (" + failure + ").",
                    "Check its disk, and that its folder may be entered.",
                    failure);
        }
    }

    private static Stream<File> localFiles(Set<Path> paths) {
        return paths.stream()
                .filter(path -> "file".equals(path.toUri().getScheme()))
                .map(path -> new File(path.toUri().getPath()));
    }

    /** Whether the folder has all the listed files, and others that readers do not skip. Java reads the names in one step. */
    public static boolean isPartial(Path folder, Collection<FileStatus> listed) {
        File[] entries = new File(folder.toUri().getPath()).listFiles();
        if (entries == null) {
            return false;
        }
        Set<String> names =
                listed.stream().map(file -> file.getPath().getName()).collect(Collectors.toSet());
        return Arrays.stream(entries)
                                .filter(entry -> names.contains(entry.getName()))
                                .count()
                        == names.size()
                && Arrays.stream(entries)
                        .filter(entry -> !names.contains(entry.getName()) && TableFiles.isVisible(entry.getName()))
                        .anyMatch(entry -> entry.isFile() && entry.length() > 0);
    }
}
