package io.evenjoin.cluster.store;

import io.evenjoin.cluster.layout.Http;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.cluster.layout.Port;
import io.evenjoin.cluster.layout.SafeFiles;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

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
 * ever confirmed. The others go on meanwhile, which does no harm: what they send is only ever further on than what
 * they listed.
 */
public final class CatchUp {
    private static final long RETRY_MILLIS = 500;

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
                Merge.undoIfUnfinished(part.in(folder));
            }
            Map<String, Inventory> inventories = inventories();
            Optional<String> obstacle = obstacle(inventories);
            if (obstacle.isEmpty()) {
                for (Part part : Part.values()) {
                    Map<String, Listing> listings = new LinkedHashMap<>();
                    inventories.forEach((host, inventory) ->
                            listings.put(host, inventory.parts().get(part)));
                    new Merge(node, folder, part, listings).apply();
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
            try (InputStream json =
                    Http.open(node.cluster().address(peer, Port.CATCH_UP), StoreServer.INVENTORY_PATH)) {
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
}
