package io.evenjoin.cluster.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import io.evenjoin.cluster.layout.Cluster;
import io.evenjoin.cluster.layout.LocalCluster;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.cluster.layout.Role;
import io.evenjoin.cluster.layout.TestSecret;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Coordinator A catches up from B and C, whose stores are made by hand. */
class CatchUpTest {
    private static final String FILLER = "\u00ff".repeat(100);
    private static final long ROLL_MILLIS = 20;

    private final List<HttpServer> servers = new ArrayList<>();
    private Coordinator a;
    private Coordinator b;
    private Coordinator c;

    @BeforeEach
    void layOut(@TempDir Path folder) throws IOException {
        List<String> hosts = Stream.of(1, 2, 3)
                .map(number -> LocalCluster.subnetFor(folder) + "." + number)
                .toList();
        Cluster cluster = new Cluster(hosts, Cluster.DEFAULT_FIRST_PORT, 3, TestSecret.in(folder));
        List<Coordinator> all = hosts.stream()
                .map(host -> new Coordinator(
                        new Node(Role.COORDINATOR, host, cluster), new NodeFolder(folder.resolve(host))))
                .toList();
        a = all.get(0);
        b = all.get(1);
        c = all.get(2);
    }

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void anOldDiskGetsBackWhatOnlyOneOtherHas() throws IOException {
        a.promised(1).writing(1, 1, "w");
        b.promised(1).writing(1, 1, "w");
        c.promised(1).writing(1, 1, "wx");

        assertThat(catchUpFrom(b, c)).isEmpty();
        assertThat(a.journal(open(1))).startsWith("wx");
    }

    @Test
    void anEmptyDiskLearnsSinceWhenTokensCount() throws IOException {
        String note = NodeFolder.markInSecretSince(a.node().cluster().secret()) + 17;
        b.promised(1).writing(1, 1, "w");
        c.promised(1).writing(1, 1, "w");
        noteSecretSince(c, note);

        assertThat(catchUpFrom(b, c)).isEmpty();
        assertThat(a.folder().secretSince()).hasContent(note);
    }

    @Test
    void soDoesADiskFromBeforeTheSecretChanged() throws IOException {
        noteSecretSince(a, "earlier 5");
        noteSecretSince(b, "earlier 6");
        a.promised(1).writing(1, 1, "w");

        anEmptyDiskLearnsSinceWhenTokensCount();
    }

    private static void noteSecretSince(Coordinator coordinator, String note) throws IOException {
        Files.createDirectories(coordinator.folder().secretSince().getParent());
        Files.writeString(coordinator.folder().secretSince(), note);
    }

    @Test
    void waitsForBothOthers() throws IOException {
        a.promised(1).writing(1, 1, "w");
        b.promised(1).writing(1, 1, "w");
        serve(b);

        assertThat(attempt(b, c)).get().asString().contains(c.host() + " does not answer", "--lost " + c.host());
        assertThat(attempt(b)).isEmpty();
    }

    @Test
    void aLaterEpochBeatsALongerSegment() throws IOException {
        a.promised(1).writing(1, 1, "never saved");
        b.promised(2).writing(1, 2, "y");
        c.promised(1).writing(1, 1, "never");

        assertThat(catchUpFrom(b, c)).isEmpty();
        assertThat(a.journal(open(1))).startsWith("y");
        assertThat(a.journal("last-writer-epoch")).isEqualTo("2");
    }

    @Test
    void anAcceptedRecoveryBeatsALongerSegment() throws IOException {
        b.promised(2).writing(1, 1, "w").holding("paxos/1", "\u0001\u00fe\nacceptedInEpoch: 2\n");
        c.promised(1).writing(1, 1, "wx");

        assertThat(catchUpFrom(b, c)).isEmpty();
        assertThat(a.journal(open(1))).isEqualTo("w" + FILLER);
    }

    @Test
    void keepsItsOwnReplicaIfMostRecentButTakesTheHighestPromise() throws IOException {
        a.promised(1).writing(1, 1, "wx");
        b.promised(5).writing(1, 1, "w");
        c.promised(1).writing(1, 1, "w");

        assertThat(catchUpFrom(b, c)).isEmpty();
        assertThat(a.journal(open(1))).startsWith("wx");
        assertThat(a.journal("last-promised-epoch")).isEqualTo("5\n");
    }

    @Test
    void anEmptyDiskGetsEveryFinishedSegmentAndTheNewestCheckpoint() throws IOException {
        b.promised(1).holding(finished(1, 4), "first").checkpointed(4);
        c.promised(1).holding(finished(5, 9), "second").writing(10, 1, "z").checkpointed(0);

        assertThat(catchUpFrom(b, c)).isEmpty();
        assertThat(StoreDirectory.JOURNAL.list(a.folder()).files()).contains(finished(1, 4), finished(5, 9), open(10));
        assertThat(StoreDirectory.NAMES.list(a.folder()).files()).containsExactly(checkpoint(4));
    }

