package org.apache.hadoop.shaded.org.apache.zookeeper;

/**
 * Hadoop's shaded jar leaves out every class with "Test" in its name, and its ZooKeeper client, which the failover
 * controller needs, does not load without this one. Nothing calls it.
 */
public interface Testable {}
