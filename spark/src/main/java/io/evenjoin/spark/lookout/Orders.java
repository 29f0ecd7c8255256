package io.evenjoin.spark.lookout;

import io.evenjoin.spark.fetch.Relays;
import java.io.Serializable;
import java.util.List;
import java.util.Set;

/** The driver's answer to a {@link Sighting}. */
record Orders(List<Peer> peersToTry, Set<String> addressesToAvoid, Relays relays) implements Serializable {}
