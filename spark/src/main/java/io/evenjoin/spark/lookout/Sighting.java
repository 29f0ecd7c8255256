package io.evenjoin.spark.lookout;

import java.io.Serializable;
import java.util.Set;

/**
 * A lookout's message to the driver.
 *
 * @param unreachable the ids of the peers that it has just failed to reach
 * @param diskFilled whether a task has failed for lack of space since the last message
 */
record Sighting(Peer from, Set<String> unreachable, boolean diskFilled) implements Serializable {}
