package io.evenjoin.cluster.client;

import io.evenjoin.cluster.layout.Leaders.Master;
import io.evenjoin.cluster.layout.Leaders.NameNode;
import io.evenjoin.cluster.layout.PollTimer;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.Quorum;
import io.evenjoin.spark.settings.Setting;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.commons.lang3.function.Failable;

/**
 * Checks a command's {@link Quorum} against what the coordinators report, until its job monitors
 * take over. No worker is of use without an active master and name node, so all the waits share one
 * timeout, and throw when it expires.
 */
record QuorumWait(ClusterFolder folder, Quorum quorum, Duration timeout) {
    /**
     * Workers lost this recently still count towards the cluster's size, so that a command fails
     * alike just before and just after a loss.
     */
    private static final Duration JUST_LOST = Duration.ofMinutes(1);

    static QuorumWait of(ClusterFolder folder, Map<String, String> userSettings) {
        Duration timeout = Duration.ofSeconds(Setting.TIMEOUT_SECONDS.number(userSettings));
        // A job that asks for only part of the cluster does not need a majority of the workers.
        long fewest = userSettings.containsKey("spark.cores.max") ? 1 : 0;
        Quorum quorum = new Quorum(minWorkers(userSettings).orElse(fewest), timeout);
        quorum.expect(folder.client().cluster().minCopies());
        return new QuorumWait(folder, quorum, timeout);
    }

    /** Waits for a name node that takes writes. */
    NameNode awaitNameNode() {
        NameNode nameNode = awaitSettledNameNode();
        folder.requireCurrent(nameNode);
        if (!nameNode.takesWrites()) {
            throw unavailable("no active name node with enough data nodes");
        }
        return nameNode;
    }

    /** The number of workers with which the user lets a command go on, if that is not a majority. */
    static OptionalLong minWorkers(Map<String, String> userSettings) {
        long asked = Quorum.minWorkers(Setting.MIN_WORKERS.given(userSettings).orElse(Quorum.MAJORITY));
        return asked > 0 ? OptionalLong.of(asked) : OptionalLong.empty();
    }

    /** Waits until the name node takes writes, or for as long as it may come to. If it does not, it still serves reads. */
    NameNode awaitSettledNameNode() {
        for (PollTimer timer = PollTimer.endless(); ; timer.pause()) {
            Optional<NameNode> nameNode = folder.leaders().nameNode();
            if (nameNode.filter(active -> active.takesWrites() || active.isOutdated())
                            .isPresent()
                    || quorum.check(0).isPresent()) {
                Failable.run(folder::requireOwnAddresses);
                return nameNode.orElseThrow(() -> unavailable("no active name node with enough data nodes"));
            }
        }
    }

    /** The active master, if it has enough workers. */
    Optional<Master> master() {
        Optional<Master> master = folder.leaders().master();
        master.ifPresent(active -> quorum.expect(active.recentWorkers(JUST_LOST)));
        int workers = master.map(active -> active.workers().size()).orElse(0);
        quorum.check(workers).ifPresent(tooFew -> {
            throw master.isPresent() ? tooFew : unavailable("no active master");
        });
        return master.filter(active -> quorum.isMetBy(workers));
    }

    private EvenJoinException unavailable(String lack) {
        return new EvenJoinException(
                ErrorCode.TOO_FEW_MACHINES,
                "The cluster of " + folder.path() + " has had " + lack + " for " + timeout.toSeconds() + " s.",
                "See `evenjoin cluster status --cluster " + folder.path() + "`, and start the nodes that are down.");
    }
}
