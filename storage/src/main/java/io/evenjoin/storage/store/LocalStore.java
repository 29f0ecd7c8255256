package io.evenjoin.storage.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import com.sun.security.auth.module.UnixSystem;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.permission.FsPermission;

/**
 * The {@link Store} for a local or mounted disk. It bypasses Hadoop's local file system, whose {@code hsync} does not
 * reach the disk and whose rename falls back to copying.
 */
final class LocalStore implements Store {
    private static final String OWNER = "unix:uid";
    private static final String MODE = "unix:mode";
    private static final int SET_GROUP_ID = 02000;
    private static final int STICKY = 01000;
    private static final int WRITABLE_BY_OTHERS = 0022;
    private static final int MAX_SERIAL_FOLDERS = 16;

    private final Path root;
    private final Supplier<Configuration> newSettings;
    private Configuration settings;

    LocalStore(Path root, Supplier<Configuration> hadoop) {
        this.root = root;
        newSettings = hadoop;
    }

    /** Making them searches the class path, which costs more than creating a file. */
    private synchronized Configuration hadoop() {
        if (settings == null) {
            settings = newSettings.get();
        }
        return settings;
    }

    /** Resolves symbolic links as far as the path exists. */
    static Path realPath(Path path) throws IOException {
        Path absolute = path.toAbsolutePath();
        return Files.exists(absolute)
                ? absolute.toRealPath()
                : realPath(absolute.getParent()).resolve(absolute.getFileName()).normalize();
    }

    @Override
    public URI root() {
        return root.toUri();
    }

    @Override
    public Duration patience() {
        return Store.patienceIn(hadoop());
    }

    @Override
    public void makeRoot() throws IOException {
        makeDurably(root);
    }

    @Override
    public List<String> names() throws IOException {
        return childrenOf(root).orElse(List.of()).stream()
                .map(LocalStore::nameOf)
                .toList();
    }

    @Override
    public long freeBytes(long wantedBytes) throws IOException {
        Path existing = root;
        while (!Files.exists(existing)) {
            existing = existing.getParent();
        }
        return Files.getFileStore(existing).getUsableSpace();
    }

    /** Follows no symbolic link, so that one named like a dead job's folder cannot lead the clean-up to other files. */
    @Override
    public boolean exists(String path) throws IOException {
        boolean behindLink =
                path.contains("/") && Files.isSymbolicLink(root.resolve(path).getParent());
        return !behindLink && attributes(root.resolve(path)).isPresent();
    }

    @Override
    public boolean isTrusted(String name) throws IOException {
        try {
            Object owner = Files.getAttribute(root.resolve(name), OWNER, NOFOLLOW_LINKS);
            return owner.equals(Files.getAttribute(root, OWNER)) || owner.equals(user()) || isShared();
        } catch (NoSuchFileException e) {
            return true;
        }
    }

    @Override
    public Optional<List<Entry>> list(String folder) throws IOException {
        Optional<List<Path>> children = childrenOf(root.resolve(folder));
        List<Entry> entries = new ArrayList<>();
        for (Path child : children.orElse(List.of())) {
            attributes(child)
                    .ifPresent(found -> entries.add(new Entry(nameOf(child), found.isDirectory(), found.size())));
        }
        return children.map(found -> entries);
    }

    @Override
    public Optional<byte[]> read(String file) throws IOException {
        try {
            Path path = root.resolve(file);
            return Files.notExists(path) || isSpecial(path)
                    ? Optional.empty()
                    : Optional.of(LocalFiles.read(path, patience()));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        }
    }

    @Override
    public byte[] read(String file, long offset, int length) throws IOException {
        try (SeekableByteChannel in = Files.newByteChannel(root.resolve(file), LinkOption.NOFOLLOW_LINKS)) {
            byte[] bytes = new byte[length];
            new DataInputStream(Channels.newInputStream(in.position(offset))).readFully(bytes);
            return bytes;
        }
    }

    @Override
    public void makeFolder(String folder) throws IOException {
        applyUmask(Files.createDirectory(root.resolve(folder)), FsPermission.getDirDefault());
    }

    @Override
    public OutputStream create(String file) throws IOException {
        OutputStream created = WriteBehindStream.create(root.resolve(file));
        try {
            applyUmask(root.resolve(file), FsPermission.getFileDefault());
            return created;
        } catch (IOException e) {
            created.close();
            throw e;
        }
    }

    @Override
    public boolean rename(String from, String to) throws IOException {
        try {
            if (isShared()) {
                LocalTree.rename(root, from, to);
            } else {
                Files.move(root.resolve(from), root.resolve(to), ATOMIC_MOVE);
            }
            return true;
        } catch (FileSystemException e) {
            if (e instanceof NoSuchFileException || exists(to)) {
                return false;
            }
            throw e;
        }
    }

