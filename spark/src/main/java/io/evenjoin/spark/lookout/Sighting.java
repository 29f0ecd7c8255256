package io.evenjoin.spark.lookout;

import io.evenjoin.spark.fetch.Relays;
import java.io.Serializable;
import java.util.Set;

/**
 * A lookout's message to the driver.
 *
 * @param relay where its executor takes errands
 * @param reached the ids of the peers that have just answered it
 * @param unreachable and of those that have not
 * @param badDisk whether a disk has proved full or broken since the last message
 */
record Sighting(Peer from, Relays.Address relay, Set<String> reached, Set<String> unreachable, boolean badDisk)
        implements Serializable {}
