package io.evenjoin.cluster.layout;

import static io.evenjoin.core.error.ErrorCode.BAD_OPTION;

import io.evenjoin.core.error.EvenJoinException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The configuration that all nodes of a cluster share.
 *
 * @param copies the HDFS replication factor
 * @param secretFile null only in a folder that 0.2.0 has written
 */
public record Cluster(List<String> coordinators, int firstPort, int copies, String secretFile) {
    public static final int DEFAULT_FIRST_PORT = 7000;
    public static final int DEFAULT_COPIES = 3;
    public static final String NAME_SERVICE = "evenjoin";

    private static final int MAX_FIRST_PORT = 65_536 - Port.COUNT;

    public Cluster {
        if ((coordinators.size() != 1 && coordinators.size() != 3)
                || Set.copyOf(coordinators).size() != coordinators.size()) {
            throw new EvenJoinException(
                    BAD_OPTION, "--coordinators is " + coordinators + ".", "Name one host, or three different ones.");
        }
        if (firstPort < 1 || firstPort > MAX_FIRST_PORT) {
            throw new EvenJoinException(
                    BAD_OPTION, "--port is " + firstPort + ".", "Give a port from 1 to " + MAX_FIRST_PORT + ".");
        }
        if (copies < 1) {
            throw new EvenJoinException(BAD_OPTION, "--copies is " + copies + ".", "Give 1 or more; 3 is usual.");
        }
    }

    public boolean hasStandbys() {
        return coordinators.size() > 1;
    }

    /** The fewest replicas with which a file can be written. */
    public int minCopies() {
        return Math.min(2, copies);
    }

    /**
     * On how many of so many workers a commit wants each block: on more than any minority. A cluster that keeps too few
     * copies for that would gain no promise by waiting for them all.
     */
    public int copiesAtCommit(int workers) {
        int moreThanAMinority = (workers + 1) / 2;
        return moreThanAMinority <= copies ? Math.max(minCopies(), moreThanAMinority) : minCopies();
    }

    public int port(Port port) {
        return firstPort + port.ordinal();
    }

    public String address(String host, Port port) {
        return host + ":" + port(port);
    }

    public String coordinatorsAt(Port port, String separator) {
        return coordinators.stream().map(host -> address(host, port)).collect(Collectors.joining(separator));
    }

    public String masterUrl() {
        return "spark://" + coordinatorsAt(Port.MASTER, ",");
    }

    public Secret secret() {
        if (secretFile == null) {
            throw new EvenJoinException(
                    BAD_OPTION,
                    "This folder was written by an earlier version, for a cluster without a secret.",
                    "Run its `evenjoin node` command again.");
        }
        return Secret.read(Path.of(secretFile));
    }
}