    /**
     * Moves the files one by one: a task that has already resolved the folder could still create files in it after a
     * rename.
     */
    @Override
    public void gather(String from, Set<String> names, String to) throws IOException {
        makeFolder(to);
        for (String name : names) {
            Path file = root.resolve(from).resolve(name);
            WriteBehindStream.awaitForced(file);
            Files.move(file, root.resolve(to).resolve(name), ATOMIC_MOVE);
        }
    }

    @Override
    public List<Entry> listDurable(String folder) throws IOException {
        return listDurable(folder, true);
    }

    /** @param mayFork whether many folders are forced at once, since each waits for the disk */
    private List<Entry> listDurable(String folder, boolean mayFork) throws IOException {
        List<Entry> entries = list(folder).orElseThrow(() -> new NoSuchFileException(folder));
        List<Entry> files = new ArrayList<>();
        if (mayFork && entries.stream().filter(Entry::folder).count() > MAX_SERIAL_FOLDERS) {
            Concurrently.map(entries, entry -> listDurable(folder, entry, false))
                    .forEach(files::addAll);
        } else {
            for (Entry entry : entries) {
                files.addAll(listDurable(folder, entry, mayFork));
            }
        }
        force(folder);
        return files;
    }

    private List<Entry> listDurable(String folder, Entry entry, boolean mayFork) throws IOException {
        if (entry.folder()) {
            return listDurable(folder + "/" + entry.name(), mayFork).stream()
                    .map(inner -> inner.in(entry.name()))
                    .toList();
        }
        WriteBehindStream.awaitForced(root.resolve(folder).resolve(entry.name()));
        return List.of(entry);
    }

    @Override
    public void force(String path) throws IOException {
        WriteBehindStream.awaitForced(root.resolve(path));
        force(root.resolve(path));
    }

    @Override
    public void delete(String path) throws IOException {
        LocalTree.delete(root, path);
    }

    @Override
    public void deleteIfEmpty(String folder) throws IOException {
        LocalTree.deleteIfEmpty(root, folder);
    }

    @Override
    public void requireDeletable(String folder) throws IOException {
        DeletePermission.require(root.resolve(folder));
    }

    @Override
    public Closeable lease(String file) throws IOException {
        return LocalLease.take(root.resolve(file));
    }

    @Override
    public boolean deleteIfExpired(String lease) throws IOException {
        return LocalLease.deleteIfExpired(root.resolve(lease), this::patience);
    }

    /** Whether other users may rename all that is in the root, and so may swap any folder in it for a link. */
    private boolean isShared() throws IOException {
        int mode = (int) Files.getAttribute(root, MODE);
        return (mode & WRITABLE_BY_OTHERS) != 0 && (mode & STICKY) == 0;
    }

    private void applyUmask(Path created, FsPermission widest) throws IOException {
        if (LocalUmask.of(hadoop()).isPresent()) {
            FsPermission umask = FsPermission.getUMask(hadoop());
            int inherited = (int) Files.getAttribute(created, MODE) & SET_GROUP_ID;
            Files.setAttribute(
                    created, MODE, inherited | widest.applyUMask(umask).toShort());
        }
    }

    private void makeDurably(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            makeDurably(folder.getParent());
            try {
                applyUmask(Files.createDirectory(folder), FsPermission.getDirDefault());
            } catch (FileAlreadyExistsException byAnotherJob) {
                if (!Files.isDirectory(folder)) {
                    throw byAnotherJob;
                }
            }
            force(folder.getParent());
        }
    }

    private void force(Path path) throws IOException {
        try (FileChannel channel = LocalFiles.open(path, patience(), READ)) {
            channel.force(true);
        }
    }

    /** This process's user id. Java's own class for that gives 0 for a user who has no name, as in many containers. */
    private static Object user() throws IOException {
        Path self = Path.of("/proc/self");
        return Files.exists(self) ? Files.getAttribute(self, OWNER) : (Object) (int) new UnixSystem().getUid();
    }

    /** Whether this is a named pipe or a device, whose opening or reading may never end. */
    private static boolean isSpecial(Path path) {
        return Files.exists(path) && !Files.isRegularFile(path) && !Files.isDirectory(path);
    }

    private static String nameOf(Path path) {
        return path.getFileName().toString();
    }

    /** As paths, because a name that the locale cannot spell does not survive being made a string. */
    private static Optional<List<Path>> childrenOf(Path folder) throws IOException {
        try (DirectoryStream<Path> children = Files.newDirectoryStream(LocalFiles.onlyAsFolder(folder))) {
            List<Path> found = new ArrayList<>();
            children.forEach(found::add);
            return Optional.of(found);
        } catch (NoSuchFileException | NotDirectoryException e) {
            return Optional.empty();
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
    }

    /** Unlike {@link Files#exists}, never takes an I/O error for absence. */
    private static Optional<BasicFileAttributes> attributes(Path path) throws IOException {
        try {
            return Optional.of(Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        }
    }
}
