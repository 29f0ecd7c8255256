package io.evenjoin.spark.lookout;

import java.io.Serializable;
import java.util.Set;

/** A lookout's message to the driver, with the ids of the peers that it has just failed to reach. */
record Sighting(Peer from, Set<String> unreachable) implements Serializable {}
