package io.evenjoin.storage.store;

import static io.evenjoin.storage.store.LocalFiles.onlyAsFolder;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;

/**
 * Deletes and renames through handles of folders, and not by paths. Whoever may write in a tree could otherwise swap a
 * folder for a symbolic link halfway, and have other files deleted or moved. Another job may change the same tree meanwhile.
 */
final class LocalTree {
    private interface Change {
        void make(SecureDirectoryStream<Path> parent, Path name) throws IOException;
    }

    private LocalTree() {}

    static void delete(Path root, String path) throws IOException {
        try {
            if (!inParent(root, path, LocalTree::delete)) {
                deleteByPaths(root.resolve(path));
            }
        } catch (NoSuchFileException gone) {
            // Nothing is left to delete.
        }
    }

    static void deleteIfEmpty(Path root, String folder) throws IOException {
        try {
            if (!inParent(root, folder, SecureDirectoryStream::deleteDirectory)) {
                Files.delete(root.resolve(folder));
            }
        } catch (NoSuchFileException | DirectoryNotEmptyException goneOrNotEmpty) {
            // A folder that is not empty stays.
        }
    }

    static void rename(Path root, String from, String to) throws IOException {
        Change move = (source, name) -> inParent(root, to, (target, newName) -> source.move(name, target, newName));
        if (!inParent(root, from, move)) {
            Files.move(root.resolve(from), root.resolve(to), ATOMIC_MOVE);
        }
    }

    /** Returns false on systems on which Java has no such handles, such as macOS. */
    private static boolean inParent(Path root, String path, Change change) throws IOException {
        try (DirectoryStream<Path> folder = Files.newDirectoryStream(onlyAsFolder(root))) {
            if (folder instanceof SecureDirectoryStream<Path> handle) {
                descend(handle, Path.of(path), change);
                return true;
            }
            return false;
        }
    }

    private static void descend(SecureDirectoryStream<Path> folder, Path path, Change change) throws IOException {
        if (path.getNameCount() == 1) {
            change.make(folder, path);
            return;
        }
        try (SecureDirectoryStream<Path> inner = open(folder, path.getName(0))) {
            descend(inner, path.subpath(1, path.getNameCount()), change);
        }
    }

    /** The path that rules out a pipe follows a link, so this checks afterwards where it has led. */
    private static SecureDirectoryStream<Path> open(SecureDirectoryStream<Path> parent, Path name) throws IOException {
        Object expected = attributes(parent, name).fileKey();
        SecureDirectoryStream<Path> folder = parent.newDirectoryStream(onlyAsFolder(name));
        try {
            if (!folder.getFileAttributeView(BasicFileAttributeView.class)
                    .readAttributes()
                    .fileKey()
                    .equals(expected)) {
                throw new FileSystemException(
                        name.toString(), null, "It is a symbolic link, or has just been replaced");
            }
            return folder;
        } catch (IOException e) {
            folder.close();
            throw e;
        }
    }

    private static BasicFileAttributes attributes(SecureDirectoryStream<Path> parent, Path name) throws IOException {
        return parent.getFileAttributeView(name, BasicFileAttributeView.class, NOFOLLOW_LINKS)
                .readAttributes();
    }

    private static void delete(SecureDirectoryStream<Path> parent, Path name) throws IOException {
        try {
            if (attributes(parent, name).isDirectory()) {
                try (SecureDirectoryStream<Path> folder = open(parent, name)) {
                    for (Path child : namesIn(folder)) {
                        delete(folder, child);
                    }
                }
                parent.deleteDirectory(name);
            } else {
                parent.deleteFile(name);
            }
        } catch (NoSuchFileException gone) {
            // The other job was faster.
        }
    }

    private static void deleteByPaths(Path path) throws IOException {
        try {
            if (Files.isDirectory(path, NOFOLLOW_LINKS)) {
                try (DirectoryStream<Path> folder = Files.newDirectoryStream(path)) {
                    for (Path child : namesIn(folder)) {
                        deleteByPaths(path.resolve(child));
                    }
                }
            }
            Files.delete(path);
        } catch (NoSuchFileException gone) {
            // The other job was faster.
        }
    }

    private static List<Path> namesIn(DirectoryStream<Path> folder) {
        List<Path> names = new ArrayList<>();
        folder.forEach(child -> names.add(child.getFileName()));
        return names;
    }
}
