package io.evenjoin.cluster.layout;

import static io.evenjoin.core.error.ErrorCode.BAD_OPTION;

import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The configuration that all nodes of a cluster share.
 *
 * @param copies the HDFS replication factor
 * @param secretFile null in a cluster on loopback, which needs no secret
 */
public record Cluster(List<String> coordinators, int firstPort, int copies, String secretFile) {
    public static final int DEFAULT_FIRST_PORT = 7000;
    public static final int DEFAULT_COPIES = 3;
    public static final String NAME_SERVICE = "evenjoin";

    private static final int MAX_FIRST_PORT = 65_536 - Port.COUNT;
    private static final int MIN_SECRET_CHARACTERS = 16;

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

    public Optional<String> secret() {
        return Optional.ofNullable(secretFile).map(Path::of).map(Cluster::readSecret);
    }

    private static String readSecret(Path file) {
        String remedy = "Create one with `head -c 32 /dev/urandom | base64`, and copy it to every machine.";
        try {
            String secret = Files.readString(file).strip();
            if (secret.length() < MIN_SECRET_CHARACTERS) {
                throw new EvenJoinException(
                        BAD_OPTION,
                        "The secret in " + file + " has fewer than " + MIN_SECRET_CHARACTERS + " characters.",
                        remedy);
            }
            return secret;
        } catch (IOException failure) {
            throw new EvenJoinException(BAD_OPTION, "No secret can be read from " + file + ".", remedy, failure);
        }
    }
}
