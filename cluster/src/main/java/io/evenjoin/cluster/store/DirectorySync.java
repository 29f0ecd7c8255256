package io.evenjoin.cluster.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.evenjoin.cluster.layout.AtomicFiles;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.NodeFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.apache.commons.io.FileUtils;

/**
 * Replaces our replica of one directory by the most recent one, with everyone's sealed files and
 * the highest promised epoch. The listings only decide whom to ask: no file is requested by name,
 * because it may have been renamed since.
 *
 * @param listings by host, our own first, so that it wins a tie
 */
record DirectorySync(Node node, NodeFolder folder, StoreDirectory directory, Map<String, DirectoryState> listings) {
    private static final String REPLACED = "replaced";

    /**
     * Whether there is no replica at all. Throws between the two renames of a replacement, since a peer that took us for
     * empty would go on without what only we have.
     */
    static boolean isAbsent(Path current) throws IOException {
        if (!StoreFiles.exists(current) && StoreFiles.exists(current.resolveSibling(REPLACED))) {
            throw new IOException(current + " is being replaced.");
        }
        // Looks again, because a replacement may have ended between the two checks above.
        return !StoreFiles.exists(current);
    }

    static void undoIfUnfinished(Path current) throws IOException {
        if (!StoreFiles.exists(current) && StoreFiles.exists(current.resolveSibling(REPLACED))) {
            Files.move(current.resolveSibling(REPLACED), current, ATOMIC_MOVE);
        }
    }

    void apply() throws IOException {
        if (isOursComplete()) {
            return;
        }
        FileUtils.deleteDirectory(staged().toFile());
        Files.createDirectories(staged());
        take(mostRecent(), file -> true);
        Predicate<String> lacking = file -> directory.isSealed(file) && !Files.exists(staged().resolve(file));
        for (String host : listings.keySet()) {
            if (listings.get(host).files().stream().anyMatch(lacking)) {
                take(host, lacking);
            }
        }
        List<String> files = directory.files(staged());
        for (String file :
                files.stream().filter(directory.supersededAmong(files)).toList()) {
            Files.delete(staged().resolve(file));
        }
        if (directory.promiseFile().isPresent()) {
            long promise = Math.max(highestPromise(), directory.promise(staged()));
            AtomicFiles.write(staged().resolve(directory.promiseFile().get()), promise + "\n");
        }
        replace(directory.in(folder));
    }

    /**
     * Whether our replica lacks nothing. Then nothing is written, so that a node can restart on a
     * full disk.
     */
    private boolean isOursComplete() {
        DirectoryState own = listings.get(node.host());
        return mostRecent().equals(node.host())
                && own.promise() == highestPromise()
                && own.files().stream().noneMatch(directory.supersededAmong(own.files()))
                && listings.values().stream()
                        .flatMap(listing -> listing.files().stream())
                        .filter(directory::isSealed)
                        .allMatch(own.files()::contains);
    }

    private String mostRecent() {
        return listings.keySet().stream()
                .reduce((best, host) -> listings.get(host).isAheadOf(listings.get(best)) ? host : best)
                .orElseThrow();
    }

    private long highestPromise() {
        return listings.values().stream()
                .mapToLong(DirectoryState::promise)
                .max()
                .orElseThrow();
    }

    private void take(String host, Predicate<String> wanted) throws IOException {
        if (!host.equals(node.host())) {
            download(host, wanted);
            return;
        }
        for (String file : listings.get(host).files().stream().filter(wanted).toList()) {
            Files.createLink(target(file), directory.in(folder).resolve(file));
        }
    }

    private void download(String host, Predicate<String> wanted) throws IOException {
        try (ZipInputStream zip =
                new ZipInputStream(StoreServer.open(node.cluster(), host, StoreServer.path(directory)))) {
            for (ZipEntry file = zip.getNextEntry(); file != null; file = zip.getNextEntry()) {
                if (!directory.isCopied(file.getName())) {
                    throw new IOException(host + " offers " + file + ", which is no file of a store.");
                }
                if (wanted.test(file.getName())) {
                    Files.copy(zip, target(file.getName()));
                }
            }
        }
    }

    private void replace(Path current) throws IOException {
        Path replaced = current.resolveSibling(REPLACED);
        FileUtils.deleteDirectory(replaced.toFile());
        AtomicFiles.forceAll(staged());
        if (StoreFiles.exists(current)) {
            Files.move(current, replaced, ATOMIC_MOVE);
        }
        Files.move(staged(), current, ATOMIC_MOVE);
        // On an empty disk, the folders above are new too.
        for (Path above = current.getParent(); above.startsWith(folder.root()); above = above.getParent()) {
            AtomicFiles.force(above);
        }
        FileUtils.deleteDirectory(replaced.toFile());
    }

    private Path target(String file) throws IOException {
        Path target = staged().resolve(file);
        Files.createDirectories(target.getParent());
        return target;
    }

    private Path staged() {
        return directory.in(folder).resolveSibling("staged");
    }
}
