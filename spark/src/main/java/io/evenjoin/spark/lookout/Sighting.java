package io.evenjoin.spark.lookout;

import java.io.Serializable;
import java.util.Set;

/**
 * A lookout's message to the driver.
 *
 * @param unreachable the ids of the peers that it has just failed to reach
 * @param badDisk whether a disk has proved full or broken since the last message
 */
record Sighting(Peer from, Set<String> unreachable, boolean badDisk) implements Serializable {}
