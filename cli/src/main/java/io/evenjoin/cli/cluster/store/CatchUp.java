package io.evenjoin.cli.cluster.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.evenjoin.cli.cluster.layout.Http;
import io.evenjoin.cli.cluster.layout.Node;
import io.evenjoin.cli.cluster.layout.NodeFolder;
import io.evenjoin.cli.cluster.layout.Port;
import io.evenjoin.cli.cluster.layout.SafeFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;

/**
 * Brings a coordinator's store up to date before any of its daemons may vote. A change is saved once two of three have
 * it, which holds only while no disk forgets:
 *
 * <pre>
 *                                     A        B        C
 *   C is cut off, x is saved          x        x        -
 *   A returns with an old disk        -        x        -
 *   B is away: A and C agree that     -      (away)     -      x never was
 * </pre>
 *
 * A cannot know that its disk is old, nor which of the others has x. So every start waits for both others, and takes
 * from them each part's copy that is furthest on, all sealed files, and the highest promise. That is at least what A
 * ever confirmed.
 */
public final class CatchUp {
    private static final long RETRY_MILLIS = 500;
    private static final String REPLACED = "replaced";

    private final Node node;
    private final NodeFolder folder;
    private final List<String> peers;

    /** {@code peers} are the other coordinators, but for one that the operator has declared lost. */
    public CatchUp(Node node, NodeFolder folder, List<String> peers) {
        this.node = node;
        this.folder = folder;
        this.peers = peers;
    }

    public void await(Consumer<String> log) throws InterruptedException {
        Optional<String> told = Optional.empty();
        for (Optional<String> obstacle = attempt(); obstacle.isPresent(); obstacle = attempt()) {
            if (!obstacle.equals(told)) {
                log.accept("Not catching up yet: " + obstacle.get());
                told = obstacle;
            }
            Thread.sleep(RETRY_MILLIS);
        }
        log.accept("Caught up with " + String.join(" and ", peers) + ".");
    }

    /** Catches up, or says what is in the way. */
    Optional<String> attempt() {
        try {
            for (Part part : Part.values()) {
                undoUnfinishedReplacement(part.in(folder));
            }
            Map<String, Inventory> inventories = inventories();
            Optional<String> obstacle = obstacle(inventories);
            if (obstacle.isEmpty()) {
                for (Part part : Part.values()) {
                    Map<String, Listing> listings = new LinkedHashMap<>();
                    inventories.forEach((host, inventory) ->
                            listings.put(host, inventory.parts().get(part)));
                    catchUp(part, listings);
                }
            }
            return obstacle;
        } catch (IOException failure) {
            return Optional.of(failure.getMessage());
        }
    }

    /** Our own comes first, so that it wins a tie. */
    private Map<String, Inventory> inventories() throws IOException {
        Map<String, Inventory> inventories = new LinkedHashMap<>();
        inventories.put(node.host(), Inventory.of(folder));
        for (String peer : peers) {
            try (InputStream json = Http.open(address(peer), StoreServer.INVENTORY_PATH)) {
                inventories.put(peer, SafeFiles.JSON.readValue(json, Inventory.class));
            } catch (IOException silence) {
                throw new IOException(
                        peer + " does not answer. If it is lost for good, start its replacement, or start this"
                                + " coordinator with --lost " + peer + ".",
                        silence);
            }
        }
        return inventories;
    }

    private static Optional<String> obstacle(Map<String, Inventory> inventories) {
        List<Inventory> stores =
                inventories.values().stream().filter(Inventory::holdsStore).toList();
        if (stores.isEmpty()) {
            return Optional.of("no coordinator holds a store. If the cluster is new, run `evenjoin node init` on one.");
        }
        if (stores.stream().map(Inventory::identity).distinct().count() > 1) {
            return Optional.of("the coordinators hold different clusters' stores. Empty the folder of the wrong one.");
        }
        if (inventories.size() - stores.size() > 1 && stores.get(0).wasUsed()) {
            return Optional.of("two disks are empty, and the third may lack the last changes. To go on from it anyway,"
                    + " copy its store folder to one of them.");
        }
        return Optional.empty();
    }

    private void catchUp(Part part, Map<String, Listing> listings) throws IOException {
        Listing own = listings.get(node.host());
        Map<String, String> sources = sources(part, listings);
        long promise =
                listings.values().stream().mapToLong(Listing::promise).max().orElseThrow();
        if (promise == own.promise()
                && sources.equals(own.files().stream().collect(Collectors.toMap(file -> file, file -> node.host())))) {
            return;
        }
        Path staged = part.in(folder).resolveSibling("staged");
        FileUtils.deleteDirectory(staged.toFile());
        // Open files first: the journal renames its open segment sooner than a long history of sealed ones is copied.
        for (String file : sources.keySet().stream()
                .sorted(Comparator.comparing(part::isSealed))
                .toList()) {
            fetch(part, file, sources.get(file), staged.resolve(file));
        }
        if (part.promiseFile().isPresent()) {
            SafeFiles.write(staged.resolve(part.promiseFile().get()), promise + "\n");
        }
        replace(part.in(folder), staged);
    }

    /** Which host each file comes from. */
    private Map<String, String> sources(Part part, Map<String, Listing> listings) {
        Map<String, String> sources = new LinkedHashMap<>();
        listings.forEach((host, listing) ->
                listing.files().stream().filter(part::isSealed).forEach(file -> sources.putIfAbsent(file, host)));
        String furthest = listings.keySet().stream()
                .reduce((best, host) -> listings.get(host).isAheadOf(listings.get(best)) ? host : best)
                .orElseThrow();
        listings.get(furthest).files().forEach(file -> sources.putIfAbsent(file, furthest));
        sources.keySet().removeIf(part.supersededAmong(sources.keySet()));
        return sources;
    }

    private void fetch(Part part, String file, String host, Path target) throws IOException {
        if (!part.isCopied(file)) {
            throw new IOException(host + " offers " + file + ", which is no file of a store.");
        }
        Files.createDirectories(target.getParent());
        if (host.equals(node.host())) {
            Files.createLink(target, part.in(folder).resolve(file));
            return;
        }
        try (InputStream bytes = Http.open(address(host), StoreServer.path(part, file))) {
            Files.copy(bytes, target);
        }
    }

    private static void replace(Path current, Path staged) throws IOException {
        Path replaced = current.resolveSibling(REPLACED);
        FileUtils.deleteDirectory(replaced.toFile());
        if (Files.exists(current)) {
            Files.move(current, replaced, ATOMIC_MOVE);
        }
        SafeFiles.publish(staged, current);
        FileUtils.deleteDirectory(replaced.toFile());
    }

    private static void undoUnfinishedReplacement(Path current) throws IOException {
        if (!Files.exists(current) && Files.exists(current.resolveSibling(REPLACED))) {
            Files.move(current.resolveSibling(REPLACED), current, ATOMIC_MOVE);
        }
    }

    private String address(String host) {
        return node.cluster().address(host, Port.CATCH_UP);
    }
}