    @Test
    void anOpenSegmentThatWasFinishedElsewhereIsNeitherKeptNorCopied() throws IOException {
        a.promised(1).writing(1, 1, "w").holding(finished(1, 4), "wxyz").writing(5, 1, "z");
        b.promised(1).writing(1, 1, "w").writing(5, 1, "z");
        assertThat(catchUpFrom(b)).isEmpty();
        assertThat(StoreDirectory.JOURNAL.list(a.folder()).files())
                .contains(finished(1, 4), open(5))
                .doesNotContain(open(1));

        b.writing(5, 1, "zz");
        assertThat(attempt(b)).isEmpty();
        assertThat(StoreDirectory.JOURNAL.list(a.folder()).files())
                .contains(finished(1, 4), open(5))
                .doesNotContain(open(1));
    }

    /** A real journal starts a segment every 5 s, and keeps some hundreds. */
    @Test
    void oneAttemptIsEnoughWhileTheJournalRollsAndIsPurged() throws Exception {
        int kept = 100;
        b.promised(1).checkpointed(0).writing(1, 1, "1");
        AtomicLong segment = new AtomicLong(1);
        while (segment.get() <= kept) {
            b.rolled(segment.getAndIncrement());
        }
        AtomicBoolean done = new AtomicBoolean();
        FutureTask<Void> journal = new FutureTask<>(() -> {
            while (!done.get()) {
                long finished = segment.getAndIncrement();
                b.rolled(finished);
                Files.delete(StoreDirectory.JOURNAL.in(b.folder()).resolve(finished(finished - kept, finished - kept)));
                Thread.sleep(ROLL_MILLIS);
            }
            return null;
        });
        new Thread(journal).start();
        try {
            assertThat(catchUpFrom(b)).isEmpty();
        } finally {
            done.set(true);
            journal.get();
        }

        long last = StoreDirectory.JOURNAL.list(a.folder()).progress()[0];
        assertThat(last).isGreaterThan(kept);
        for (long first = segment.get() - kept; first < last; first++) {
            assertThat(a.journal(finished(first, first))).startsWith(first + "\u00ff");
        }
    }

    @Test
    void aSnapshotOutlastsTheRenamingOfItsFiles() throws IOException {
        b.promised(1).writing(1, 1, "w");
        ByteArrayOutputStream zip = new ByteArrayOutputStream();
        try (DirectorySnapshot snapshot =
                DirectorySnapshot.of(StoreDirectory.JOURNAL, StoreDirectory.JOURNAL.in(b.folder()))) {
            b.rolled(1);
            snapshot.zipTo(zip);
        }

        assertThat(zip.toString(ISO_8859_1)).contains(open(1)).doesNotContain(open(2));
    }

