package io.evenjoin.cluster.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.evenjoin.cluster.layout.Http;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.cluster.layout.Port;
import io.evenjoin.cluster.layout.SafeFiles;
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
 * Replaces our copy of one part by the one that is furthest on, with everyone's sealed files and the highest promise.
 * The listings say only whom to ask. No file is asked for by name, since it may have another by then.
 *
 * @param listings by host, our own first, so that it wins a tie
 */
record Merge(Node node, NodeFolder folder, Part part, Map<String, Listing> listings) {
    private static final String REPLACED = "replaced";

    static void undoIfUnfinished(Path current) throws IOException {
        if (!Files.exists(current) && Files.exists(current.resolveSibling(REPLACED))) {
            Files.move(current.resolveSibling(REPLACED), current, ATOMIC_MOVE);
        }
    }

    void apply() throws IOException {
        if (isOursComplete()) {
            return;
        }
        FileUtils.deleteDirectory(staged().toFile());
        Files.createDirectories(staged());
        take(furthest(), file -> true);
        Predicate<String> lacking = file -> part.isSealed(file) && !Files.exists(staged().resolve(file));
        for (String host : listings.keySet()) {
            if (listings.get(host).files().stream().anyMatch(lacking)) {
                take(host, lacking);
            }
        }
        List<String> files = part.files(staged());
        for (String file : files.stream().filter(part.supersededAmong(files)).toList()) {
            Files.delete(staged().resolve(file));
        }
        if (part.promiseFile().isPresent()) {
            long promise = Math.max(highestPromise(), part.promise(staged()));
            SafeFiles.write(staged().resolve(part.promiseFile().get()), promise + "\n");
        }
        replace(part.in(folder));
    }

    /** Then nothing is written, so that a node can restart on a full disk. */
    private boolean isOursComplete() {
        Listing own = listings.get(node.host());
        return furthest().equals(node.host())
                && own.promise() == highestPromise()
                && own.files().stream().noneMatch(part.supersededAmong(own.files()))
                && listings.values().stream()
                        .flatMap(listing -> listing.files().stream())
                        .filter(part::isSealed)
                        .allMatch(own.files()::contains);
    }

    private String furthest() {
        return listings.keySet().stream()
                .reduce((best, host) -> listings.get(host).isAheadOf(listings.get(best)) ? host : best)
                .orElseThrow();
    }

    private long highestPromise() {
        return listings.values().stream().mapToLong(Listing::promise).max().orElseThrow();
    }

    private void take(String host, Predicate<String> wanted) throws IOException {
        if (!host.equals(node.host())) {
            download(host, wanted);
            return;
        }
        for (String file : listings.get(host).files().stream().filter(wanted).toList()) {
            Files.createLink(target(file), part.in(folder).resolve(file));
        }
    }

    private void download(String host, Predicate<String> wanted) throws IOException {
        String address = node.cluster().address(host, Port.CATCH_UP);
        try (ZipInputStream zip = new ZipInputStream(Http.open(address, StoreServer.path(part)))) {
            for (ZipEntry file = zip.getNextEntry(); file != null; file = zip.getNextEntry()) {
                if (!part.isCopied(file.getName())) {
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
        if (Files.exists(current)) {
            Files.move(current, replaced, ATOMIC_MOVE);
        }
        SafeFiles.publish(staged(), current);
        FileUtils.deleteDirectory(replaced.toFile());
    }

    private Path target(String file) throws IOException {
        Path target = staged().resolve(file);
        Files.createDirectories(target.getParent());
        return target;
    }

    private Path staged() {
        return part.in(folder).resolveSibling("staged");
    }
}
