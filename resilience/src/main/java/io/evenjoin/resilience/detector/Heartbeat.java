package io.evenjoin.resilience.detector;

import io.evenjoin.resilience.fetch.Proxy;
import java.io.Serializable;
import java.util.Set;

/**
 * What an executor tells the driver every second.
 *
 * @param proxy where it takes fetch requests from other executors
 * @param reached the ids of the peers that answered its last probes
 * @param unreachable the ids of those that did not
 * @param badDisk whether a disk has proved full or broken since the last heartbeat
 */
public record Heartbeat(Peer from, Proxy proxy, Set<String> reached, Set<String> unreachable, boolean badDisk)
        implements Serializable {}
