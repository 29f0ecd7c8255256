package io.evenjoin.storage.commit;

import io.evenjoin.storage.store.Location;
import io.evenjoin.storage.store.Store;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** A folder with the small files of one {@link RunRecord}. Each change is durable when its call returns. */
sealed interface RunFolder {
    /** The folder PARENT/RUNS/RUN, which need not exist. */
    static RunFolder at(Configuration hadoop, Path parent, String runs, String run) throws IOException {
        Path all = Location.child(parent, runs);
        if (!FolderOutput.supports(hadoop, all)) {
            return new OnObjectStore(new CommitterFolder(all.getFileSystem(hadoop), Location.child(all, run)));
        }
        return new OnFileSystem(
                hadoop, Store.at(parent.toUri(), () -> hadoop), Store.at(all.toUri(), () -> hadoop), all, run);
    }

    Path path();

    List<String> names() throws IOException;

    Optional<byte[]> read(String name) throws IOException;

    void write(String name, byte[] content) throws IOException;

    void rename(String from, String to) throws IOException;

    void delete(String name) throws IOException;

    /** On a local disk or HDFS. In a folder such as /tmp, what another user has made may be forged, and is not used. */
    record OnFileSystem(Configuration hadoop, Store parent, Store runs, Path all, String run) implements RunFolder {
        @Override
        public Path path() {
            return Location.child(all, run);
        }

        @Override
        public List<String> names() throws IOException {
            List<Store.Entry> entries = runs.list(run).orElse(List.of());
            return entries.isEmpty() || !isTrusted()
                    ? List.of()
                    : entries.stream().map(Store.Entry::name).toList();
        }

        @Override
        public Optional<byte[]> read(String name) throws IOException {
            return runs.read(run + "/" + name);
        }

        @Override
        public void write(String name, byte[] content) throws IOException {
            parent.makeRoot();
            if (makeIfAbsent(parent, all.getName())) {
                shareLikeParent();
            }
            if (!isTrusted()) {
                throw new AccessDeniedException(path() + " is another user's");
            }
            makeIfAbsent(runs, run);
            StagedResult.write(runs, run + "/" + name, content);
            runs.force(run + "/" + name);
            runs.force(run);
            runs.force("");
            parent.force("");
        }

        @Override
        public void rename(String from, String to) throws IOException {
            if (runs.rename(run + "/" + from, run + "/" + to)) {
                runs.force(run);
            }
        }

        @Override
        public void delete(String name) throws IOException {
            runs.delete(run + "/" + name);
            runs.force(run);
        }

        private boolean isTrusted() throws IOException {
            return parent.isTrusted(all.getName()) && runs.isTrusted(run);
        }

        /** Whoever may write beside the target may record a run. */
        private void shareLikeParent() throws IOException {
            if (Store.isLocal(parent.root())) {
                Object mode = Files.getAttribute(java.nio.file.Path.of(parent.root()), "unix:mode");
                java.nio.file.Path made = java.nio.file.Path.of(runs.root());
                if (!mode.equals(Files.getAttribute(made, "unix:mode"))) {
                    Files.setAttribute(made, "unix:mode", mode, java.nio.file.LinkOption.NOFOLLOW_LINKS);
                }
            } else {
                FileSystem files = all.getFileSystem(hadoop);
                files.setPermission(all, files.getFileStatus(all.getParent()).getPermission());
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

    record OnObjectStore(CommitterFolder folder) implements RunFolder {
        @Override
        public Path path() {
            return folder.root();
        }

        @Override
        public List<String> names() throws IOException {
            return folder.list(path()).stream()
                    .map(file -> file.getPath().getName())
                    .toList();
        }

        @Override
        public Optional<byte[]> read(String name) throws IOException {
            try (InputStream file = folder.files().open(folder.pathOf(name))) {
                return Optional.of(file.readAllBytes());
            } catch (FileNotFoundException gone) {
                return Optional.empty();
            }
        }

        @Override
        public void write(String name, byte[] content) throws IOException {
            try (OutputStream file = folder.files().create(folder.pathOf(name))) {
                file.write(content);
            }
        }

        @Override
        public void rename(String from, String to) throws IOException {
            Optional<byte[]> content = read(from);
            if (content.isPresent()) {
                write(to, content.get());
                delete(from);
            }
        }

        @Override
        public void delete(String name) throws IOException {
            folder.files().delete(folder.pathOf(name), false);
        }
    }
}
