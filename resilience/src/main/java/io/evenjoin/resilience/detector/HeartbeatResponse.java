package io.evenjoin.resilience.detector;

import io.evenjoin.resilience.fetch.FetchRoutes;
import java.io.Serializable;
import java.util.List;
import java.util.Set;

/**
 * The driver's answer to a {@link Heartbeat}.
 *
 * @param addressesToAvoid the machines without a healthy executor, whose data nodes are probably no better
 */
public record HeartbeatResponse(List<Peer> peersToProbe, Set<String> addressesToAvoid, FetchRoutes routes)
        implements Serializable {}
