package io.evenjoin.cluster.client;

import io.evenjoin.cluster.layout.Leaders.Master;
import io.evenjoin.cluster.layout.Leaders.NameNode;
import io.evenjoin.cluster.layout.Patience;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.Quorum;
import io.evenjoin.spark.settings.Setting;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps a command's {@link Quorum} from what the coordinators say, until its jobs' watchdogs take over. While a
 * coordinator is missing, no worker is of any use, so every wait here runs on that one clock, and throws once it is out.
 */
record Vigil(ClusterFolder folder, Quorum quorum, Duration patience) {
    /** A command that comes this soon after a loss is owed the same answer as one that came just before. */
    private static final Duration JUST_LOST = Duration.ofMinutes(1);

    static Vigil over(ClusterFolder folder, Map<String, String> usersSettings) {
        Duration patience = Duration.ofSeconds(Setting.TIMEOUT_SECONDS.number(usersSettings));
        // A job that asks for only part of the cluster has no use for a majority of it.
        long fewest = usersSettings.containsKey("spark.cores.max") ? 1 : 0;
        long asked = Quorum.minWorkers(Setting.MIN_WORKERS.given(usersSettings).orElse(Quorum.MAJORITY));
        Quorum quorum = new Quorum(Math.max(fewest, asked), patience);
        quorum.expect(folder.client().cluster().minCopies());
        return new Vigil(folder, quorum, patience);
    }

    void awaitNameNode() {
        Patience pace = Patience.endless();
        while (folder.leaders().nameNode().filter(NameNode::takesWrites).isEmpty()) {
            if (quorum.check(0).isPresent()) {
                throw unavailable("no active name node with enough data nodes");
            }
            pace.pause();
        }
    }

    /** The active master, if it has enough workers. */
    Optional<Master> master() {
        Optional<Master> master = folder.leaders().master();
        master.ifPresent(active -> quorum.expect(active.workersOfLate(JUST_LOST)));
        int workers = master.map(active -> active.workers().size()).orElse(0);
        quorum.check(workers).ifPresent(tooFew -> {
            throw master.isPresent() ? tooFew : unavailable("no active master");
        });
        return master.filter(active -> quorum.isMetBy(workers));
    }

    private EvenJoinException unavailable(String lack) {
        return new EvenJoinException(
                ErrorCode.TOO_FEW_MACHINES,
                "The cluster of " + folder.path() + " has had " + lack + " for " + patience.toSeconds() + " s.",
                "See `evenjoin cluster status --cluster " + folder.path() + "`, and start the nodes that are down.");
    }
}
