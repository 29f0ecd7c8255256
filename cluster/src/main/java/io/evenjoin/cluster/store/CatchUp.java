package io.evenjoin.cluster.store;

import io.evenjoin.cluster.layout.AtomicFiles;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.NodeFolder;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.commons.lang3.Strings;

/**
 * Brings a coordinator's metadata up to date before any of its daemons may vote. A change is
 * committed once two of three coordinators have it, which is safe only while no disk loses data:
 *
 * <pre>
 *                                     A        B        C
 *   C is cut off, x is saved          x        x        -
 *   A returns with an old disk        -        x        -
 *   B is away: A and C agree that     -      (away)     -      x never was
 * </pre>
 *
 * <p>A cannot know that its disk is old, nor which of the others has x. So every start waits for
 * both others, and takes the most recent replica of each directory, all sealed files, and the
 * highest promised epoch. That covers all that A ever acknowledged. The others keep running
 * meanwhile, which is harmless: what they send can only be more recent than what they listed.
 */
public final class CatchUp {
    private static final long RETRY_MILLIS = 500;

    private final Node node;
    private final NodeFolder folder;
    private final List<String> peers;

    /** {@code peers} are the other coordinators, except one that the operator has declared lost. */
    public CatchUp(Node node, NodeFolder folder, List<String> peers) {
        this.node = node;
        this.folder = folder;
        this.peers = peers;
    }

    public synchronized void await(Consumer<String> log) throws InterruptedException {
        Optional<String> logged = Optional.empty();
        for (Optional<String> blocker = attempt(); blocker.isPresent(); blocker = attempt()) {
            if (!blocker.equals(logged)) {
                log.accept("Not catching up yet: " + blocker.get());
                logged = blocker;
            }
            Thread.sleep(RETRY_MILLIS);
        }
        log.accept("Caught up with " + String.join(" and ", peers) + ".");
    }

    /** Tries once to catch up, and returns the reason if it cannot. */
    Optional<String> attempt() {
        try {
            for (StoreDirectory directory : StoreDirectory.values()) {
                DirectorySync.undoIfUnfinished(directory.in(folder));
            }
            Map<String, StoreState> states = states();
            Optional<String> blocker = blocker(states);
            if (blocker.isEmpty()) {
                for (StoreDirectory directory : StoreDirectory.values()) {
                    sync(directory, states);
                }
                takeSecretSince(states);
            }
            return blocker;
        } catch (IOException failure) {
            return Optional.of(failure.getMessage());
        }
    }

    /**
     * For a name node that has ended. After a long pause or cut, the journal no longer reaches back to its last
     * checkpoint. A checkpoint carries no vote, so that of any one peer will do.
     */
    public synchronized void takeNewestCheckpoint(Consumer<String> log) {
        for (String peer : node.cluster().coordinators()) {
            try {
                DirectorySync.undoIfUnfinished(StoreDirectory.NAMES.in(folder));
                StoreState own = StoreState.of(folder);
                Optional<StoreState> other = peer.equals(node.host()) ? Optional.empty() : stateOf(peer);
                if (other.isPresent() && other.get().identity().equals(own.identity())) {
                    Map<String, StoreState> states = new LinkedHashMap<>(Map.of(node.host(), own));
                    states.put(peer, other.get());
                    sync(StoreDirectory.NAMES, states);
                }
            } catch (IOException failure) {
                log.accept("No checkpoint was taken from " + peer + ": " + failure.getMessage());
            }
        }
    }

    /** A name node without a note of this secret takes it for new, and refuses the tokens of running programs. */
    private void takeSecretSince(Map<String, StoreState> states) throws IOException {
        String mark = NodeFolder.markInSecretSince(node.cluster().secret());
        Optional<String> note = states.values().stream()
                .map(StoreState::secretSince)
                .filter(text -> Strings.CS.startsWith(text, mark))
                .findFirst();
        if (note.isPresent() && !note.get().equals(states.get(node.host()).secretSince())) {
            Files.createDirectories(folder.secretSince().getParent());
            AtomicFiles.write(folder.secretSince(), note.get());
        }
    }

    private void sync(StoreDirectory directory, Map<String, StoreState> states) throws IOException {
        Map<String, DirectoryState> listings = new LinkedHashMap<>();
        states.forEach((host, state) -> listings.put(host, state.parts().get(directory)));
        new DirectorySync(node, folder, directory, listings).apply();
    }

    /** Each coordinator's state by host. Our own comes first, so that it wins a tie. */
    private Map<String, StoreState> states() throws IOException {
        Map<String, StoreState> states = new LinkedHashMap<>();
        states.put(node.host(), StoreState.of(folder));
        for (String peer : node.cluster().coordinators()) {
            if (!peer.equals(node.host())) {
                stateOf(peer).ifPresent(state -> states.put(peer, state));
            }
        }
        return states;
    }

    /** Empty if the peer was declared lost, and is. The operator may have forgotten to take that option away. */
    private Optional<StoreState> stateOf(String peer) throws IOException {
        try (InputStream json = StoreServer.open(node.cluster(), peer, StoreServer.INVENTORY_PATH)) {
            return Optional.of(AtomicFiles.JSON.readValue(json, StoreState.class));
        } catch (ConnectException | NoRouteToHostException | UnknownHostException | SocketTimeoutException noAnswer) {
            if (!peers.contains(peer)) {
                return Optional.empty();
            }
            throw new IOException(
                    peer + " does not answer. If it is lost for good, start its replacement, or start this"
                            + " coordinator with --lost " + peer + ".",
                    noAnswer);
        } catch (IOException refusal) {
            throw new IOException(
                    peer + " does not describe its store (" + refusal.getMessage()
                            + "). If its disk is dead, stop its node: --lost applies only to one that does not answer.",
                    refusal);
        }
    }

    private static Optional<String> blocker(Map<String, StoreState> states) {
        List<StoreState> stores =
                states.values().stream().filter(StoreState::holdsStore).toList();
        if (stores.isEmpty()) {
            return Optional.of("no coordinator holds a store. If the cluster is new, run `evenjoin node init` on one.");
        }
        if (stores.stream().map(StoreState::identity).distinct().count() > 1) {
            return Optional.of("the coordinators hold different clusters' stores. Empty the folder of the wrong one.");
        }
        if (states.size() - stores.size() > 1 && stores.get(0).wasUsed()) {
            return Optional.of("two disks are empty, and the third may lack the last changes. To go on from it anyway,"
                    + " copy its store folder to one of them.");
        }
        return Optional.empty();
    }
}