    /** A dangling link is listed but cannot be opened, like a file that was just renamed. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aSnapshotOfFilesThatNeverSettleFails() throws IOException {
        b.promised(1);
        Path journal = StoreDirectory.JOURNAL.in(b.folder());
        Files.createSymbolicLink(journal.resolve(open(1)), journal.resolve("missing"));

        assertThatIOException()
                .isThrownBy(() -> DirectorySnapshot.of(StoreDirectory.JOURNAL, journal))
                .withMessageContaining("keep changing");
    }

    @Test
    void aReplacementThatWasCutShortIsUndone() throws IOException {
        a.promised(1).writing(1, 1, "wx");
        b.promised(1).writing(1, 1, "w");
        Path journal = StoreDirectory.JOURNAL.in(a.folder());
        Files.move(journal, journal.resolveSibling("replaced"));

        assertThat(catchUpFrom(b)).isEmpty();
        assertThat(a.journal(open(1))).startsWith("wx");
    }

    @Test
    void aPeerThatIsReplacingItsJournalIsNotTakenForEmpty() throws IOException {
        a.promised(1).writing(1, 1, "w");
        b.promised(1).writing(1, 1, "wx");
        c.promised(1).writing(1, 1, "w");
        Path journal = StoreDirectory.JOURNAL.in(b.folder());
        Path aside = Files.move(journal, journal.resolveSibling("replaced"));

        assertThat(catchUpFrom(b, c)).isPresent();

        Files.move(aside, journal);
        assertThat(attempt(b, c)).isEmpty();
        assertThat(a.journal(open(1))).startsWith("wx");
    }

    @Test
    void aSnapshotFailsIfItsJournalIsReplacedMeanwhile() throws IOException {
        b.promised(1).holding(finished(1, 4), "first");
        Path journal = StoreDirectory.JOURNAL.in(b.folder());

        try (DirectorySnapshot snapshot = DirectorySnapshot.of(StoreDirectory.JOURNAL, journal)) {
            Files.move(journal, journal.resolveSibling("replaced"));
            assertThatIOException().isThrownBy(() -> snapshot.zipTo(new ByteArrayOutputStream()));
        }
    }

    @Test
    void aPeerThatWasDeclaredLostCountsWhenItAnswers() throws IOException {
        a.promised(1).writing(1, 1, "w");
        b.promised(1).writing(1, 1, "w");
        c.promised(1).writing(1, 1, "wx");
        serve(b);
        serve(c);

        assertThat(attempt(b)).isEmpty();

        assertThat(a.journal(open(1))).startsWith("wx");
    }

    @Test
    void twoEmptyDisksFollowANewStoreButNotAUsedOne() throws IOException {
        b.promised(1);
        assertThat(catchUpFrom(b, c)).get().asString().contains("two disks are empty");

        b.promised(0).checkpointed(0);
        assertThat(attempt(b, c)).isEmpty();
        assertThat(StoreDirectory.NAMES.list(a.folder()).files()).containsExactly(checkpoint(0));
    }

    @Test
    void aNameNodeThatHasEndedGetsTheCheckpointOfOnePeerAndTheRunningJournalIsLeftAlone() throws IOException {
        a.promised(1).writing(1, 1, "w").checkpointed(0);
        c.promised(2).writing(900, 2, "z").checkpointed(800);
        serve(c);

        new CatchUp(a.node(), a.folder(), List.of(b.host(), c.host())).takeNewestCheckpoint(line -> {});

        assertThat(StoreDirectory.NAMES.list(a.folder()).files()).contains(checkpoint(800));
        assertThat(a.journal(open(1))).startsWith("w");
    }

    @Test
    void threeEmptyDisksNeverStart() throws IOException {
        assertThat(catchUpFrom(b, c)).get().asString().contains("no coordinator holds a store");
        assertThat(a.folder().store()).doesNotExist();
    }

    @Test
    void anotherClustersStoreIsNeverReplaced() throws IOException {
        a.promised(1).writing(1, 1, "ours").holding("VERSION", "clusterID=another");
        b.promised(2).writing(1, 2, "theirs");
        c.promised(2).writing(1, 2, "theirs");

        assertThat(catchUpFrom(b, c)).get().asString().contains("different clusters");
        assertThat(a.journal(open(1))).startsWith("ours");
    }

    private Optional<String> catchUpFrom(Coordinator... peers) throws IOException {
        for (Coordinator peer : peers) {
            serve(peer);
        }
        return attempt(peers);
    }

    private void serve(Coordinator peer) throws IOException {
        servers.add(StoreServer.start(peer.node(), peer.folder()));
    }

    private Optional<String> attempt(Coordinator... peers) {
        return new CatchUp(
                        a.node(),
                        a.folder(),
                        Stream.of(peers).map(Coordinator::host).toList())
                .attempt();
    }

    private static String open(long first) {
        return "edits_inprogress_%019d".formatted(first);
    }

    private static String finished(long first, long last) {
        return "edits_%019d-%019d".formatted(first, last);
    }

    private static String checkpoint(long last) {
        return "fsimage_%019d".formatted(last);
    }

    private record Coordinator(Node node, NodeFolder folder) {
        String host() {
            return node.host();
        }

        Coordinator promised(long epoch) throws IOException {
            return holding("VERSION", "clusterID=one").holding("last-promised-epoch", Long.toString(epoch));
        }

        Coordinator writing(long first, long epoch, String changes) throws IOException {
            String filled = changes + FILLER.substring(changes.length() - 1);
            return holding(open(first), filled).holding("last-writer-epoch", Long.toString(epoch));
        }

        /** Finishes a segment of one change, and opens the next. */
        void rolled(long first) throws IOException {
            Path journal = StoreDirectory.JOURNAL.in(folder);
            Files.move(journal.resolve(open(first)), journal.resolve(finished(first, first)));
            Path next = Files.writeString(journal.resolve("next"), first + 1 + FILLER, ISO_8859_1);
            Files.move(next, journal.resolve(open(first + 1)));
        }

        Coordinator holding(String file, String content) throws IOException {
            return write(StoreDirectory.JOURNAL.in(folder).resolve(file), content);
        }

        Coordinator checkpointed(long last) throws IOException {
            return write(StoreDirectory.NAMES.in(folder).resolve(checkpoint(last)), "names");
        }

        String journal(String file) throws IOException {
            return Files.readString(StoreDirectory.JOURNAL.in(folder).resolve(file), ISO_8859_1);
        }

        private Coordinator write(Path file, String content) throws IOException {
            Files.createDirectories(file.getParent());
            Files.writeString(file, content, ISO_8859_1);
            return this;
        }
    }
}
